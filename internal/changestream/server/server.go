// Package server is a node's side of the change stream.
package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/leasekv/leasekv/internal/admin/adminhttp"
	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/changestream/changelog"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

const (
	// A node serves 64 follow requests, or 8 snapshot requests, or a mix of both.
	maxResponseWeight = 64
	snapshotWeight    = 8

	maxRequestBytes = 4 << 20
	// writeTimeout bounds the time for which a stalled reader keeps the files of its snapshots.
	writeTimeout  = 5 * time.Minute
	roundInterval = 20 * time.Millisecond
	proofInterval = 200 * time.Millisecond
	// minRetention applies to a request that is not resumable. Requests renew the retention at half of it.
	minRetention = time.Minute
)

// Node is the running node. Its methods are safe for concurrent use.
type Node interface {
	Leases
	// DescribeCluster returns an error while the cluster cannot serve the change stream.
	DescribeCluster() (changestream.ClusterReply, error)
	// CheckResidency returns an error unless the node knows that its site holds a regional keyspace.
	CheckResidency(id topology.KeyspaceID) error
	// OpenSnapshot waits for the result of Engine.OpenSnapshot.
	OpenSnapshot(rangeID topology.RangeID, after storage.Position) replica.Snapshot
	// NewMergedCursor returns a reader for the cursors of such snapshots.
	NewMergedCursor() storage.MergedCursor
}

// Options configure a Server.
type Options struct {
	Log     *changelog.Log
	Archive *changelog.Archive
	Users   *security.Users // Nil in a cluster without users.
	Logger  *slog.Logger
}

// Server is the HTTP handler of the change stream's paths. It authenticates its requests.
type Server struct {
	node         Node
	options      Options
	responses    *semaphore.Weighted
	snapshotRate *rate.Limiter
	snapshots    snapshotResponses
	oldReaders   oldReaders
}

// New returns the server of node.
func New(node Node, options Options) *Server {
	return &Server{
		node: node, options: options, responses: semaphore.NewWeighted(maxResponseWeight),
		snapshotRate: rate.NewLimiter(snapshotBytesPerSecond, snapshotFrameBytes+command.MaxValueSize),
		snapshots:    snapshotResponses{initialAvailableBytes: map[*response]int64{}},
	}
}

// Close waits for the responses, whose connections the caller has closed, and refuses further ones.
func (s *Server) Close() error { return s.responses.Acquire(context.Background(), maxResponseWeight) }

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if statusCode, err := s.serveRequest(writer, request); err != nil {
		http.Error(writer, err.Error(), statusCode)
	}
}

// serveRequest returns an error only if it has sent nothing.
func (s *Server) serveRequest(writer http.ResponseWriter, request *http.Request) (statusCode int, _ error) {
	r := &response{node: s.node, writer: writer}
	if s.options.Users != nil {
		userName, password, _ := request.BasicAuth()
		if r.user = s.options.Users.Authenticate(userName, password); r.user == nil {
			return http.StatusUnauthorized, errors.New("the user name or password is missing or wrong")
		}
		if role := r.user.GetRole(); !role.HasKeys() {
			return http.StatusForbidden, fmt.Errorf("user %q has role %s, expected read-only or read-write", userName, role)
		}
	}
	cluster, err := s.node.DescribeCluster()
	if err != nil {
		return http.StatusServiceUnavailable, err
	}
	if err := r.readRequest(request); err != nil {
		return http.StatusBadRequest, fmt.Errorf("invalid request body: %w", err)
	}
	if request.URL.Path == changestream.ClusterPath {
		if r.request.IsResumable {
			s.extendRetention(r)
		}
		if r.user != nil {
			cluster.KeyPatterns = r.user.GetKeyPatterns()
		}
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(cluster) // A write error means that the client has disconnected.
		return 0, nil
	}
	if err := r.checkRequest(cluster, adminhttp.GetKeyspaceName(request)); err != nil {
		return http.StatusBadRequest, err
	}
	if err := r.checkPermissions(); err != nil {
		return http.StatusForbidden, err
	}
	if err := r.checkResidency(); err != nil {
		return http.StatusServiceUnavailable, err
	}
	if s.oldReaders.isRefused(r) {
		return http.StatusBadRequest, errReaderLacksHashes
	}
	weight, serve := int64(1), func(r *response) error { return s.serveChanges(request.Context(), r) }
	if request.URL.Path == changestream.SnapshotPath {
		weight, serve = snapshotWeight, s.serveSnapshots
	}
	if !s.responses.TryAcquire(weight) {
		return http.StatusServiceUnavailable, errors.New("this node has too many readers of the change stream")
	}
	defer s.responses.Release(weight)
	writer.Header().Set("Content-Type", "application/octet-stream")
	s.extendRetention(r)
	if err := serve(r); errors.Is(err, errReaderLacksHashes) {
		s.oldReaders.addResponse(r)
	} else if err != nil && !r.hasFailed {
		s.options.Logger.Warn("a response of the change stream failed", "path", request.URL.Path, "error", err)
	}
	return 0, nil
}

func (s *Server) extendRetention(r *response) {
	retention := minRetention
	if r.request.IsResumable {
		retention = changelog.MaxRetention
	}
	if err := s.options.Archive.ExtendRetention(time.Now().Add(retention)); err != nil {
		s.options.Logger.Warn("extending the retention of the change history failed", "error", err)
	}
}

func (s *Server) serveChanges(ctx context.Context, r *response) (err error) {
	follower := NewFollower(s.node, s.options.Log, r.request.Cursors, r.selectWrite)
	follower.IncludesDeadlines, follower.SettlesProofs = r.request.IncludesDeadlines, r.request.IncludesDeadlines && !r.request.IsDeletesOnly
	follower.ComparesEpochs, follower.MarksInexactTimes = r.request.ComparesEpochs, r.request.MarksInexactTimes
	follower.MarkMovedRanges(r.request.MovedRanges)
	rounds, proofs, renewals := time.Tick(roundInterval), time.Tick(proofInterval), time.Tick(minRetention/2)
	for err = r.sendRound(follower, true); err == nil; {
		select {
		case <-ctx.Done():
			return nil
		case <-rounds:
			err = r.sendRound(follower, false)
		case <-proofs:
			err = r.sendRound(follower, true)
		case <-renewals:
			s.extendRetention(r)
		}
	}
	return err
}
