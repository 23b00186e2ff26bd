package server

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/glob"
	"github.com/leasekv/leasekv/internal/storage"
)

// response sends the frames for one request.
type response struct {
	node      Node
	request   changestream.Request
	keyspace  topology.KeyspaceID
	user      *security.User // Nil in a cluster without users.
	writer    http.ResponseWriter
	buffer    []byte
	hasFailed bool // The client has disconnected, or has lost its role.
	hasHash   bool // A selected write is a hash.
	// abortDeadline is nil until LimitSnapshots ends the response.
	abortDeadline atomic.Pointer[time.Time]
}

func (r *response) isAborted() bool { return r.abortDeadline.Load() != nil }

func (r *response) readRequest(request *http.Request) error {
	body, err := io.ReadAll(http.MaxBytesReader(r.writer, request.Body, maxRequestBytes))
	if err != nil {
		return err
	}
	return json.Unmarshal(body, &r.request)
}

// checkRequest accepts only ranges of the named keyspace, because the guard may have confirmed the user for that one alone.
func (r *response) checkRequest(cluster changestream.ClusterReply, keyspaceName string) error {
	keyspace, err := cluster.Cluster.FindKeyspace(cmp.Or(keyspaceName, topology.GlobalKeyspaceName))
	r.keyspace = keyspace
	switch first, end := cluster.Cluster.GetKeyspaceRanges(keyspace); {
	case err != nil:
		return err
	case r.request.ClusterID != cluster.ClusterID:
		return fmt.Errorf("cluster_id is %d, expected %d", r.request.ClusterID, cluster.ClusterID)
	case len(r.request.Match) > command.MaxKeySize:
		return fmt.Errorf("match has %d bytes, expected at most %d", len(r.request.Match), command.MaxKeySize)
	default:
		for index, cursor := range r.request.Cursors {
			if cursor.Range < first || cursor.Range >= end || index > 0 && cursor.Range <= r.request.Cursors[index-1].Range {
				return fmt.Errorf("cursor %d has range %d, expected ascending ranges below %d and from %d", index, cursor.Range, end, first)
			}
		}
		return nil
	}
}

// checkPermissions keeps a reader's cursor from passing changes that a reload of the users has hidden from it.
func (r *response) checkPermissions() error {
	if r.user != nil && (!slices.EqualFunc(r.user.GetKeyPatterns(), r.request.KeyPatterns, bytes.Equal) || !r.user.GetRole().HasKeys()) {
		return fmt.Errorf("%s%q have changed during the read", changestream.ChangedPatternsPrefix, r.user.GetName())
	}
	return nil
}

// checkResidency precedes each frame, because the site can leave the keyspace during a response.
func (r *response) checkResidency() error {
	if r.keyspace == topology.GlobalKeyspace {
		return nil
	}
	return r.node.CheckResidency(r.keyspace)
}

// selectWrite is isSelected for a write that the caller then adds to a frame.
func (r *response) selectWrite(write *storage.Write) bool {
	isSelected := r.isSelected(write)
	r.hasHash = r.hasHash || isSelected && write.Encoding.GetPlain() == storage.PlainHash
	return isSelected
}

func (r *response) isSelected(write *storage.Write) bool {
	key := write.Key
	return (!r.request.IsDeletesOnly || !write.Exists) && !command.IsReservedKey(key) && (r.user == nil || r.user.IsAllowed(key, false)) &&
		(len(r.request.Match) == 0 || glob.Match(r.request.Match, key))
}

func (r *response) sendRound(follower *Follower, isProving bool) error {
	follower.StartRound(isProving)
	for {
		frame, isRoundEnd, err := follower.ReadFrame()
		if err == nil && (isProving || !isRoundEnd) {
			err = r.sendFrame(frame, nil)
		}
		if err != nil || isRoundEnd {
			return err
		}
	}
}

// sendFrame adds encodedRecords to the records of frame.
func (r *response) sendFrame(frame *changestream.Frame, encodedRecords []byte) (err error) {
	defer func() { r.hasFailed = err != nil }()
	if err := cmp.Or(r.checkPermissions(), r.checkResidency()); err != nil {
		return err
	}
	if r.hasHash && !r.request.AcceptsHashes {
		return errReaderLacksHashes
	}
	r.buffer = frame.AppendTo(append(r.buffer[:0], 0, 0, 0, 0))
	binary.LittleEndian.PutUint32(r.buffer, uint32(len(r.buffer)-4+len(encodedRecords)))
	controller := http.NewResponseController(r.writer)
	if err := controller.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	if r.isAborted() { // The new deadline may have replaced that of LimitSnapshots.
		if err := controller.SetWriteDeadline(*r.abortDeadline.Load()); err != nil {
			return err
		}
	}
	if _, err := (&net.Buffers{r.buffer, encodedRecords}).WriteTo(r.writer); err != nil {
		return err
	}
	return controller.Flush()
}
