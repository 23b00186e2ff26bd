package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

var (
	// ErrHistoryGone means that no node retains the changes that follow a Cursor.
	ErrHistoryGone = changestream.ErrHistoryGone
	// ErrHistoryReplaced means that a Cursor belongs to another cluster, or to a history that a recovery has discarded.
	ErrHistoryReplaced = changestream.ErrHistoryReplaced
	// ErrKeyPatternsChanged means that the stream has omitted the earlier writes of any keys that the user has gained.
	// The Cursor that SaveCursor got last continues with the new patterns.
	ErrKeyPatternsChanged = changestream.ErrKeyPatternsChanged
)

// Cursor is a position in the change stream, as JSON. It is valid at every site, and in other processes.
type Cursor []byte

// Change is one write of one key.
type Change struct {
	Key string
	// Value is nil if the key was deleted, has expired, or is a hash.
	Value []byte
	// Fields has all fields of a hash after the write, and is nil for any other change.
	Fields map[string][]byte
	// ExpiresAt is zero if the key has no expiry.
	ExpiresAt time.Time
	// Time is no later than the first instant at which a client could see the write.
	Time time.Time
	// UserName is empty for an expiry, and in a cluster without users.
	UserName string
	// Index increases with each write of the key, so it identifies a repeated change.
	Index uint64
}

// ChangeConsumer receives the change stream. Its functions are called one at a time, and an error ends the stream.
type ChangeConsumer struct {
	// Pattern is a Redis glob pattern for the keys. Empty matches all.
	Pattern string
	// HandleChanges gets the changes of each key in order, and those of one transaction together.
	HandleChanges func([]Change) error
	// SaveCursor, if not nil, gets the position after the changes so far, about once a second.
	SaveCursor func(Cursor) error
}

const cursorSaveInterval = time.Second

// GetCursor returns a position that follows every write that was visible before the call, and precedes every write that
// starts after it. It is of the global keyspace, which has every key unless the cluster has regional keyspaces.
func (c *Client) GetCursor(ctx context.Context) (Cursor, error) {
	return c.GetKeyspaceCursor(ctx, topology.GlobalKeyspaceName)
}

// GetKeyspaceCursor is GetCursor for the named keyspace, which the home site must serve.
func (c *Client) GetKeyspaceCursor(ctx context.Context, keyspace string) (_ Cursor, err error) {
	ctx, finishCall := c.bindToClose(ctx)
	defer func() { err = finishCall(err) }()
	stream, err := c.connectChangeStream(ctx, keyspace)
	if err != nil {
		return nil, err
	}
	_ = stream.RequestRetention(ctx) // If too few nodes retain the history, FollowChanges reports ErrHistoryGone.
	var cursor changestream.SavedCursor
	if cursor.Cursor, err = stream.GetCurrentCursor(ctx); err != nil {
		return nil, err
	}
	_ = cursor.AdoptKeyPatterns(stream) // It has none yet.
	return json.Marshal(cursor)
}

// FollowChanges delivers every write after cursor of the keys that the user may read, until ctx ends or an error occurs.
// It covers the keyspace of cursor, and logs any others that the cluster has with package slog.
// It connects to the nodes' admin ports, and continues at other nodes after a failure.
func (c *Client) FollowChanges(ctx context.Context, cursor Cursor, consumer ChangeConsumer) (err error) {
	ctx, finishCall := c.bindToClose(ctx)
	defer func() { err = finishCall(err) }()
	var saved changestream.SavedCursor
	if err := json.Unmarshal(cursor, &saved); err != nil {
		return fmt.Errorf("decode the cursor, expected one from GetCursor or SaveCursor: %w", err)
	}
	if err := saved.Validate(); err != nil {
		return err
	}
	if consumer.HandleChanges == nil {
		return errors.New("expected a function in ChangeConsumer.HandleChanges")
	}
	stream, err := c.connectChangeStream(ctx, saved.Keyspace)
	if err != nil {
		return err
	}
	if err := saved.AdoptKeyPatterns(stream); err != nil {
		return errors.Join(err, consumer.saveEncodedCursor(saved))
	}
	var savedAt time.Time
	err = stream.Read(ctx, changestream.ReadOptions{Cursor: saved.Cursor, Match: consumer.Pattern}, changestream.Consumer{
		AddChanges: func(changes []changestream.Change) error {
			if err := c.checkStreamResidency(stream); err != nil {
				return err
			}
			if converted := convertChanges(changes); len(converted) > 0 {
				return consumer.HandleChanges(converted)
			}
			return nil
		},
		Checkpoint: func(position *changestream.Cursor) error {
			if err := c.checkStreamResidency(stream); err != nil {
				return err
			}
			if consumer.SaveCursor == nil || time.Since(savedAt) < cursorSaveInterval {
				return nil
			}
			savedAt, saved.Cursor = time.Now(), position.Clone()
			return consumer.saveEncodedCursor(saved)
		},
	})
	if err = saved.RecordReadError(err); errors.Is(err, ErrKeyPatternsChanged) {
		return errors.Join(err, consumer.saveEncodedCursor(saved))
	}
	return err
}

func (c ChangeConsumer) saveEncodedCursor(cursor changestream.SavedCursor) error {
	encoded, err := json.Marshal(cursor)
	if err != nil || c.SaveCursor == nil {
		return err
	}
	return c.SaveCursor(encoded)
}

// bindToClose returns a context that Close also cancels. finishCall releases it, and reports that cause.
func (c *Client) bindToClose(parent context.Context) (_ context.Context, finishCall func(error) error) {
	ctx, cancel := context.WithCancelCause(parent)
	stop := context.AfterFunc(c.router.GetContext(), func() { cancel(ErrClosed) })
	if c.router.GetContext().Err() != nil {
		cancel(ErrClosed)
	}
	return ctx, func(err error) error {
		stop()
		if cancel(nil); err != nil && errors.Is(context.Cause(ctx), ErrClosed) {
			return fmt.Errorf("%w: %w", ErrClosed, err)
		}
		return err
	}
}

// convertChanges copies changes, without those of the ID keys that clients create.
func convertChanges(changes []changestream.Change) (converted []Change) {
	for _, source := range changes {
		change := Change{Key: string(source.Key), Time: source.Time.ConvertToTime(), UserName: source.User, Index: source.Index}
		if isIDKey(change.Key) {
			continue
		}
		if source.IsHash() {
			change.Fields = copyFields(source.Value)
		} else if source.Exists {
			change.Value = append([]byte{}, source.Value...)
		}
		if source.ExpiresAt != 0 {
			change.ExpiresAt = source.ExpiresAt.ConvertToTime()
		}
		converted = append(converted, change)
	}
	return converted
}

func (c *Client) connectChangeStream(ctx context.Context, keyspace string) (_ *changestream.Client, err error) {
	options := changestream.Options{
		Config: c.configuration, Site: c.site, Keyspace: keyspace, Access: c.access,
		ReportOmission: func(description string) { slog.InfoContext(ctx, "the change stream of leasekv "+description) },
	}
	if options.Config == nil {
		if c.router.GetCluster() == nil {
			c.router.WaitForSurvey(ctx)
		}
		if options.Config, options.IgnoresDeployment = (&config.Config{Cluster: c.router.GetCluster()}), true; options.Config.Cluster == nil {
			return nil, errors.Join(errors.New("no node has reported the cluster's admin addresses; set Options.ConfigPath"), ctx.Err())
		}
	}
	stream, err := changestream.ConnectWithRetries(ctx, options, func(err error) {
		slog.WarnContext(ctx, "the change stream of leasekv waits for a node", "error", err)
	})
	if err != nil {
		return nil, err
	}
	return stream, c.checkStreamResidency(stream)
}
