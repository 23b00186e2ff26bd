package settings

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// Each node makes its own changes, as with --without-quorum on every side of a partition.
func TestForkedSettingsConvergeAndKeepEveryRemoval(t *testing.T) {
	const stepCount = 12
	base := &Settings{ClusterVersion: topology.ClusterVersion8}
	for step := range stepCount {
		base = applyChange(t, base, newUserChange(security.AddUser, fmt.Sprint(step)))
	}
	base.RequestIDs = nil
	for seed := range uint64(200) {
		random, nodes, expectedNames := rand.New(rand.NewPCG(seed, 0)), []*Settings{base, base, base}, []string{"admin"}
		for step := range stepCount {
			index, change := random.IntN(len(nodes)), newUserChange(security.RemoveUser, fmt.Sprint(step))
			if random.IntN(2) == 0 {
				change, expectedNames = Change{Assignments: []string{"lease_period=3s"}}, append(expectedNames, fmt.Sprint(step))
			}
			var err error
			nodes[index], err = nodes[index].Merge(nodes[random.IntN(len(nodes))]).ApplyChange(change, testDefaults, testTime.Add(time.Duration(step+1)*time.Minute))
			require.NoError(t, err)
		}
		for step := range 10 * len(nodes) {
			nodes[step%len(nodes)] = nodes[step%len(nodes)].Merge(nodes[(step+1)%len(nodes)])
		}
		var names []string
		for _, user := range nodes[0].Users {
			names = append(names, user.Name)
		}
		require.ElementsMatch(t, expectedNames, names, "seed %d", seed)
		require.Equal(t, []*Settings{nodes[0], nodes[0], nodes[0]}, nodes, "seed %d", seed)
	}
}

// After a recovery with data loss, the survivors change settings that lack a removal. A node that has it returns later.
func TestRemovalThatRecoveryLostReturnsWithItsNode(t *testing.T) {
	defaults := testDefaults
	defaults.Users = []security.UserEntry{testDefaults.Users[0], newUser("contractor", security.RoleAdmin)}
	for _, storedUsers := range [][]security.UserEntry{nil, defaults.Users} {
		base := &Settings{ClusterVersion: topology.ClusterVersion8, Users: storedUsers}
		returning, err := base.ApplyChange(newUserChange(security.RemoveUser, "contractor"), defaults, testTime)
		require.NoError(t, err)
		survivor, err := base.ApplyChange(newUserChange(security.AddUser, "support"), defaults, testTime.Add(time.Hour))
		require.NoError(t, err)
		require.Equal(t, []security.UserEntry{survivor.Users[0], survivor.Users[2]}, survivor.Merge(returning.Merge(survivor)).Users)
	}
}

func TestLostRemovalFromSettingsOfVersion7Returns(t *testing.T) {
	base := applyChange(t, &Settings{ClusterVersion: 7}, newUserChange(security.AddUser, "contractor"))
	base.RequestIDs = nil
	returning, err := base.ApplyChange(newUserChange(security.RemoveUser, "contractor"), testDefaults, testTime.Add(time.Second))
	require.NoError(t, err)
	require.Equal(t, testDefaults.Users, base.Merge(returning).Users, "without a change by the survivors")
	survivor, err := base.ApplyChange(Change{Assignments: []string{"lease_period=3s"}}, testDefaults, testTime.Add(time.Hour))
	require.NoError(t, err)
	require.Equal(t, testDefaults.Users, survivor.Merge(returning.Merge(survivor)).Users)
}

func TestDelayedChangeDoesNotUndoLaterOne(t *testing.T) {
	seen := applyChange(t, &Settings{ClusterVersion: topology.ClusterVersion8}, newUserChange(security.AddUser, "contractor"))
	buildRoleChange := func(role security.Role) Change {
		return Change{SeenTimestamp: seen.Timestamp, User: &security.UserChange{Action: security.ChangeUser, UserEntry: security.UserEntry{Name: "contractor", Role: role}}}
	}
	assignments := Change{SeenTimestamp: seen.Timestamp, Assignments: []string{"visibility.mode=recent", "visibility.unscheduled_keys=[]"}}
	current := applyChange(t, applyChange(t, seen, buildRoleChange(security.RoleMonitor)), assignments)
	for _, delayed := range []Change{buildRoleChange(security.RoleAdmin), assignments} {
		_, err := current.ApplyChange(delayed, testDefaults, testTime)
		require.ErrorContains(t, err, "another command has changed")
	}
}

func TestFirstUserChangeNeedsExpectedFile(t *testing.T) {
	change := newUserChange(security.AddUser, "support")
	change.UsersDigest = security.GetUsersDigest(testDefaults.Users)
	outdated := Defaults{Users: []security.UserEntry{testDefaults.Users[0], newUser("contractor", security.RoleAdmin)}}
	_, err := new(Settings).ApplyChange(change, outdated, testTime)
	require.ErrorIs(t, err, ErrOtherUsersFile)
	require.Len(t, applyChange(t, new(Settings), change).Users, 2)
}

func TestRoleChangesWidenNoKeyPatterns(t *testing.T) {
	buildChange := func(action security.UserAction, role security.Role, writeKeyPatterns ...string) Change {
		return Change{SeenTimestamp: math.MaxUint64, User: &security.UserChange{Action: action, UserEntry: security.UserEntry{
			Name: "purchase", Role: role, WriteKeyPatterns: writeKeyPatterns, PasswordHashes: []security.PasswordHash{{1}},
		}}}
	}
	added := applyChange(t, &Settings{ClusterVersion: topology.ClusterVersion8}, buildChange(security.AddUser, security.RoleReadWrite, "*:spent"))
	suspended := applyChange(t, added, buildChange(security.ChangeUser, security.RoleReadOnly))
	restored := applyChange(t, suspended, buildChange(security.ChangeUser, security.RoleReadWrite))
	require.Equal(t, []string{"*:spent"}, restored.Users[1].WriteKeyPatterns)

	_, err := applyChange(t, added, buildChange(security.ChangeUser, security.RoleMonitor)).ApplyChange(buildChange(security.ChangeUser, security.RoleReadWrite), testDefaults, testTime)
	require.ErrorContains(t, err, "--keys")
}
