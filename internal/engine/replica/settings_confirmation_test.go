package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/settingssync"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/storage/memory"
)

func (n *testNode) getConfirmation() settingssync.Confirmation {
	return EngineSet{n.engine}.GetConfirmation()
}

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
	for index, userCount := range []int{4, 400, 3000} {
		expected := buildUserSettings(uint64(index+10), userCount)
		c.nodes[testVoterCount*(1-index%2)].engine.SetSettings(expected)
		for range 200 {
			c.runStep()
			for _, n := range c.nodes {
				require.Equal(t, settingssync.Confirmed, n.getConfirmation())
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
			c.runFor(settings.SpreadTimeout)
			if absent.isStopped = false; isRestarted {
				require.NoError(t, absent.startEngine())
			}
			c.runUntil("the end of the wait", func() bool { return absent.getConfirmation() != settingssync.ConfirmationPending })
			require.Equal(t, settingssync.Confirmed, absent.getConfirmation())
			require.Equal(t, expected.Users, absent.engine.settings.Users)
		}
	}
}

// newClusterWithSameSitePeers has peerCount nodes in its last site, and as many ranges.
func newClusterWithSameSitePeers(t *testing.T, voterSiteCount, siteCount, peerCount int) *testCluster {
	c := bootstrapTestCluster(t, voterSiteCount, siteCount-voterSiteCount+peerCount-1, stepDuration)
	nodes := slices.Clone(c.configuration.Nodes)
	for index := siteCount; index < len(nodes); index++ {
		nodes[index].Site = nodes[siteCount-1].Site
	}
	var err error
	c.configuration, err = topology.NewCluster(peerCount, 1, c.configuration.Sites[:siteCount], nodes)
	require.NoError(t, err)
	for _, n := range c.nodes {
		require.NoError(t, n.startEngine())
		n.engine.Bootstrap(func() {})
	}
	c.runFor(5 * time.Second)
	return c
}

// splitNodes returns two halves of the nodes. The first starts with a voter of the membership record.
func (c *testCluster) splitNodes() (recordHalf, otherHalf []*testNode) {
	recordIndex := c.nodes[0].engine.getRecordVoters()[0] - 1
	nodes := slices.Concat(c.nodes[recordIndex:], c.nodes[:recordIndex])
	return nodes[:len(nodes)/2], nodes[len(nodes)/2:]
}

func TestPartitionedMajorityOfOneRangeIsNotConfirmed(t *testing.T) {
	c := newClusterWithSameSitePeers(t, 1, 1, 4)
	recordHalf, otherHalf := c.splitNodes()
	for channel := range transport.ChannelCount {
		c.setLinks(linkDropping, channel, recordHalf, otherHalf)
		c.setLinks(linkDropping, channel, otherHalf, recordHalf)
	}
	recordHalf[0].engine.SetSettings(buildUserSettings(10, 1))
	c.runFor(settings.SpreadTimeout)
	for index := range recordHalf {
		require.Empty(t, otherHalf[index].engine.settings.Users)
		require.Equal(t, settingssync.Unconfirmed, otherHalf[index].getConfirmation())
		require.Equal(t, settingssync.Confirmed, recordHalf[index].getConfirmation())
	}
}

func TestLossOfOneNodeEndsNoConfirmation(t *testing.T) {
	for _, nodeCount := range []int{2, 4} {
		for stoppedIndex := range nodeCount {
			c := newClusterWithSameSitePeers(t, 1, 1, nodeCount)
			c.nodes[stoppedIndex].isStopped = true
			for range 10 * time.Second / stepDuration {
				c.runStep()
				for _, n := range c.nodes {
					require.True(t, n.isStopped || n.getConfirmation() == settingssync.Confirmed, "node %d of %d, stoppedIndex %d", n.id, nodeCount, stoppedIndex)
				}
			}
		}
	}
}

func TestSameSitePeersRelayButDoNotRenewConfirmation(t *testing.T) {
	c := newClusterWithSameSitePeers(t, testVoterCount, testVoterCount+1, 2)
	voters, sameSitePeers := c.nodes[:testVoterCount], c.nodes[testVoterCount:]
	for _, isolated := range [][]*testNode{sameSitePeers[:1], sameSitePeers[1:], sameSitePeers} {
		c.setLinks(linkOpen, transport.LeaseChannel, voters, sameSitePeers)
		c.setLinks(linkDropping, transport.LeaseChannel, voters, isolated)
		c.runFor(4 * time.Second)
		for _, n := range sameSitePeers {
			require.Equal(t, map[int]settingssync.Confirmation{1: settingssync.Confirmed, 2: settingssync.Unconfirmed}[len(isolated)], n.getConfirmation())
		}
	}
}

func TestNodeThatReachesOneVoterStaysConfirmed(t *testing.T) {
	c := newTestCluster(t)
	holder := c.nodes[testVoterCount]
	c.setLinks(linkDropping, transport.LeaseChannel, c.nodes[1:testVoterCount], listNodes(holder))
	for range 200 {
		c.runStep()
		require.Equal(t, settingssync.Confirmed, holder.getConfirmation())
	}
	c.setLinks(linkDropping, transport.LeaseChannel, c.nodes[1:testVoterCount], c.nodes[:1])
	c.runFor(settings.ConfirmationLifetime)
	require.Equal(t, settingssync.Unconfirmed, holder.getConfirmation())
}

// restartWithSettings takes nil for a node that has lost its settings.
func (n *testNode) restartWithSettings(stored *settings.Settings, isLogIntact bool) {
	n.log.Reopen(isLogIntact)
	n.cluster.requireNoError(n.startEngine())
	if n.engine.options.Settings = stored; stored != nil {
		n.engine.applySettings(stored)
	}
}

func (c *testCluster) partitionAt(index int) {
	clear(c.links)
	for channel := range transport.ChannelCount {
		c.setLinks(linkDropping, channel, c.nodes[:index], c.nodes[index:])
		c.setLinks(linkDropping, channel, c.nodes[index:], c.nodes[:index])
	}
}

func TestEmptiedVoterConfirmsNoOutdatedSettings(t *testing.T) {
	outdated, current := buildUserSettings(5, 2), buildUserSettings(10, 1)
	for name, restart := range map[string]func(*testNode){
		"empty disk": func(n *testNode) {
			n.store, n.log = memory.NewStore(), memory.NewLog()
			n.restartWithSettings(nil, false)
		},
		"restored disk": func(n *testNode) { n.restartWithSettings(outdated, false) },
		"lost settings": func(n *testNode) { n.restartWithSettings(nil, true) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			stale, emptied := c.nodes[0], c.nodes[1]
			emptied.engine.SetSettings(outdated)
			c.runFor(time.Second)
			c.partitionAt(1)
			emptied.engine.SetSettings(current)
			c.runFor(settings.SpreadTimeout)
			require.Equal(t, settingssync.Unconfirmed, stale.getConfirmation())

			c.partitionAt(2)
			restart(emptied)
			for range 10 * time.Second / stepDuration {
				c.runStep()
				require.NotContains(t, []settingssync.Confirmation{stale.getConfirmation(), emptied.getConfirmation()}, settingssync.Confirmed)
			}
			require.Equal(t, outdated, emptied.engine.settings)
			require.Equal(t, settingssync.Unconfirmed, max(stale.getConfirmation(), emptied.getConfirmation()), "commands must not wait any longer")

			clear(c.links)
			c.runFor(2 * time.Second)
			for _, n := range c.nodes {
				require.Equal(t, settingssync.Confirmed, n.getConfirmation())
				require.Equal(t, current, n.engine.settings)
			}
		})
	}
}

func TestRestartedVotersConfirmEachOther(t *testing.T) {
	for _, stored := range []*settings.Settings{nil, buildUserSettings(5, 2)} {
		for restartedCount, isLogIntact := range map[int]bool{testVoterCount - 1: true, testVoterCount: false} {
			c := newTestCluster(t)
			c.nodes[testVoterCount-1].isStopped = true
			restarted := c.nodes[:restartedCount]
			for _, n := range restarted {
				n.restartWithSettings(stored, isLogIntact)
			}
			c.runUntil("the end of rule R6", func() bool {
				return !slices.ContainsFunc(restarted, func(n *testNode) bool { return !n.getReplica().isVoting() })
			})
			c.runFor(200 * time.Millisecond)
			require.Equal(t, settingssync.Confirmed, restarted[0].getConfirmation())
		}
	}
}

func TestMajorityOfOneRangeSufficesWithoutUsers(t *testing.T) {
	c := newClusterWithSameSitePeers(t, 1, 1, 4)
	recordHalf, otherHalf := c.splitNodes()
	for index := range recordHalf {
		recordHalf[index].isStopped, otherHalf[index].engine.options.HasNoUsers = true, true
	}
	c.runFor(10 * time.Second)
	for _, n := range otherHalf {
		require.Equal(t, settingssync.Confirmed, n.getConfirmation())
	}
}
