package recovery

import (
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
)

// GetLogQuorum returns how many logs of voters must answer while a voter is silent: 4 of 5, or 3 of 3. They share two
// voters with every majority, so one of them has each committed entry even if another was restored undetectably.
func GetLogQuorum(voters []topology.NodeID) int {
	return min(len(voters)-rangelog.GetMinQuorumSize(voters)+2, len(voters))
}

// hasLogQuorum reports whether an Unproven voter can do without the missing voters: in every voter set, GetLogQuorum voters
// have answered with a log that is not Lost, and with at least MinTerm.
func (r *Round) hasLogQuorum() bool {
	if r.MinTerm == 0 || r.Answers[0].State != Unproven || r.findMissingVoter(nil) != 0 {
		return false
	}
	return !slices.ContainsFunc(append(r.getVoterSets(), r.ConfiguredVoters), func(voters []topology.NodeID) bool {
		var logCount int
		for _, answer := range r.Answers {
			if state := r.getState(answer.From); slices.Contains(voters, answer.From) && state != Lost && state != Stopped && answer.Term >= r.MinTerm {
				logCount++
			}
		}
		return logCount < GetLogQuorum(voters)
	})
}

// chooseMinTerm returns the MinTerm for the next rounds, or zero if a log quorum would not end the blockage of this one.
func (r *Round) chooseMinTerm() uint64 {
	trial := *r
	if trial.MinTerm = 1; r.FindBlockage().Cause != VoterMissing || trial.FindBlockage().Cause != NotBlocked {
		return 0
	}
	return r.getHighestTerm() + 1
}
