package changestream

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

const (
	// maxFrameBytes exceeds the size of the largest entry.
	maxFrameBytes = 64 << 20
	// maxReadBytes must arrive within a silence timeout. A read of an HTTP chunk blocks until the buffer is full or the chunk ends.
	maxReadBytes = 16 << 10
	// A node sends several frames a second, except while it opens or sorts a snapshot.
	followSilenceTimeout   = 3 * time.Second
	snapshotSilenceTimeout = 20 * time.Second
)

// nodeResponse reads the frames of one request.
type nodeResponse struct {
	body       io.ReadCloser
	rangeCount int
	firstRange topology.RangeID
	cancel     context.CancelCauseFunc
	// silenceTimer runs only while the reader waits for the node.
	silenceTimer   *time.Timer
	silenceTimeout time.Duration
}

func (c *Client) sendRequest(ctx context.Context, node *topology.Node, path string, request Request) (_ *nodeResponse, err error) {
	r := &nodeResponse{rangeCount: c.GetRangeCount(), firstRange: c.initial.firstRange, silenceTimeout: followSilenceTimeout}
	if path == SnapshotPath {
		r.silenceTimeout = snapshotSilenceTimeout
	}
	ctx, r.cancel = context.WithCancelCause(ctx)
	r.silenceTimer = time.AfterFunc(r.silenceTimeout, func() { r.cancel(fmt.Errorf("no data within the timeout of %v", r.silenceTimeout)) })
	defer r.silenceTimer.Stop()
	if r.body, err = c.postRequest(ctx, node, path, request.addFirstRange(r.firstRange)); err != nil {
		r.cancel(nil)
		return nil, err
	}
	return r, nil
}

// Read implements io.Reader.
func (r *nodeResponse) Read(buffer []byte) (int, error) {
	r.silenceTimer.Reset(r.silenceTimeout)
	defer r.silenceTimer.Stop()
	return r.body.Read(buffer[:min(len(buffer), maxReadBytes)])
}

// readFrame returns a frame with its own memory.
func (r *nodeResponse) readFrame() (*Frame, error) {
	var size uint32
	if err := binary.Read(r, binary.LittleEndian, &size); err != nil {
		return nil, err
	}
	if size > maxFrameBytes {
		return nil, fmt.Errorf("frame size is %d, expected at most %d", size, maxFrameBytes)
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(r, data); err != nil {
		return nil, err
	}
	frame, err := DecodeFrame(data, int(r.firstRange)+r.rangeCount)
	if err == nil && r.firstRange > 0 {
		err = frame.subtractFirstRange(r.firstRange)
	}
	return frame, err
}

func (r *nodeResponse) closeBody() {
	r.cancel(nil)
	_ = r.body.Close() // Nothing was written.
}
