package forcedrecovery

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/recovery"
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
	// ReadClock returns the current time, of which only differences are used.
	ReadClock() time.Time
}

// Mode says which blocked ranges a Coordinator may resume.
type Mode uint8

const (
	// ReportOnly changes nothing.
	ReportOnly Mode = iota
	// ResumeIfLossless changes nothing unless every plan is lossless.
	ResumeIfLossless
	// ResumeAssumingNoRestore is ResumeIfLossless, and also accepts the plans with AssumesNoRestore.
	ResumeAssumingNoRestore
	// AcceptDataLoss resumes each range from its best copy.
	AcceptDataLoss
)

const (
	// maxRoundCount bounds how often Run plans the ranges that do not serve.
	maxRoundCount = 5
	// maxStopAttempts bounds the wait for a voter's keys, in lease periods.
	maxStopAttempts = 5
)

// Coordinator runs one forced recovery. If it fails or is interrupted at any step, another run completes the job.
// Several may run at once.
type Coordinator struct {
	Nodes Nodes
	// Cluster is the newest configuration, without the nodes that the operator has declared destroyed.
	Cluster     *topology.Cluster
	LeasePeriod time.Duration // It rises to the longest that a copy reports.
	Mode        Mode
	// Keyspaces, unless it is empty, limits the run to these.
	Keyspaces []topology.KeyspaceID
	// KeptNodes have the history to resume where histories conflict. The first that has one of them decides.
	KeptNodes []topology.NodeID
	// AbsentNodes need not confirm that Cluster has the latest voters, because the operator does.
	AbsentNodes []topology.NodeID
	// AssumesPoweredOff suppresses ErrUnfencedVoters.
	AssumesPoweredOff bool
	// ResumesEmptyCluster suppresses ErrNoData.
	ResumesEmptyCluster bool
	// DrawNonce returns a random number.
	DrawNonce func() uint64
	// ReportProgress is called at each poll of a step.
	ReportProgress func(Progress)
	// ReportPlans is called in each round with the final plans, before they are carried out or refused.
	ReportPlans func([]Plan)

	lastSurveys []survey
}

// Result describes the ranges that did not serve at the start of a run.
type Result struct {
	// Resumed has the plans that were carried out, and Blocked those of the last round that were not.
	Resumed, Blocked []Plan
	// PendingCount counts the ranges that are not blocked and do not serve.
	PendingCount int
	// HasSentFences is set if the ranges of Blocked may no longer recover by themselves.
	HasSentFences bool
}

// Progress says how many ranges have completed a step.
type Progress struct {
	Step       string `json:"step"`
	DoneCount  int    `json:"done_count"`
	RangeCount int    `json:"range_count"`
}

var (
	// ErrNoData means that no node that answers has a copy of any range.
	ErrNoData = errors.New("no node that answers has any data")
	// ErrBlocked means that there is a plan, in the mode ReportOnly.
	ErrBlocked = errors.New("some ranges are blocked")
	// ErrMissingNodes means that a plan has MissingNodes.
	ErrMissingNodes = errors.New("too few voters or copies answer")
	// ErrUnconfirmedVoters means that a plan has UnconfirmedNodes.
	ErrUnconfirmedVoters = errors.New("the voter roles may have moved without the knowledge of the nodes that answer")
	// ErrUnfencedVoters means that a plan has UnfencedVoters.
	ErrUnfencedVoters = errors.New("the nodes that do not answer may be a majority of the voters, and would keep serving if they still run")
	// ErrConflict means that a plan has a Conflict.
	ErrConflict = errors.New("the copies have conflicting histories")
	// ErrPartitioned means that a plan has IsPartitioned.
	ErrPartitioned = errors.New("the best copy reaches no majority of the voters")
	// ErrDataLoss means that a plan is not lossless, and the mode is not AcceptDataLoss.
	ErrDataLoss = errors.New("acknowledged writes may be missing")
	// ErrTooFewLogs means that a plan has AssumesNoRestore, in the mode ResumeIfLossless.
	ErrTooFewLogs = errors.New("too few voters answer with their logs to exclude that a restored disk hides acknowledged writes")
	// ErrUnknownMember means that a copy has a NewerNode, which may serve the range with other later voters.
	ErrUnknownMember = errors.New("a node that joined after this membership version is running")
	// ErrOldRelease means that a node runs a release that begins epochs in another way.
	ErrOldRelease = errors.New("a node runs an older release")
)

// Run fails unless every range serves at its end.
func (c *Coordinator) Run() (result Result, err error) {
	// After the longest grant, no lease is left from before a failure that preceded the command.
	if err := c.Nodes.Sleep(c.LeasePeriod / 2); err != nil {
		return result, err
	}
	for range maxRoundCount {
		result.Blocked, result.PendingCount, err = c.planRecovery()
		if err != nil {
			return result, err
		}
		if err = c.checkPlans(result.Blocked); err == nil && len(result.Blocked) > 0 {
			result.HasSentFences, err = true, c.stopVoters(result.Blocked)
		}
		c.ReportPlans(result.Blocked)
		if err == nil && len(result.Blocked) > 0 {
			err = c.resumeRanges(&result)
		}
		if err != nil || len(result.Blocked)+result.PendingCount == 0 {
			return result, err
		}
	}
	return result, fmt.Errorf("%d of %d ranges do not serve yet, which leasekv status follows", len(result.Blocked)+result.PendingCount, c.CountRanges())
}

// CountRanges returns the number of ranges that the run covers.
func (c *Coordinator) CountRanges() int {
	return c.Cluster.RangeCount * len(slices.DeleteFunc(c.Cluster.ListKeyspaceIDs(), c.isKeyspaceOmitted))
}

func (c *Coordinator) isKeyspaceOmitted(id topology.KeyspaceID) bool {
	return len(c.Keyspaces) > 0 && !slices.Contains(c.Keyspaces, id)
}

func (c *Coordinator) isRangeOmitted(rangeID topology.RangeID) bool {
	return c.isKeyspaceOmitted(c.Cluster.GetRangeKeyspace(rangeID))
}

// checkPlans returns nil if all plans may be carried out.
func (c *Coordinator) checkPlans(plans []Plan) error {
	for _, plan := range plans {
		switch {
		case slices.ContainsFunc(plan.Copies, func(next Copy) bool { return next.ConfigurationRank == 0 }):
			return ErrOldRelease
		case slices.ContainsFunc(plan.Copies, func(next Copy) bool { return next.NewerNode >= c.Cluster.GetNextNodeID() }):
			return ErrUnknownMember
		case c.Mode == ReportOnly:
			return ErrBlocked
		case slices.ContainsFunc(plan.Copies, func(next Copy) bool { return next.ConfigurationRank > c.Cluster.GetID().Rank }):
			return fmt.Errorf("the membership has changed since version %d", c.Cluster.Version)
		case c.Mode != AcceptDataLoss && !plan.IsLossless:
			return ErrDataLoss
		case len(plan.MissingNodes) > 0:
			return ErrMissingNodes
		case len(plan.UnconfirmedNodes) > 0:
			return ErrUnconfirmedVoters
		case len(plan.UnfencedVoters) > 0 && !c.AssumesPoweredOff:
			return ErrUnfencedVoters
		case len(plan.Conflict) > 0:
			return ErrConflict
		case plan.IsPartitioned:
			return ErrPartitioned
		case c.Mode == ResumeIfLossless && plan.AssumesNoRestore:
			return ErrTooFewLogs
		}
		if err := plan.Validate(c.Cluster.CountAllRanges()); err != nil {
			return err
		}
	}
	return nil
}

func (c *Coordinator) buildSurveys(copies map[topology.NodeID][]Copy) []survey {
	surveys, isAnswered := make([]survey, c.Cluster.CountAllRanges()), map[topology.NodeID]bool{}
	for id := range c.Cluster.CountKeyspaces() {
		view := c.Cluster.SelectKeyspace(id)
		for rangeID := range view.IterateRanges(id) {
			surveys[rangeID] = survey{cluster: view, rangeID: rangeID, isAnswered: isAnswered, kept: c.KeptNodes, absent: c.AbsentNodes}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(copies)) {
		isAnswered[id] = true
		for _, next := range copies[id] {
			c.LeasePeriod = max(c.LeasePeriod, next.MaxLeasePeriod)
			if int(next.Range) < len(surveys) {
				surveys[next.Range].copies = append(surveys[next.Range].copies, next)
			}
		}
	}
	for index, earlier := range c.lastSurveys {
		surveys[index].earlierCopies = earlier.copies
		for _, next := range slices.Concat(earlier.copies, earlier.silentCopies) {
			if !isAnswered[next.Node] {
				surveys[index].silentCopies = append(surveys[index].silentCopies, next)
			}
		}
	}
	c.lastSurveys = surveys
	return surveys
}

// pollUntilDone calls countDone with new surveys until it returns rangeCount, or has not grown for timeout.
func (c *Coordinator) pollUntilDone(step string, rangeCount int, timeout time.Duration, countDone func([]survey) int) (doneCount int, _ error) {
	highestCount, deadline := -1, time.Time{}
	for {
		doneCount = countDone(c.buildSurveys(c.Nodes.ListCopies()))
		c.ReportProgress(Progress{step, doneCount, rangeCount})
		if doneCount > highestCount {
			highestCount, deadline = doneCount, c.Nodes.ReadClock().Add(timeout)
		}
		if doneCount == rangeCount || !c.Nodes.ReadClock().Before(deadline) {
			return doneCount, nil
		}
		if err := c.Nodes.Sleep(c.LeasePeriod / 4); err != nil {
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

// planRecovery changes nothing. It gives the ranges a few lease periods to recover by themselves, and returns a plan for
// each that is still blocked. pendingCount counts the others that do not serve yet.
func (c *Coordinator) planRecovery() (plans []Plan, pendingCount int, _ error) {
	var hasData bool
	servingCount, err := c.pollUntilDone("wait for automatic recovery", c.CountRanges(), 3*c.LeasePeriod, func(surveys []survey) (servingCount int) {
		plans, hasData = nil, false
		for _, s := range surveys {
			if hasData = hasData || s.hasData(); c.isRangeOmitted(s.rangeID) {
				continue
			}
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
	if err == nil && !hasData && !c.ResumesEmptyCluster {
		err = ErrNoData
	}
	return plans, c.CountRanges() - servingCount - len(plans), err
}

// stopVoters is the first phase. It fences the ranges at every node that answers, and replaces each plan by one from those
// answers. No entry is committed after that, so each best copy is final, once a voter whose log is ahead of its keys has fetched those.
func (c *Coordinator) stopVoters(plans []Plan) error {
	fences, nonce := make([]Fence, len(plans)), c.DrawNonce()
	for index, plan := range plans {
		plan.Nonce = nonce
		fences[index] = plan.Fence
	}
	for attempt := 0; ; attempt++ {
		surveys, completeCount := c.buildSurveys(c.Nodes.StopVoters(fences)), 0
		for index, plan := range plans {
			plans[index] = surveys[plan.Range].buildPlan(plan.Blockage)
			plans[index].Fence = fences[index]
			if !plans[index].isAwaitingKeys() {
				completeCount++
			}
		}
		c.ReportProgress(Progress{"stop the voters", completeCount, len(plans)})
		if err := c.checkPlans(plans); err == nil && completeCount == len(plans) || attempt == maxStopAttempts {
			return err
		}
		if err := c.Nodes.Sleep(c.LeasePeriod); err != nil {
			return err
		}
	}
}

// resumeRanges is the second phase. It begins the epochs whose fences a majority has accepted, and moves the plan of each range that
// then serves from result.Blocked to result.Resumed.
func (c *Coordinator) resumeRanges(result *Result) error {
	plans := slices.DeleteFunc(slices.Clone(result.Blocked), func(plan Plan) bool {
		return 2*len(plan.listAcceptors()) <= len(plan.Voters) || plan.isPreempted(plan.Copies)
	})
	resumptions := map[topology.NodeID][]Resumption{}
	timeout := 30 * c.LeasePeriod
	for _, plan := range plans {
		resumptions[plan.Best.Node] = append(resumptions[plan.Best.Node], plan.buildResumption())
		if plan.mayLackLeasePeriod {
			timeout = 30*c.LeasePeriod + config.MaxLeasePeriod
		}
	}
	for _, id := range slices.Sorted(maps.Keys(resumptions)) {
		if err := c.Nodes.ResumeRanges(id, resumptions[id]); err != nil {
			return err
		}
	}
	var pending Plan
	isResumed := map[topology.RangeID]bool{}
	doneCount, err := c.pollUntilDone("resume", len(plans), timeout, func(surveys []survey) (doneCount int) {
		for _, plan := range plans {
			s := surveys[plan.Range]
			if !isResumed[plan.Range] && s.isServing(plan.Epoch) {
				isResumed[plan.Range], result.Resumed = true, append(result.Resumed, plan)
			}
			if isResumed[plan.Range] || plan.isPreempted(s.copies) {
				doneCount++
			} else {
				pending = plan
			}
		}
		return doneCount
	})
	result.Blocked = slices.DeleteFunc(result.Blocked, func(plan Plan) bool { return isResumed[plan.Range] })
	if err == nil && doneCount < len(plans) {
		err = fmt.Errorf("%d of %d ranges do not serve yet; range %d resumes at the node with the ID %d, which must reach a majority of the voters",
			len(plans)-doneCount, len(plans), pending.Range, pending.Best.Node)
	}
	return err
}
