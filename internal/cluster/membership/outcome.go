package membership

import (
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// maxRequestCount bounds the ended requests in a record. A command that is suspended for more cannot tell its outcome.
const maxRequestCount = 64

// RequestState is the state of one request in a Record. It is pending while it is neither done nor failed.
type RequestState struct {
	ID       string            `json:"id"` // Random, because a command may be repeated after it has ended.
	Command  string            `json:"command"`
	NewNodes []topology.NodeID `json:"new_nodes,omitempty"`
	IsDone   bool              `json:"is_done,omitempty"`
	Failure  string            `json:"failure,omitempty"` // The predicate of a sentence about Command.
}

func (s RequestState) isPending() bool { return !s.IsDone && s.Failure == "" }

// findRequest returns the oldest matching request, or nil.
func (r *Record) findRequest(isMatch func(RequestState) bool) *RequestState {
	if index := slices.IndexFunc(r.Requests, isMatch); index >= 0 {
		return &r.Requests[index]
	}
	return nil
}

// appendRequest does not modify the previous slice, which other copies of the record share.
func (r *Record) appendRequest(state RequestState) {
	for len(r.Requests) >= maxRequestCount && !r.Requests[0].isPending() {
		r.Requests = r.Requests[1:]
	}
	r.Requests = append(slices.Clip(r.Requests), state)
}

// endRequests ends the matching pending requests with failure, or as done if failure is empty. It does not modify
// the previous slice.
func (r *Record) endRequests(failure string, isMatch func(RequestState) bool) {
	r.Requests = slices.Clone(r.Requests)
	for index, state := range r.Requests {
		if state.isPending() && isMatch(state) {
			r.Requests[index].IsDone, r.Requests[index].Failure = failure == "", failure
		}
	}
}
