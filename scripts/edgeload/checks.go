package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime/debug"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

const (
	checkConnectionCount = 256
	replyTimeout         = 5 * time.Second
)

// pollableSocket returns EAGAIN instead of waiting once descriptor is set. crypto/tls resumes after that error.
type pollableSocket struct {
	*net.TCPConn
	descriptor int
}

func (s *pollableSocket) startPolling() error {
	raw, err := s.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(func(descriptor uintptr) { s.descriptor = int(descriptor) })
}

func (s *pollableSocket) Read(buffer []byte) (int, error) {
	if s.descriptor == 0 {
		return s.TCPConn.Read(buffer)
	}
	size, err := unix.Read(s.descriptor, buffer)
	if size == 0 {
		err = io.EOF
	}
	return max(size, 0), err
}

type pendingCheck struct {
	*connection
	keys        *card
	scheduledAt time.Duration
}

func (c *pendingCheck) receiveReply() error {
	if err := c.reader.ReadReply(&c.reply); err != nil {
		return err
	}
	if len(c.reply.Elements) != len(c.keys) {
		return fmt.Errorf("the reply to the check of %s has %d elements: %s", c.keys[0], len(c.reply.Elements), c.reply.Data)
	}
	for index, key := range c.keys {
		if value := c.reply.Elements[index].Data; !bytes.HasPrefix(value, []byte(key)) || len(value) != valueSize && !bytes.HasSuffix(value, []byte("]}")) {
			return fmt.Errorf("the value of %s is %.40q", key, value)
		}
	}
	return nil
}

// sendChecks never sleeps, so its own wake-ups add no latency. A check that finds no idle connection waits for one.
func (g *generator) sendChecks() error {
	idle, err := g.openConnections(checkConnectionCount)
	for _, c := range idle {
		err = errors.Join(err, c.socket.startPolling())
	}
	if err != nil {
		return err
	}
	debug.SetGCPercent(-1)
	latencies := make([]time.Duration, 0, int(2*g.Rate*g.Duration.Seconds()))
	var pending []pendingCheck
	var descriptors []unix.PollFd // Parallel to pending.
	var request []byte
	initialCPUTime, err := readCPUTime(g.ServerID)
	if err != nil {
		return err
	}
	for startedAt, dueAt := time.Now(), time.Duration(0); dueAt < g.Duration || len(pending) > 0; {
		now := time.Since(startedAt)
		if len(pending) > 0 && now-pending[0].scheduledAt > replyTimeout {
			return fmt.Errorf("a check has no reply after %v", replyTimeout)
		}
		if dueAt < min(now, g.Duration) && len(idle) > 0 {
			check := pendingCheck{idle[len(idle)-1], g.drawCard(), dueAt}
			request = protocol.AppendCommand(request[:0], "MGET", check.keys[0], check.keys[1], check.keys[2])
			if _, err := check.Write(request); err != nil {
				return err
			}
			pending, descriptors = append(pending, check), append(descriptors, unix.PollFd{Fd: int32(check.socket.descriptor), Events: unix.POLLIN})
			idle, dueAt = idle[:len(idle)-1], dueAt+drawInterval(g.Rate)
		}
		_, _ = unix.Poll(descriptors, 0) // After an interruption the next iteration polls again.
		index := slices.IndexFunc(descriptors, func(polled unix.PollFd) bool { return polled.Revents != 0 })
		if index < 0 {
			continue
		}
		if err := pending[index].receiveReply(); err == nil {
			latencies, idle = append(latencies, time.Since(startedAt)-pending[index].scheduledAt), append(idle, pending[index].connection)
			pending, descriptors = slices.Delete(pending, index, index+1), slices.Delete(descriptors, index, index+1)
		} else if !errors.Is(err, unix.EAGAIN) {
			return err
		}
	}
	finalCPUTime, err := readCPUTime(g.ServerID)
	defer fmt.Println("", (finalCPUTime - initialCPUTime).Microseconds())
	return errors.Join(err, printLatencies(latencies))
}

func readCPUTime(processID int) (time.Duration, error) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return 0, fmt.Errorf("--server-id: %w", err)
	}
	statistics, err := process.Stat()
	return time.Duration(statistics.CPUTime() * float64(time.Second)), err
}
