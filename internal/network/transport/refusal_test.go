package transport

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRemovalNeedsNewerConfigurationOfAuthenticatedMember(t *testing.T) {
	t.Parallel()
	const senderVersion = 5
	trusted, foreign := newTestCredentials(t), newTestCredentials(t)
	for name, test := range map[string]struct {
		receiverVersion, receiverClusterID uint64
		credentials                        [2]*TLSOptions
		hasAdoptedRemoval, isRemoved       bool
	}{
		"newer configuration":          {receiverVersion: 6, receiverClusterID: testClusterID, isRemoved: true},
		"newer configuration with TLS": {receiverVersion: 6, receiverClusterID: testClusterID, credentials: trusted, isRemoved: true},
		"same configuration":           {receiverVersion: 6, receiverClusterID: testClusterID, hasAdoptedRemoval: true, isRemoved: true},
		"older configuration":          {receiverVersion: 4, receiverClusterID: testClusterID},
		"edited file of the same rank": {receiverVersion: senderVersion, receiverClusterID: testClusterID},
		"another cluster":              {receiverVersion: 6, receiverClusterID: testClusterID + 1},
		"peer that has not joined":     {receiverVersion: 6},
		"another authority":            {receiverVersion: 6, receiverClusterID: testClusterID, credentials: [2]*TLSOptions{trusted[0], foreign[1]}},
		"another node's certificate":   {receiverVersion: 6, receiverClusterID: testClusterID, credentials: [2]*TLSOptions{trusted[0], trusted[0]}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var reported atomic.Pointer[Removal]
			sender := newTestNode(t, Options{
				NodeID: 1, TLS: test.credentials[0], ReportRemoval: func(removal Removal) { reported.Store(&removal) },
				SharedSettings: map[string]string{"lease_period": "2s"}, // A second mismatch must not hide the removal.
			}, testClusterID)
			receiver := newTestNode(t, Options{NodeID: 2, TLS: test.credentials[1], SharedSettings: map[string]string{"lease_period": "1s"}}, test.receiverClusterID)
			cluster := newTestCluster(sender.GetAddress(), receiver.GetAddress())
			cluster.Version = senderVersion
			sender.SetCluster(cluster)
			cluster.Version, cluster.Nodes = test.receiverVersion, cluster.Nodes[1:]
			receiver.SetCluster(cluster)
			if test.hasAdoptedRemoval {
				sender.SetCluster(cluster)
			}
			receiver.Start(receiver.recordMessage)
			sender.Send(2, LeaseChannel, nil)
			sender.waitForFailedHandshakes(t)
			if test.isRemoved {
				require.Equal(t, &Removal{PeerName: "b-0", Rank: test.receiverVersion}, reported.Load())
			} else {
				require.Nil(t, reported.Load())
			}
		})
	}
}

func TestDiallerLogsReasonOfAcceptor(t *testing.T) {
	t.Parallel()
	sender, receiver := testMode{}.newPair(t, nil)
	cluster := newTestCluster(sender.GetAddress(), receiver.GetAddress())
	cluster.Nodes = cluster.Nodes[1:]
	receiver.SetCluster(cluster)
	receiver.Start(receiver.recordMessage)
	sender.Send(2, LeaseChannel, nil)
	waitUntil(t, "the dialler logs the reason", func() bool { return sender.countLogLines("b-0 answers: node 1 is not in") == 1 })
}
