package policy

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// backlogModel is a leaderModel whose admitted writes wait for nodes that serve capacity writes a second, unless isStalled is set.
// They report congestion while that takes over a tenth of a second.
type backlogModel struct {
	leaderModel
	isStalled bool
}

func newBacklogModel(capacity int) *backlogModel {
	m, backlogCount, tickCount := new(backlogModel), 0, 0
	m.getFeedback = func(rate int) Feedback {
		for ; tickCount <= len(m.totalRates)-feedbackTickCount; tickCount++ {
			if backlogCount += m.totalRates[tickCount] / ticksPerSecond; !m.isStalled {
				backlogCount = max(backlogCount-capacity/ticksPerSecond, 0)
			}
		}
		if backlogCount > capacity/10 {
			return Feedback{Congestion: GeneralCongestion, Utilization: 1}
		}
		return Feedback{Utilization: min(float64(rate)/float64(capacity), 1)}
	}
	return m
}

func TestRateStaysNearTheCapacityAfterASuddenOverload(t *testing.T) {
	const capacity = 8000
	model := newBacklogModel(capacity)
	model.runSeconds(10, classRates{capacity / 5})
	for second := range 15 {
		admitted, _ := model.runSeconds(1, classRates{3 * capacity})
		assert.Greater(t, admitted[OrdinaryClass], capacity/2, "in second %d", second)
	}
}

func TestRefusalsEndSoonAfterAStallOfBusyNodes(t *testing.T) {
	const capacity = 8000
	model, offered := newBacklogModel(capacity), classRates{capacity * 85 / 100}
	model.runSeconds(20, offered)
	model.isStalled = true
	model.runSeconds(3, offered)
	model.isStalled = false
	model.runSeconds(5, offered)
	_, refusedCounts := model.runSeconds(10, offered)
	assert.Zero(t, refusedCounts[OrdinaryClass])
}
