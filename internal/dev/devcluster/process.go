package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/leasekv/leasekv/internal/base/retry"
)

const (
	// requestTimeout bounds an action on a live process: a signal taking effect, or an admin request.
	requestTimeout = 10 * time.Second
	// listenTimeout bounds the time from starting a process until its admin port answers.
	listenTimeout    = time.Minute
	exitPollInterval = 100 * time.Millisecond
	logTailBytes     = 4096
	logTailLines     = 20
)

// IsRunning reports whether the node has a process, paused or not.
func (m *Manifest) IsRunning(node *Node) bool { return isLocked(m.getNodeLockPath(node)) }

// startProcess starts the node and records its PID in node. The caller writes the manifest.
func (m *Manifest) startProcess(node *Node) error {
	if m.IsRunning(node) {
		return fmt.Errorf("node %s is already running with pid %d", node.Name, node.PID)
	}
	lock, err := acquireLock(m.getNodeLockPath(node), syscall.LOCK_EX)
	if err != nil {
		return err
	}
	defer lock.Close() // The process inherits the lock.
	logFile, err := os.OpenFile(node.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()

	command := exec.Command(m.Executable, "serve",
		"--config="+m.GetConfigPath(),
		"--node="+node.Name,
		"--data-dir="+node.DataDirectory,
		"--runtime-dir="+node.RuntimeDirectory,
		"--emulate-wan="+m.GetTopologyPath(),
		"--faults="+m.getPath(faultsFileName),
		"--clock-offset="+time.Duration(node.ClockOffsetMs*float64(time.Millisecond)).String(),
		"--supervisor-lock="+m.getSupervisorLockPath())
	command.Env = append(os.Environ(), fmt.Sprintf("GOMAXPROCS=%d", m.ProcessorCount))
	command.Stdout, command.Stderr = logFile, logFile
	command.ExtraFiles = []*os.File{lock}
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // Ctrl-C must reach the supervisor only.
	if err := command.Start(); err != nil {
		return fmt.Errorf("start node %s: %w", node.Name, err)
	}
	node.PID, node.IsPaused = command.Process.Pid, false
	go func() { _ = command.Wait() }() // Reaps the process. The node's lock reports the exit.
	return nil
}

// sendSignals signals the node's process, if it has one.
func (m *Manifest) sendSignals(node *Node, signals ...syscall.Signal) error {
	for _, signal := range signals {
		if node.PID <= 0 || !m.IsRunning(node) {
			break
		}
		if err := syscall.Kill(node.PID, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
			return fmt.Errorf("send signal %q to node %s with pid %d: %w", signal, node.Name, node.PID, err)
		}
	}
	return nil
}

func (m *Manifest) waitForExit(ctx context.Context, node *Node, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return retry.WaitUntil(ctx, func() error {
		if m.IsRunning(node) {
			return fmt.Errorf("node %s with pid %d has not exited within %v", node.Name, node.PID, timeout)
		}
		return nil
	})
}

// signalAllAndWait signals every node, then waits for all to exit.
func (m *Manifest) signalAllAndWait(timeout time.Duration, signals ...syscall.Signal) error {
	var errs []error
	for index := range m.Nodes {
		errs = append(errs, m.sendSignals(&m.Nodes[index], signals...))
	}
	deadline := time.Now().Add(timeout)
	for index := range m.Nodes {
		errs = append(errs, m.waitForExit(context.Background(), &m.Nodes[index], time.Until(deadline)))
	}
	return errors.Join(errs...)
}

// runWhileAlive calls action with a context that ends after timeout, or as soon as one of nodes exits.
// In the latter case the error has that node's last log lines.
func (m *Manifest) runWhileAlive(ctx context.Context, nodes []Node, timeout time.Duration, action func(context.Context) error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("timeout after %v", timeout))
	defer cancel()
	findExit := func() error {
		for index := range nodes {
			if node := &nodes[index]; !m.IsRunning(node) {
				return fmt.Errorf("node %s exited; %s ends with:\n%s", node.Name, node.LogPath, readLogTail(node.LogPath))
			}
		}
		return nil
	}
	go func() {
		ticker := time.NewTicker(exitPollInterval)
		defer ticker.Stop()
		for ctx.Err() == nil && findExit() == nil {
			<-ticker.C
		}
		cancel()
	}()
	if err := action(ctx); err != nil {
		return cmp.Or(findExit(), err)
	}
	return nil
}

func readLogTail(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-logTailBytes, io.SeekEnd) // Fails on a shorter file, which is then read from its start.
	content, err := io.ReadAll(file)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	return strings.Join(lines[max(0, len(lines)-logTailLines):], "\n")
}

// SetExecutable selects the binary for the nodes that start from now on.
func (m *Manifest) SetExecutable(path string) error {
	return m.runLocked(func(current *Manifest) error {
		current.Executable = path
		return current.writeFile()
	})
}
