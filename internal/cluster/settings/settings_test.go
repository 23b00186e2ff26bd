package settings

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

var testTime = time.Unix(1.8e9, 0)

var testDefaults = Defaults{
	LeasePeriod: 2 * time.Second, Visibility: config.Visibility{Mode: config.VisibilityAll, UnscheduledKeys: []string{"a"}},
	Users: []security.UserEntry{newUser("admin", security.RoleAdmin)},
}

func newUser(name string, role security.Role) security.UserEntry {
	return security.UserEntry{Name: name, Role: role, PasswordHashes: []security.PasswordHash{security.HashPassword(name)}}
}

func newUserChange(action security.UserAction, name string) Change {
	return Change{RequestID: name, User: &security.UserChange{Action: action, UserEntry: newUser(name, security.RoleMonitor)}}
}

func applyChange(t *testing.T, current *Settings, change Change) *Settings {
	t.Helper()
	next, err := current.ApplyChange(change, testDefaults, testTime)
	require.NoError(t, err)
	return next
}

func TestAssignmentsChangeOnlyTheirKeys(t *testing.T) {
	raised := applyChange(t, new(Settings), Change{Assignments: []string{"lease_period=8s", `visibility.unscheduled_keys=["*:freeze"]`}})
	require.Equal(t, Values{
		"lease_period": "8s", "visibility.mode": "all", "visibility.unscheduled_keys": []string{"*:freeze"}, "visibility.lead_covers_expiry": false,
	}, raised.GetValues(Defaults{}))
	require.Equal(t, []string{"a"}, testDefaults.Visibility.UnscheduledKeys)
	require.Nil(t, raised.Users)
	require.False(t, raised.LeasePeriods.IsConfirmed())
	require.True(t, raised.ConfirmLeasePeriod(raised.LeasePeriods.Max, time.Now()).LeasePeriods.IsConfirmed())
	lowered := applyChange(t, raised, Change{Assignments: []string{"lease_period=1s"}})
	require.Equal(t, LeasePeriods{Current: time.Second, Max: 8 * time.Second, Confirmed: 2 * time.Second}, lowered.LeasePeriods)
}

func TestInvalidChangeNamesItsCause(t *testing.T) {
	for expected, change := range map[string]Change{
		`"memory_limit" is not a cluster-wide setting`: {Assignments: []string{"memory_limit=1GiB"}},
		`lease_period is "1h"`:                         {Assignments: []string{"lease_period=1h"}},
		`visibility.mode is "some"`:                    {Assignments: []string{"visibility.mode=some"}},
		"not of the form KEY=VALUE":                    {Assignments: []string{"lease_period"}},
		"visibility.lead_covers_expiry=maybe":          {Assignments: []string{"visibility.lead_covers_expiry=maybe"}},
		`user "other" does not exist`:                  newUserChange(security.RemoveUser, "other"),
		`user "admin" already exists`:                  newUserChange(security.AddUser, "admin"),
		"no user with the role admin would remain":     newUserChange(security.ChangeUser, "admin"),
		`unknown action "rename"`:                      newUserChange("rename", "admin"),
	} {
		_, err := new(Settings).ApplyChange(change, testDefaults, time.Now())
		require.ErrorContains(t, err, expected)
	}
}

func TestRepeatedRequestIsAppliedOnce(t *testing.T) {
	first := newUserChange(security.AddUser, "first")
	current := applyChange(t, applyChange(t, new(Settings), first), newUserChange(security.AddUser, "second"))
	require.Len(t, current.Users, 3)
	require.Same(t, current, applyChange(t, current, first))
}

// Each node makes its own changes, as with --without-quorum on every side of a partition.
func TestForkedSettingsConvergeAndKeepLongestPeriod(t *testing.T) {
	for seed := range uint64(200) {
		random, nodes, longest := rand.New(rand.NewPCG(seed, 0)), []*Settings{{}, {}, {}}, testDefaults.LeasePeriod
		for step := range 12 {
			index := random.IntN(len(nodes))
			if step > 0 && random.IntN(2) == 0 {
				nodes[index] = nodes[index].Merge(nodes[random.IntN(len(nodes))])
				continue
			}
			period := time.Duration(1+random.IntN(9)) * time.Second
			next, err := nodes[index].ApplyChange(Change{Assignments: []string{fmt.Sprint("lease_period=", period)}}, testDefaults, time.Unix(int64(step+1), 0))
			require.NoError(t, err)
			nodes[index], longest = next, max(longest, period)
		}
		for step := range 10 * len(nodes) {
			nodes[step%len(nodes)] = nodes[step%len(nodes)].Merge(nodes[(step+1)%len(nodes)])
		}
		for _, node := range nodes {
			require.Equal(t, nodes[0], node, "seed %d", seed)
			require.Equal(t, longest, node.LeasePeriods.Max, "seed %d", seed)
		}
	}
}

const encodedVersion7 = `{"timestamp":3,"cluster_version":7,"lease_periods":{"current":1000000000,"max":3000000000,"confirmed":2000000000},` +
	`"visibility":{"mode":"recent","unscheduled_keys":["a"],"lead_covers_expiry":true},"users":[{"name":"app","role":"read-write","keys":["*"],` +
	`"write_keys":["b"],"password_sha256":["0100000000000000000000000000000000000000000000000000000000000000"]}],"request_ids":["c"]}`

func TestEncodingOfClusterVersion7(t *testing.T) {
	decoded, err := Decode([]byte(encodedVersion7))
	require.NoError(t, err)
	require.JSONEq(t, encodedVersion7, string(decoded.Encode()))
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte(encodedVersion7), "visibility.unscheduled_keys=['*']")
	f.Fuzz(func(t *testing.T, data []byte, assignment string) {
		decoded, err := Decode(data)
		if err != nil {
			return
		}
		if next, err := decoded.ApplyChange(Change{Assignments: []string{assignment}}, testDefaults, time.Now()); err == nil {
			_, err = Decode(next.Encode())
			require.NoError(t, err)
		}
	})
}

func TestEmptyLeaderSitesOverrideTheFile(t *testing.T) {
	change, fileSites := Change{Assignments: []string{`leader_sites=["b","a","b"]`}}, []string{"c"}
	_, err := new(Settings).ApplyChange(change, testDefaults, time.Now())
	require.ErrorContains(t, err, "run leasekv upgrade finish")
	initial := &Settings{ClusterVersion: topology.ClusterVersion9}
	require.Equal(t, fileSites, initial.GetLeaderSites(fileSites))
	changed := applyChange(t, initial, change)
	require.Equal(t, []string{"a", "b"}, changed.GetLeaderSites(fileSites))
	cleared, err := Decode(applyChange(t, changed, Change{Assignments: []string{"leader_sites=[]"}}).Encode())
	require.NoError(t, err)
	require.Empty(t, changed.Merge(cleared).GetLeaderSites(fileSites))
	require.Equal(t, []string{"a", "b"}, changed.Merge(&Settings{Timestamp: cleared.Timestamp}).GetLeaderSites(fileSites))
	for _, value := range []string{"a", `[""]`, "[1]"} {
		_, err = initial.ApplyChange(Change{Assignments: []string{"leader_sites=" + value}}, testDefaults, time.Now())
		require.ErrorContains(t, err, "an example is", value)
	}
}

func TestUrgentKeysNeedClusterVersion9(t *testing.T) {
	require.Equal(t, []string{}, new(Settings).BuildView(testDefaults).Values[urgentKeysKey])
	change := Change{Assignments: []string{`visibility.urgent_keys=["*:freeze"]`}}
	_, err := new(Settings).ApplyChange(change, testDefaults, time.Now())
	require.ErrorContains(t, err, "run leasekv upgrade finish")
	changed := applyChange(t, &Settings{ClusterVersion: topology.ClusterVersion9}, change)
	require.Equal(t, []string{"*:freeze"}, changed.BuildView(testDefaults).Values[urgentKeysKey])
}
