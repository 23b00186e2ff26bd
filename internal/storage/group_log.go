package storage

import "fmt"

// GroupLog is the group commit of a node's shards: it makes the updates of several Append calls durable with one fsync.
// One goroutine uses it at a time.
type GroupLog struct {
	Log
	updates []LogUpdate
}

// Append retains the updates until Commit. The caller must not report them as durable before that.
func (g *GroupLog) Append(updates []LogUpdate) error {
	g.updates = append(g.updates, updates...)
	return nil
}

// Commit makes the appended updates durable.
func (g *GroupLog) Commit() error {
	updates := g.updates
	if len(updates) == 0 {
		return nil
	}
	defer clear(updates)
	g.updates = updates[:0]
	if err := g.Log.Append(updates); err != nil {
		return fmt.Errorf("append %d updates to the Raft log: %w", len(updates), err)
	}
	return nil
}
