package backup

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/leasekv/leasekv/internal/changestream"
)

// Progress describes the current step of a job. It is safe for concurrent use.
type Progress struct {
	recordCount atomic.Int64

	mutex          sync.Mutex
	step           string
	totalCount     int64
	restorableTime changestream.Time
}

// beginStep takes zero for an unknown totalCount.
func (p *Progress) beginStep(step string, totalCount int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.step, p.totalCount, p.restorableTime = step, totalCount, 0
	p.recordCount.Store(0)
}

func (p *Progress) addRecords(count int) { p.recordCount.Add(int64(count)) }

func (p *Progress) setRestorableTime(restorableTime changestream.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.restorableTime = restorableTime
}

func (p *Progress) String() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	text := p.step
	if count := p.recordCount.Load(); p.totalCount > 0 {
		text += fmt.Sprintf(": %d of %d records (%d%%)", count, p.totalCount, 100*count/p.totalCount)
	} else if count > 0 {
		text += fmt.Sprintf(": %d records", count)
	}
	if p.restorableTime != 0 {
		text += fmt.Sprintf(", restorable up to %v", p.restorableTime)
	}
	return text
}
