package disaster

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"leasekv/internal/core/lineage"
	"leasekv/internal/core/recovery"
	"leasekv/internal/topology"
)

// Nodes is the access of a Coordinator to the nodes of a cluster. A node that does not answer in time is left out of a result.
type Nodes interface {
	// ListCopies returns the copies of each node.
	ListCopies() map[topology.NodeID][]Copy
	// StopVoters makes the fences durable at every node, and returns the copies that each has afterwards.
	StopVoters(fences []Fence) map[topology.NodeID][]Copy
	// ResumeRanges passes the resumptions to one node, and does not wait for their result.
	ResumeRanges(node topology.NodeID, resumptions []Resumption) error
	// Sleep returns after duration, or earlier with the cause of an interruption.
	Sleep(duration time.Duration) error
}

// Coordinator runs one disaster recovery. If it fails or is interrupted at any step, another run completes the job.
type Coordinator struct {
	Nodes Nodes
	// Cluster is the newest configuration, without the nodes that the operator has declared destroyed.
	Cluster     *topology.Cluster
	LeasePeriod time.Duration
	// ReportProgress is called at each poll of a step.
	ReportProgress func(Progress)
}

// Progress says how many ranges have completed a step.
type Progress struct {
	Step       string `json:"step"`
	DoneCount  int    `json:"done_count"`
	RangeCount int    `json:"range_count"`
}

// ErrNoData means that no node that answers has a copy of any range.
var ErrNoData = errors.New("no node that answers has any data")

// MissingNodesError means that a range cannot be resumed safely without some nodes that do not answer.
type MissingNodesError struct {
	Range topology.RangeID
	Nodes []topology.NodeID
}

func (e *MissingNodesError) Error() string {
	return fmt.Sprintf("range %d needs an answer from some of the nodes with the IDs %v", e.Range, e.Nodes)
}

func (c *Coordinator) buildSurveys(copies map[topology.NodeID][]Copy) []survey {
	surveys, isAnswered := make([]survey, c.Cluster.RangeCount), map[topology.NodeID]bool{}
	for index := range surveys {
		surveys[index] = survey{cluster: c.Cluster, rangeID: topology.RangeID(index), isAnswered: isAnswered}
	}
	for _, id := range slices.Sorted(maps.Keys(copies)) {
		isAnswered[id] = true
		for _, next := range copies[id] {
			if int(next.Range) < len(surveys) {
				surveys[next.Range].copies = append(surveys[next.Range].copies, next)
			}
		}
	}
	return surveys
}

// pollUntilDone calls countDone with new surveys until it returns rangeCount, or has not grown for timeout.
func (c *Coordinator) pollUntilDone(step string, rangeCount int, timeout time.Duration, countDone func([]survey) int) (doneCount int, _ error) {
	interval := c.LeasePeriod / 2
	highestCount := -1
	for remaining := timeout; ; remaining -= interval {
		doneCount = countDone(c.buildSurveys(c.Nodes.ListCopies()))
		c.ReportProgress(Progress{step, doneCount, rangeCount})
		if doneCount > highestCount {
			highestCount, remaining = doneCount, timeout
		}
		if doneCount == rangeCount || remaining <= 0 {
			return doneCount, nil
		}
		if err := c.Nodes.Sleep(interval); err != nil {
			return doneCount, err
		}
	}
}

func (s *survey) isServing(epoch lineage.Epoch) bool {
	return slices.ContainsFunc(s.copies, func(next Copy) bool { return next.IsServing && next.Epoch >= epoch })
}

func (s *survey) hasData() bool {
	return slices.ContainsFunc(s.copies, func(next Copy) bool { return next.Resumable.Index != 0 })
}

// PlanRecovery changes nothing. It gives the ranges a few lease periods to recover by themselves, and returns a plan for
// each that is still blocked. pendingCount counts the others that do not serve yet.
func (c *Coordinator) PlanRecovery() (plans []Plan, pendingCount int, _ error) {
	var hasData bool
	servingCount, err := c.pollUntilDone("wait for automatic recovery", c.Cluster.RangeCount, 3*c.LeasePeriod, func(surveys []survey) (servingCount int) {
		plans, hasData = nil, false
		for _, s := range surveys {
			hasData = hasData || s.hasData()
			if blockage := s.findBlockage(); blockage.Cause != recovery.NotBlocked {
				plans = append(plans, s.buildPlan(blockage))
			} else if !s.hasData() {
				plans = append(plans, s.buildPlan(recovery.Blockage{Cause: recovery.DisksLost}))
			} else if s.isServing(0) {
				servingCount++
			}
		}
		return servingCount
	})
	if err == nil && !hasData {
		err = ErrNoData
	}
	return plans, c.Cluster.RangeCount - servingCount - len(plans), err
}

// StopVoters fences the planned ranges at every node that answers, and returns the plans again, from those nodes. No entry
// is committed after that, so each best copy is final, once a voter whose log is ahead of its keys has fetched those.
func (c *Coordinator) StopVoters(plans []Plan) ([]Plan, error) {
	if err := findMissingNodes(plans); err != nil {
		return nil, err
	}
	fences := make([]Fence, len(plans))
	for index, plan := range plans {
		if plan.Epoch > lineage.MaxEpoch {
			return nil, fmt.Errorf("range %d has used all %d epochs", plan.Range, lineage.MaxEpoch)
		}
		fences[index] = plan.Fence
	}
	plans = slices.Clone(plans)
	for attempt := 0; ; attempt++ {
		surveys, completeCount := c.buildSurveys(c.Nodes.StopVoters(fences)), 0
		for index, plan := range plans {
			plans[index] = surveys[plan.Range].buildPlan(plan.Blockage)
			plans[index].Fence = plan.Fence
			if plans[index].DroppedEntryCount == 0 {
				completeCount++
			}
		}
		c.ReportProgress(Progress{"stop the voters", completeCount, len(plans)})
		if err := findMissingNodes(plans); err != nil || completeCount == len(plans) || attempt == maxStopAttempts {
			return plans, err
		}
		if err := c.Nodes.Sleep(c.LeasePeriod); err != nil {
			return nil, err
		}
	}
}

// ResumeRanges carries out the plans of StopVoters, and waits until each range serves.
func (c *Coordinator) ResumeRanges(plans []Plan) error {
	resumptions := map[topology.NodeID][]Resumption{}
	for _, plan := range plans {
		resumptions[plan.Best.Node] = append(resumptions[plan.Best.Node], plan.buildResumption())
	}
	for _, id := range slices.Sorted(maps.Keys(resumptions)) {
		if err := c.Nodes.ResumeRanges(id, resumptions[id]); err != nil {
			return err
		}
	}
	var pending Plan
	servingCount, err := c.pollUntilDone("resume", len(plans), 30*c.LeasePeriod, func(surveys []survey) (servingCount int) {
		for _, plan := range plans {
			if surveys[plan.Range].isServing(plan.Epoch) {
				servingCount++
			} else {
				pending = plan
			}
		}
		return servingCount
	})
	if err == nil && servingCount < len(plans) {
		err = fmt.Errorf("%d of %d ranges do not serve yet; range %d resumes at the node with the ID %d, which must reach a majority of the voters",
			len(plans)-servingCount, len(plans), pending.Range, pending.Best.Node)
	}
	return err
}

// maxStopAttempts bounds the wait for a voter's keys, in lease periods.
const maxStopAttempts = 5

func findMissingNodes(plans []Plan) error {
	for _, plan := range plans {
		if len(plan.MissingNodes) > 0 {
			return &MissingNodesError{plan.Range, plan.MissingNodes}
		}
	}
	return nil
}
