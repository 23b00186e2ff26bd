package rangelog

import (
	"cmp"
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// A voter set is sorted, unless it is joint (rule R7). A joint set is the union of two sets of odd size that differ in one
// voter, and its quorums are the majorities of both. Those are its own majorities, and its halves without either of those two.
//
// It lists the departing voter, the arriving one, and then the others in descending order, so every encoding of a voter set has it.

// SharedVoteCount is the number of voters at the start of a joint set, which share one vote.
const SharedVoteCount = 2

// GetMajority returns a number of voters that is a quorum of any set of that size.
func GetMajority(voterCount int) int { return voterCount/2 + 1 }

// CanBecomeJoint reports whether NewJointVoters accepts voters.
func CanBecomeJoint(voters []topology.NodeID) bool { return len(voters) >= 3 && len(voters)%2 == 1 }

// NewJointVoters returns the set in which arriving replaces departing, which is among voters.
func NewJointVoters(voters []topology.NodeID, departing, arriving topology.NodeID) []topology.NodeID {
	others := slices.DeleteFunc(slices.Sorted(slices.Values(voters)), func(id topology.NodeID) bool { return id == departing })
	slices.Reverse(others)
	return append([]topology.NodeID{departing, arriving}, others...)
}

// IsJoint reports whether voters is a result of NewJointVoters.
func IsJoint(voters []topology.NodeID) bool {
	count := len(voters)
	return count > SharedVoteCount && count%2 == 0 && voters[count-2] > voters[count-1]
}

// GetSwappedVoters returns zeros unless voters is joint.
func GetSwappedVoters(voters []topology.NodeID) (departing, arriving topology.NodeID) {
	if !IsJoint(voters) {
		return 0, 0
	}
	return voters[0], voters[1]
}

// GetMinQuorumSize returns the size of the smallest quorum of voters.
func GetMinQuorumSize(voters []topology.NodeID) int {
	if IsJoint(voters) {
		return len(voters) / 2
	}
	return GetMajority(len(voters))
}

// IsQuorum reports whether the voters that isCounted accepts can commit an entry or elect a leader.
func IsQuorum(voters []topology.NodeID, isCounted func(topology.NodeID) bool) bool {
	var count, unsharedCount int
	for index, id := range voters {
		if isCounted(id) {
			if count++; index >= SharedVoteCount {
				unsharedCount++
			}
		}
	}
	return count >= GetMajority(len(voters)) || unsharedCount >= GetMinQuorumSize(voters)
}

// FindQuorumValue returns the highest value that a quorum reaches. values has one for each of voters, and is reordered.
func FindQuorumValue[Value cmp.Ordered](voters []topology.NodeID, values []Value) Value {
	if IsJoint(voters) { // The shared vote counts only as far as both voters reach.
		values[1] = min(values[0], values[1])
		values = values[1:]
	}
	slices.Sort(values)
	return values[len(values)-GetMajority(len(values))]
}
