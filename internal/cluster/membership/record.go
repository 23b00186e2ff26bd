// Package membership changes the nodes, sites and placement of a running cluster (rule R7).
//
// One replicated key holds a Record, and every update of it is a compare-and-set. A Coordinator keeps no other
// state, so any number of them may run, crash and resume. Reads and writes never depend on the record.
package membership

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

const (
	// Path is the admin route that reads (GET) and updates (PUT) the record.
	Path = "/membership"
	// formatVersion is the first byte of an encoded record. Compressed JSON follows it.
	formatVersion   = 1
	maxDocumentSize = 16 << 20
)

// Record is the authoritative membership.
type Record struct {
	// Revision increases by one with each update. It is zero while the cluster has its initial membership.
	Revision uint64            `json:"revision"`
	Cluster  *topology.Cluster `json:"cluster"`
	Change   *Change           `json:"change,omitempty"` // Nil unless a change is in progress.
	// Requests has the latest requests, the oldest first, so that a command can tell its outcome at any later time.
	Requests []RequestState `json:"requests,omitempty"`
	// UnsupersededClusters has the earlier configurations that half of their non-voter sites may still have, and leasekv recover may use.
	UnsupersededClusters []ClusterSummary `json:"unsuperseded_clusters,omitempty"`
	// PreviousDigest identifies the record that this one was derived from. A rollback can repeat a Revision.
	PreviousDigest uint64 `json:"previous_digest,omitempty,string"`
	// ClusterID is set by the node that reads the record.
	ClusterID string `json:"cluster_id,omitempty"`
	// Settings is nil until their first change, which does not count in Revision. Only nodes see them, since they have password hashes.
	Settings *settings.Settings `json:"-"`
}

// storedRecord is the JSON document of Encode.
type storedRecord struct {
	*Record
	EncodedSettings json.RawMessage `json:"settings,omitempty"`
}

// Change is a membership change in progress.
type Change struct {
	// Commands has the command that began the change, and those that have amended it.
	Commands []string          `json:"commands"`
	Origin   *topology.Cluster `json:"origin"`
	Target   *topology.Cluster `json:"target"`
	// Step is what the nodes are doing to match Record.Cluster.
	Step topology.Step `json:"step"`
	// RequiredNodes gain ranges or votes, so the change waits for them even if they do not answer.
	RequiredNodes []topology.NodeID `json:"required_nodes"`
}

// Encode returns the stored form of the record.
func (r *Record) Encode() ([]byte, error) {
	buffer := bytes.NewBuffer([]byte{formatVersion})
	writer := gzip.NewWriter(buffer)
	stored := storedRecord{Record: r}
	if r.Settings != nil {
		stored.EncodedSettings = r.Settings.Encode()
	}
	if err := errors.Join(json.NewEncoder(writer).Encode(stored), writer.Close()); err != nil {
		return nil, fmt.Errorf("encode membership revision %d: %w", r.Revision, err)
	}
	return buffer.Bytes(), nil
}

// Decode parses and validates the output of Encode.
func Decode(data []byte) (*Record, error) {
	compressed, hasVersion := bytes.CutPrefix(data, []byte{formatVersion})
	if !hasVersion {
		return nil, fmt.Errorf("the membership record does not have format version %d", formatVersion)
	}
	record := new(Record)
	stored := storedRecord{Record: record}
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err == nil {
		err = json.NewDecoder(io.LimitReader(reader, maxDocumentSize)).Decode(&stored)
	}
	if err == nil && stored.EncodedSettings != nil {
		record.Settings, err = settings.Decode(stored.EncodedSettings)
	}
	if err != nil {
		return nil, fmt.Errorf("decode the membership record: %w", err)
	}
	if record.Change != nil && len(record.Requests) == 0 { // Written by a version without Requests.
		for _, command := range record.Change.Commands {
			record.appendRequest(RequestState{ID: command, Command: command, NewNodes: record.Change.RequiredNodes})
		}
	}
	return record, record.validate()
}

func (r *Record) validate() error {
	if r.Cluster == nil || r.Change != nil && (r.Change.Origin == nil || r.Change.Target == nil) {
		return fmt.Errorf("membership revision %d lacks a placement table", r.Revision)
	}
	if r.Change != nil && (!r.Change.Origin.HasSameKeyspaces(r.Cluster) || !r.Change.Target.HasSameKeyspaces(r.Cluster)) {
		return fmt.Errorf("the placement tables of membership revision %d have different keyspaces", r.Revision)
	}
	return nil
}

// computeDigest omits DestroyedNodeIDs, FormerLayout and UnsupersededClusters, as a node or a command of wire version 8 does.
func (r *Record) computeDigest() uint64 {
	digested := *r
	digested.UnsupersededClusters = nil
	tables := []**topology.Cluster{&digested.Cluster}
	if r.Change != nil {
		digested.Change = new(*r.Change)
		tables = append(tables, &digested.Change.Origin, &digested.Change.Target)
	}
	for _, table := range tables {
		*table = new(**table)
		(*table).DestroyedNodeIDs, (*table).FormerLayout = nil, nil
	}
	document, _ := json.Marshal(digested) // Every field is encodable.
	return xxh3.Hash(document)
}

// linkSuccessor makes next the successor of r, and returns next.
func (r *Record) linkSuccessor(next *Record) *Record {
	next.Revision, next.PreviousDigest = r.Revision+1, r.computeDigest()
	return next
}

// CheckSuccessor returns an error unless next may replace r. One rank never has two tables.
func (r *Record) CheckSuccessor(next *Record) error {
	if err := next.validate(); err != nil {
		return err
	}
	if next.Revision != r.Revision+1 {
		return fmt.Errorf("the membership has revision %d, so revision %d cannot follow", r.Revision, next.Revision)
	}
	if next.PreviousDigest == 0 {
		return fmt.Errorf("%w: the command is of an older release; run it with the nodes' release of leasekv", admin.ErrForbidden)
	}
	if next.PreviousDigest != r.computeDigest() {
		return fmt.Errorf("revision %d was derived from another membership than the current revision %d", next.Revision, r.Revision)
	}
	current, proposed := r.Cluster, next.Cluster
	if !proposed.ExtendsKeyspaces(current) {
		return fmt.Errorf("%w: version %d lacks keyspaces of version %d", admin.ErrForbidden, proposed.Version, current.Version)
	}
	if proposed.RangeCount != current.RangeCount || !proposed.IsNewerThan(current) && proposed.GetID() != current.GetID() {
		return fmt.Errorf("version %d with %d ranges cannot follow version %d with %d ranges",
			proposed.Version, proposed.RangeCount, current.Version, current.RangeCount)
	}
	return nil
}
