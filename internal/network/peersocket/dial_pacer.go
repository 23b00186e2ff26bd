package peersocket

import (
	"sync"
	"time"
)

const (
	// The interval between repeated attempts grows to a backoffDivisor-th of the time for which they have been needed, which
	// bounds the share by which they prolong an outage. A pause of backoffResetDelay ends that time.
	backoffDivisor     = 32
	maxAttemptInterval = time.Second
	backoffResetDelay  = 3 * time.Second
)

// DialPacer lets all dials of one silent address together repeat one attempt in each RedialInterval, and later fewer. A node has
// several dials for each of up to hundreds of peers, whose attempts would otherwise keep a congested path congested.
// It is safe for concurrent use.
type DialPacer struct {
	mutex                         sync.Mutex
	firstAttemptAt, nextAttemptAt time.Time
	answerCount                   uint64
}

// RecordAnswer grants each dial in progress one attempt, because a connection shows that the path works.
func (p *DialPacer) RecordAnswer() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.answerCount++
}

// newAdmission returns the function that one dial calls before each repeated attempt.
func (p *DialPacer) newAdmission() func(now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	usedAnswerCount := p.answerCount
	return func(now time.Time) bool {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if usedAnswerCount != p.answerCount {
			usedAnswerCount = p.answerCount
			return true
		}
		if now.Before(p.nextAttemptAt) {
			return false
		}
		if now.Sub(p.nextAttemptAt) > backoffResetDelay {
			p.firstAttemptAt = now
		}
		interval := min(max(now.Sub(p.firstAttemptAt)/backoffDivisor, RedialInterval), maxAttemptInterval)
		p.nextAttemptAt = now.Add(interval - RedialInterval/10) // The next tick of a sole dial may be slightly early.
		return true
	}
}
