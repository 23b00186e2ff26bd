package server

import (
	"errors"
	"sync"
	"time"
)

// oldReaderRefusalDuration outlasts the interval at which a reader returns to a node that has ended its response.
const oldReaderRefusalDuration = time.Minute

var errReaderLacksHashes = errors.New("the selected keys include a hash, which this release of the reader cannot represent; upgrade the leasekv command")

// oldReaders has the selections for which a reader without Request.AcceptsHashes has recently reached a hash. Its
// response can then only end, so the status of its next request gives the reason.
type oldReaders struct{ selections sync.Map }

type selection struct {
	userName, match string
	isDeletesOnly   bool
}

func (r *response) getSelection() selection {
	selected := selection{match: string(r.request.Match), isDeletesOnly: r.request.IsDeletesOnly}
	if r.user != nil {
		selected.userName = r.user.GetName()
	}
	return selected
}

func (o *oldReaders) addResponse(r *response) {
	selected := r.getSelection()
	if _, isKnown := o.selections.LoadOrStore(selected, true); !isKnown {
		time.AfterFunc(oldReaderRefusalDuration, func() { o.selections.Delete(selected) })
	}
}

func (o *oldReaders) isRefused(r *response) bool {
	_, isKnown := o.selections.Load(r.getSelection())
	return isKnown && !r.request.AcceptsHashes
}
