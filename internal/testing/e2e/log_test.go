package e2e

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNodeServesAndStopsWhateverItsLogReaderDoes(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, []string{"a", "b", "c"})
	for name, isReaderClosed := range map[string]bool{"a-0": false, "b-0": true} {
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		defer writer.Close()
		defer reader.Close()
		require.NoError(t, writer.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
		_, err = writer.Write(make([]byte, 4<<20))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		if isReaderClosed {
			require.NoError(t, reader.Close())
		}
		previous := d.processes[name]
		d.stopNode(name, syscall.SIGKILL)
		command := exec.Command(executable, previous.command.Args[1:]...)
		command.Dir, command.Env, command.Stderr = d.directory, previous.command.Env, writer
		require.NoError(t, command.Start())
		d.processes[name] = &nodeProcess{id: previous.id, command: command}
	}
	d.requireKeys("b-0", d.writeKeys("a-0", 20))
	d.stopNode("a-0", syscall.SIGTERM)
	d.stopNode("b-0", syscall.SIGTERM)
}
