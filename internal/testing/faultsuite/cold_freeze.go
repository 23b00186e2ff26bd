package faultsuite

import (
	"slices"
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/dev/workload"
)

// minHotCheckRate is the number of checks a second, at all sites together, from which no freeze of a card may be unscheduled.
// It is 30 times the documented threshold.
const minHotCheckRate = 10

// coldFreezes finds the checks that may wait for the unscheduled freeze of a rarely read card, as they do with the default urgent_keys.
type coldFreezes struct {
	mutex sync.Mutex
	cards map[uint64]*cardActivity
}

type cardActivity struct {
	checkCount int
	// slowChecks took over purchaseReadLimit.
	slowChecks, freezes []workload.Observation
}

func (c *coldFreezes) addObservation(observation workload.Observation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	card := c.cards[observation.Card]
	if card == nil {
		card = new(cardActivity)
		c.cards[observation.Card] = card
	}
	if observation.IsFreeze {
		card.freezes = append(card.freezes, observation)
	} else if !observation.IsWrite {
		if card.checkCount++; observation.Latency > purchaseReadLimit*time.Millisecond {
			card.slowChecks = append(card.slowChecks, observation)
		}
	}
}

// markSamples sets mayAwaitFreeze in the slow checks that began during a freeze of their card, or whose card's freeze began during them.
func (c *coldFreezes) markSamples(samples *sampleLog, loadDuration time.Duration) {
	type checkID struct {
		node  *nodeSamples
		start time.Duration
	}
	isWaiting := map[checkID]bool{}
	for _, card := range c.cards {
		for _, check := range card.slowChecks {
			isWaiting[checkID{samples.nodesByAddress[check.NodeAddress], check.ScheduledTime.Sub(samples.origin)}] =
				float64(card.checkCount) < minHotCheckRate*loadDuration.Seconds() && slices.ContainsFunc(card.freezes, func(freeze workload.Observation) bool {
					return freeze.ScheduledTime.Sub(check.ScheduledTime) < check.Latency && check.ScheduledTime.Sub(freeze.ScheduledTime) < freeze.Latency
				})
		}
	}
	for _, node := range samples.nodes {
		for index := range node.samples {
			s := &node.samples[index]
			s.mayAwaitFreeze = s.kind == purchaseReadSample && isWaiting[checkID{node, s.start}]
		}
	}
}
