package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasekv/internal/security"
	"leasekv/internal/settings"
	"leasekv/internal/topology"
	"leasekv/internal/transport"
)

func (n *testNode) getConfirmation() Confirmation { return EngineSet{n.engine}.GetConfirmation() }

func buildUserSettings(timestamp uint64, userCount int) *settings.Settings {
	result := &settings.Settings{Timestamp: timestamp}
	for index := range userCount {
		result.Users = append(result.Users, security.UserEntry{
			Name: fmt.Sprint("user", index), Role: security.RoleReadOnly, KeyPatterns: []string{"*"}, PasswordHashes: []security.PasswordHash{{1}},
		})
	}
	return result
}

func TestSettingsSpreadWithoutSnapshotChannelAndInterruptNoService(t *testing.T) {
	c := newTestCluster(t)
	c.setLinks(linkDropping, transport.SnapshotChannel, c.nodes, c.nodes)
	for index, userCount := range []int{4, 400} {
		expected := buildUserSettings(uint64(index+10), userCount)
		c.nodes[testVoterCount*(1-index)].engine.SetSettings(expected)
		for range 200 {
			c.runStep()
			for _, n := range c.nodes {
				require.Equal(t, Confirmed, n.getConfirmation())
			}
		}
		for _, n := range c.nodes {
			require.Equal(t, expected.Users, n.engine.settings.Users)
		}
	}
}

func TestAbsentNodeIsConfirmedOnlyWithCurrentSettings(t *testing.T) {
	for _, absentIndex := range []int{1, testVoterCount} {
		for _, isRestarted := range []bool{false, true} {
			c := newTestCluster(t)
			absent, expected := c.nodes[absentIndex], buildUserSettings(10, 200)
			absent.isStopped = true
			c.nodes[0].engine.SetSettings(expected)
			c.runFor(settings.GetSpreadTimeout(absent.engine.timing.Period))
			if absent.isStopped = false; isRestarted {
				require.NoError(t, absent.startEngine())
			}
			c.runUntil("the end of the wait", func() bool { return absent.getConfirmation() != ConfirmationPending })
			require.Equal(t, Confirmed, absent.getConfirmation())
			require.Equal(t, expected.Users, absent.engine.settings.Users)
		}
	}
}

func TestNeighborsRelayButDoNotRenewConfirmation(t *testing.T) {
	c := bootstrapTestCluster(t, testVoterCount, 2, stepDuration)
	voters, neighbors := c.nodes[:testVoterCount], c.nodes[testVoterCount:]
	nodes := slices.Clone(c.configuration.Nodes)
	nodes[testVoterCount+1].Site = nodes[testVoterCount].Site
	var err error
	c.configuration, err = topology.NewCluster(2, 1, c.configuration.Sites[:testVoterCount+1], nodes)
	require.NoError(t, err)
	for _, n := range c.nodes {
		require.NoError(t, n.startEngine())
		n.engine.Bootstrap(func() {})
	}
	c.runFor(5 * time.Second)
	for _, isolated := range [][]*testNode{neighbors[:1], neighbors[1:], neighbors} {
		c.setLinks(linkOpen, transport.LeaseChannel, voters, neighbors)
		c.setLinks(linkDropping, transport.LeaseChannel, voters, isolated)
		c.runFor(4 * time.Second)
		for _, n := range neighbors {
			require.Equal(t, map[int]Confirmation{1: Confirmed, 2: Unconfirmed}[len(isolated)], n.getConfirmation())
		}
	}
}
