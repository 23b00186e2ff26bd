package runner

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/storage"
)

type appendFunction struct {
	storage.Log
	appendUpdates func([]storage.LogUpdate) error
}

func (f appendFunction) Append(updates []storage.LogUpdate) error { return f.appendUpdates(updates) }

func TestLogTasksShareOneSyncAndFinishAfterIt(t *testing.T) {
	var events []string
	queues := WorkQueues{Fail: func(err error) { events = append(events, err.Error()) }}
	queueAppend := func() {
		queues.queueTask(replica.LogQueue, task{
			work:   func() { _ = queues.Log.Append(make([]storage.LogUpdate, 1)) },
			finish: func(isDone bool) { events = append(events, fmt.Sprint("done: ", isDone)) },
		})
	}
	queues.Log = &storage.GroupLog{Log: appendFunction{appendUpdates: func(updates []storage.LogUpdate) error {
		if events = append(events, fmt.Sprint("sync of ", len(updates))); len(updates) == 3 {
			return errors.New("disk failed")
		}
		for range len(updates) + 1 { // Other shards append during the sync.
			queueAppend()
		}
		return nil
	}}}
	queueAppend()
	queues.workers.Wait()
	require.Equal(t, []string{
		"sync of 1", "done: true", "sync of 2", "done: true", "done: true",
		"sync of 3", "append 3 updates to the Raft log: disk failed", "done: false", "done: false", "done: false",
	}, events)
}
