package changestream

import (
	"context"
	"errors"

	"leasekv/internal/config"
	"leasekv/internal/security"
)

// Options configure a Client.
type Options struct {
	Config *config.Config
	// Access names a user with the role read-only or read-write, who receives only the keys of its patterns.
	Access security.ClientAccess
	// Site is the site to read from. If it is empty, the site whose node answers first is used.
	// Other sites serve only the ranges that this one cannot.
	Site string
}

// Client reads from one cluster. It is safe for concurrent use.
type Client struct {
	options    Options
	clusterID  uint64
	rangeCount int
}

// Connect fetches the cluster's current configuration from one of its nodes.
func Connect(ctx context.Context, options Options) (*Client, error) {
	return nil, errors.ErrUnsupported
}

// GetClusterID returns the ID that the cluster got at its bootstrap.
func (c *Client) GetClusterID() uint64 { return c.clusterID }

// GetRangeCount returns the cluster's number of ranges.
func (c *Client) GetRangeCount() int { return c.rangeCount }

// GetSite returns the site that the client reads from.
func (c *Client) GetSite() string { return c.options.Site }

// ReadOptions select what Read delivers.
type ReadOptions struct {
	// Cursor is where to start. Read does not modify it. Nil starts with a snapshot of every range.
	Cursor *Cursor
	// Match is a Redis glob pattern for the keys. Empty matches all.
	Match string
	// AcceptsSnapshots replaces ErrHistoryGone by a snapshot of that range, which is incremental unless the range has
	// forgotten a deleted key.
	AcceptsSnapshots bool
}

// Read delivers snapshots and changes until ctx ends or an error occurs. It continues at other nodes after a failure,
// and ends with an error once a range has been unavailable for a minute.
func (c *Client) Read(ctx context.Context, options ReadOptions, consumer Consumer) error {
	return errors.ErrUnsupported
}

// GetCurrentCursor returns a cursor that follows every write that was visible before the call, and precedes every write
// that begins after it returns.
func (c *Client) GetCurrentCursor(ctx context.Context) (*Cursor, error) {
	return nil, errors.ErrUnsupported
}

// Export passes each key that matches and existed at one time to addRecords, once. It returns that time, which is
// after the start of the call.
func (c *Client) Export(ctx context.Context, match string, addRecords func([]Record) error) (Time, error) {
	return 0, errors.ErrUnsupported
}
