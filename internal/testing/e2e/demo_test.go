package e2e

import (
	"bufio"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// runDemo runs the demo, and sends it SIGINT at the first line that starts with interruptPrefix, unless that is empty.
// It fails the test if the demo leaves a file behind.
func runDemo(t *testing.T, binaryPath, interruptPrefix string) (output string, err error) {
	t.Helper()
	directory := t.TempDir()
	command := exec.CommandContext(t.Context(), binaryPath, "demo")
	command.Env = append(os.Environ(), "TMPDIR="+directory)
	pipe, err := command.StdoutPipe()
	require.NoError(t, err)
	command.Stderr = command.Stdout
	require.NoError(t, command.Start())
	for scanner := bufio.NewScanner(pipe); scanner.Scan(); output += scanner.Text() + "\n" {
		if interruptPrefix != "" && strings.HasPrefix(scanner.Text(), interruptPrefix) {
			require.NoError(t, command.Process.Signal(os.Interrupt))
		}
	}
	exitErr := command.Wait()
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("temporary directory has entries %v and error %v, expected neither", entries, err)
	}
	return output, exitErr
}

func TestDemoRefusesFrozenCard(t *testing.T) { requireSuccessfulDemo(t, executable) }

func requireSuccessfulDemo(t *testing.T, binaryPath string) {
	t.Helper()
	output, err := runDemo(t, binaryPath, "")
	if err != nil || strings.Count(output, "charge REFUSED") != 3 || strings.Count(output, ": 0 violations") != 2 || !strings.Contains(output, "old value") {
		t.Fatalf("error = %v, expected 3 refused charges and 2 runs without violations:\n%s", err, output)
	}
}

func TestDemoCleansUpOnInterrupt(t *testing.T) {
	if output, err := runDemo(t, executable, "2. "); err == nil || !strings.Contains(output, "interrupt") || strings.Contains(output, "\n3. ") {
		t.Fatalf("error = %v, expected the demo to end in step 2 and name the signal:\n%s", err, output)
	}
}
