package policy

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

const (
	// maxChargeDuration is the longest that one write delays the following ones. At minRate it covers one largest value.
	maxChargeDuration = MaxQueueDelay * 3 / 5
	// urgentRate, in units per second, is about 500 small writes. It leaves half of minRate to ordinary writes.
	urgentRate = minRate / 2
	// lowUrgentRate is the demand up to which an origin may use the whole UrgentReserve of a leader.
	lowUrgentRate = urgentRate / 5
)

// tokenBucket paces writes.
type tokenBucket struct {
	credit    Cost // Negative after a write that exceeded it.
	rate      float64
	updatedAt clock.Instant
}

// addCredit accumulates rate since the last call, up to burstDuration of it, and returns the credit.
func (b *tokenBucket) addCredit(now clock.Instant, rate float64, burstDuration time.Duration) Cost {
	b.rate = rate
	b.credit, b.updatedAt = min(b.credit+b.convertToCost(now.Sub(b.updatedAt)), b.convertToCost(burstDuration)), now
	return b.credit
}

func (b *tokenBucket) convertToCost(duration time.Duration) Cost {
	return Cost(b.rate * duration.Seconds())
}

// chargeCost returns the part of cost that exceeds maxChargeDuration, and is not charged.
func (b *tokenBucket) chargeCost(cost Cost) (uncharged Cost) {
	charge := min(cost, Cost(max(b.rate, minRate)*maxChargeDuration.Seconds()))
	b.credit -= charge
	return cost - charge
}

// MaxUrgentCost is the most that an UrgentReserve grants at once.
const MaxUrgentCost Cost = urgentRate

// UrgentReserve limits the writes that pass a queue. The zero value is ready.
type UrgentReserve struct{ bucket tokenBucket }

// ReserveCost takes cost from the reserve, and reports false if the reserve has less.
func (r *UrgentReserve) ReserveCost(now clock.Instant, cost Cost) bool {
	if r.bucket.addCredit(now, urgentRate, time.Second) < cost {
		return false
	}
	r.bucket.credit -= cost
	return true
}

// UrgentDemand measures the urgent writes of one origin, including those beyond the reserve. The zero value is ready.
type UrgentDemand struct{ bucket tokenBucket }

// ReserveCostForOrigin is ReserveCost for a reserve that origins share. One whose demand exceeds lowUrgentRate cannot use
// the last half, so that it cannot displace the urgent writes of the others.
func (r *UrgentReserve) ReserveCostForOrigin(now clock.Instant, cost Cost, demand *UrgentDemand) bool {
	credit := demand.bucket.addCredit(now, lowUrgentRate, time.Second) - cost
	demand.bucket.credit = max(credit, -lowUrgentRate)
	if credit < 0 && r.bucket.addCredit(now, urgentRate, time.Second)-cost < urgentRate/2 {
		return false
	}
	return r.ReserveCost(now, cost)
}
