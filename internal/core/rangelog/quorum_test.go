package rangelog

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

func TestJointQuorumsAreTheMajoritiesOfBothSets(t *testing.T) {
	for _, before := range [][]topology.NodeID{{2, 3, 4}, {2, 3, 4, 5, 6}} {
		for index, departing := range before {
			for _, arriving := range []topology.NodeID{1, 7} {
				joint, after := NewJointVoters(before, departing, arriving), slices.Clone(before)
				after[index] = arriving
				require.False(t, IsJoint(slices.Sorted(slices.Values(joint))))
				for mask := range 1 << 8 {
					isCounted := func(id topology.NodeID) bool { return mask>>id&1 == 1 }
					isMajority := func(voters []topology.NodeID) bool {
						return 2*len(slices.DeleteFunc(slices.Clone(voters), isCounted)) < len(voters)
					}
					var values []int
					for _, id := range joint {
						values = append(values, mask>>id&1)
					}
					expected := isMajority(before) && isMajority(after)
					require.Equal(t, isMajority(before), IsQuorum(before, isCounted), "nodes %b of %v", mask, before)
					require.Equal(t, expected, IsQuorum(joint, isCounted), "nodes %b of %v", mask, joint)
					require.Equal(t, expected, FindQuorumValue(joint, values) == 1, "nodes %b of %v", mask, joint)
				}
			}
		}
	}
}
