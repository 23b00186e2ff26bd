//go:build long

package clock

import (
	"fmt"
	"log/slog"
	"net"
	"os/exec"
	"os/user"
	"path/filepath"
	"testing"
	"time"
)

func allocatePort(t *testing.T) int {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	return socket.LocalAddr().(*net.UDPAddr).Port
}

// startChronyd starts a daemon that does not control the system clock (-x), and returns its command address.
func startChronyd(t *testing.T, directives ...string) (address string, process *exec.Cmd) {
	account, err := user.Current()
	if err != nil {
		t.Fatal(err)
	}
	port := allocatePort(t)
	process = exec.CommandContext(t.Context(), "/usr/sbin/chronyd", append([]string{
		"-4", "-x", "-d", "-U", "-u", account.Username, fmt.Sprint("cmdport ", port), "bindcmdaddress /", "bindaddress 127.0.0.1",
		"pidfile " + filepath.Join(t.TempDir(), "pid"),
	}, directives...)...)
	if err := process.Start(); err != nil {
		t.Fatalf("this test needs the package chrony: %v", err)
	}
	t.Cleanup(func() { _ = process.Wait() })
	return fmt.Sprint("127.0.0.1:", port), process
}

func startChronyClock(t *testing.T, options ChronyOptions) *Clock {
	logger := slog.New(slog.DiscardHandler)
	monitor := NewChronyMonitor(options, logger)
	go monitor.Run(t.Context())
	return New(Options{Bound: monitor, Logger: logger})
}

func waitUntilBounded(t *testing.T, clock *Clock, isExpected bool) (bound time.Duration) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if wall := clock.Read().Wall; wall.IsBounded() == isExpected {
			return time.Duration(wall.Latest-wall.Earliest) / 2
		}
	}
	t.Fatalf("timeout: IsBounded is not %t", isExpected)
	return 0
}

func TestRealChronyd(t *testing.T) {
	ntpPort := allocatePort(t)
	serverAddress, _ := startChronyd(t, fmt.Sprint("port ", ntpPort), "local stratum 1", "allow 127.0.0.1")
	source := fmt.Sprintf("server 127.0.0.1 port %d minpoll -2 maxpoll -2", ntpPort)
	clientAddress, client := startChronyd(t, "port 0", source)
	offsetAddress, _ := startChronyd(t, "port 0", source+" offset 0.02")
	unsynchronizedAddress, _ := startChronyd(t, "port 0")

	server := startChronyClock(t, ChronyOptions{Address: serverAddress, AllowLocal: true})
	unintendedServer := startChronyClock(t, ChronyOptions{Address: serverAddress})
	unsynchronized := startChronyClock(t, ChronyOptions{Address: unsynchronizedAddress, AllowLocal: true})
	clock := startChronyClock(t, ChronyOptions{Address: clientAddress})
	t.Logf("bounds: server %v, client %v", waitUntilBounded(t, server, true), waitUntilBounded(t, clock, true))
	if bound := waitUntilBounded(t, startChronyClock(t, ChronyOptions{Address: offsetAddress}), true); bound < 20*time.Millisecond {
		t.Errorf("bound is %v for a clock that is 20ms wrong", bound)
	}

	clock.SetOffset(-time.Hour)
	waitUntilBounded(t, clock, false)
	clock.SetOffset(0)
	steppedAt := time.Now()
	t.Logf("bound %v at %v after the step", waitUntilBounded(t, clock, true), time.Since(steppedAt))
	if unintendedServer.Read().Wall.IsBounded() || unsynchronized.Read().Wall.IsBounded() {
		t.Error("a chronyd without a source gives a bound")
	}
	if err := client.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	waitUntilBounded(t, clock, false)
}
