package membership

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/forcedrecovery"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/recovery"
)

// fakeNodes stores the encoded record. Its nodes adopt each version, and complete it, after some polls.
type fakeNodes struct {
	t            *testing.T
	encoded      []byte
	downNames    string
	blockedNames string // These nodes answer, and do not run as voters.
	failureRate  float64
	random       *rand.Rand
	isComplete   bool // Whether the nodes have completed the stored version.
	// heldClusters has, by node name, the configurations that nodes use until the record has a newer one.
	heldClusters map[string]*topology.Cluster
	afterWrite   func() error // If set, it runs once and supplies the reply.
	// completedCluster is the last version that the nodes had completed at a write, or nil if that is unknown.
	completedCluster *topology.Cluster
}

func buildNode(name string) topology.Node {
	return topology.Node{Name: name, PeerAddress: name + ":1", ClientAddress: name + ":2", AdminAddress: name + ":3"}
}

// encodeInitialRecord has the voter sites a, b and c and the site d, with two nodes each.
func encodeInitialRecord(t testing.TB) []byte {
	var sites []topology.Site
	var nodes []topology.Node
	for index := range 8 {
		site := string(rune('a' + index/2))
		if index%2 == 0 {
			sites = append(sites, topology.Site{Name: site, Region: site, IsVoter: site != "d"})
		}
		node := buildNode(fmt.Sprint(site, index%2))
		node.ID, node.Site = topology.NodeID(index+1), site
		nodes = append(nodes, node)
	}
	cluster, err := topology.NewCluster(8, 1, sites, nodes)
	require.NoError(t, err)
	encoded, err := (&Record{Cluster: cluster}).Encode()
	require.NoError(t, err)
	return encoded
}

func newFakeNodes(t *testing.T, seed uint64) *fakeNodes {
	return &fakeNodes{t: t, encoded: encodeInitialRecord(t), random: rand.New(rand.NewPCG(seed, 0))}
}

func (f *fakeNodes) getRecord() *Record {
	record, err := Decode(f.encoded)
	require.NoError(f.t, err)
	return record
}

func (f *fakeNodes) injectFailure() error {
	if f.random.Float64() < f.failureRate {
		return errors.New("injected failure")
	}
	return nil
}

func (f *fakeNodes) ReadRecord(context.Context) (*Record, error) {
	return f.getRecord(), f.injectFailure()
}

func (f *fakeNodes) WriteRecord(_ context.Context, next *Record) (err error) {
	current := f.getRecord()
	require.NoError(f.t, current.CheckSuccessor(next))
	if err := f.injectFailure(); err != nil {
		return err
	}
	isTurning := current.Change != nil && len(next.Requests) > len(current.Requests) &&
		(next.Change.Step == topology.StepSwitch || next.Change.Step == topology.StepDrop && current.Change.Step == topology.StepCopy)
	if f.heldClusters == nil && !isTurning && (next.Change == nil || next.Cluster.Version != current.Cluster.Version && next.Change.Step != stepReplace) {
		if !f.isComplete {
			f.t.Fatalf("revision %d follows before the nodes have completed version %d", next.Revision, current.Cluster.Version)
		}
	}
	f.checkPlacementOrder(current.Cluster, next)
	f.isComplete = false
	f.encoded, err = next.Encode()
	if afterWrite := f.afterWrite; afterWrite != nil {
		f.afterWrite = nil
		return afterWrite()
	}
	return errors.Join(err, f.injectFailure())
}

func (f *fakeNodes) getHeldCluster(name string, stored *topology.Cluster) *topology.Cluster {
	if held := f.heldClusters[name]; held != nil && !stored.IsNewerThan(held) {
		return held
	}
	return stored
}

func (f *fakeNodes) ReadCluster(_ context.Context, node *topology.Node) (*topology.Cluster, error) {
	return f.getHeldCluster(node.Name, f.getRecord().Cluster), f.injectFailure()
}

func (f *fakeNodes) CollectStatuses(_ context.Context, nodes []topology.Node) Statuses {
	statuses, cluster := make(Statuses), f.getRecord().Cluster
	for _, node := range nodes {
		if !strings.Contains(f.downNames, node.Name) {
			statuses[node.ID] = &status.Node{ConfigurationID: f.getHeldCluster(node.Name, cluster).GetID()}
		}
	}
	if f.isComplete = f.isComplete || f.random.IntN(3) == 0; !f.isComplete {
		delayed := []status.Node{{}, {ConfigurationID: cluster.GetID(), Protocol: status.Protocol{MovingRangeCount: 1}}}
		statuses[cluster.FindNode("c1").ID] = &delayed[f.random.IntN(len(delayed))]
	}
	return statuses
}

func (f *fakeNodes) ListCopies(_ context.Context, cluster *topology.Cluster) map[topology.NodeID][]forcedrecovery.Copy {
	copies := map[topology.NodeID][]forcedrecovery.Copy{}
	for rangeID := range topology.RangeID(cluster.CountAllRanges()) {
		voters := cluster.GetVoters(rangeID)
		for _, id := range voters {
			if !strings.Contains(f.downNames+f.blockedNames, cluster.GetNode(id).Name) {
				copies[id] = append(copies[id], forcedrecovery.Copy{Range: rangeID, Node: id, State: recovery.Running, VoterSets: [][]topology.NodeID{voters}})
			}
		}
	}
	return copies
}

// runRequest stops the coordinator, like a crash, after maxReportCount reports of progress.
func (f *fakeNodes) runRequest(request Request, maxReportCount int) error {
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel()
	coordinator := Coordinator{
		Nodes: f, PrepareNode: func(topology.Node, *topology.Cluster) error { return nil }, AdoptCluster: func(*topology.Cluster) error { return nil },
		ReportProgress: func(Progress) {
			if maxReportCount--; maxReportCount == 0 {
				cancel()
			}
		},
	}
	return coordinator.Run(ctx, request)
}

func newRemoval(name string) Request {
	return NewChange("remove "+name, func(cluster *topology.Cluster) (*topology.Cluster, error) { return cluster.RemoveNode(name) })
}

func newAddition(site string, node topology.Node) Request {
	return NewChange("add "+node.Name, func(cluster *topology.Cluster) (*topology.Cluster, error) {
		return cluster.AddNodes(site, []topology.Node{node})
	})
}

func newRenaming(name, newName string) Request {
	return NewReplacement("replace "+name, name, func(node *topology.Node) { *node = buildNode(newName) })
}

func TestChangeResumesAfterCrashesAndLostReplies(t *testing.T) {
	for seed := range uint64(30) {
		nodes := newFakeNodes(t, seed)
		nodes.failureRate = 0.3
		for record := nodes.getRecord(); record.Revision == 0 || record.Change != nil; record = nodes.getRecord() {
			if err := nodes.runRequest(newRemoval("a0"), 2); err != nil && !errors.Is(err, context.Canceled) && err.Error() != "injected failure" {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
		if cluster := nodes.getRecord().Cluster; cluster.Version != 5 || cluster.FindNode("a0") != nil {
			t.Fatalf("seed %d ends with %s, expected version 5 without a0", seed, cluster.Encode())
		}
	}
}

func TestResumersFinishAnInterruptedChange(t *testing.T) {
	for seed := range uint64(30) {
		nodes := newFakeNodes(t, seed)
		nodes.downNames = "a2"
		if err := nodes.runRequest(newAddition("a", buildNode("a2")), 50); !errors.Is(err, context.Canceled) {
			t.Fatalf("seed %d: the change did not wait for its new node: %v", seed, err)
		}
		// A resumer is sometimes replaced, as by a crash. The new node starts after a minute.
		nodes.failureRate = 0.2
		interruptedRevision, resumers := nodes.getRecord().Revision, [2]Resumer{{Nodes: nodes}, {Nodes: nodes}}
		for elapsed := time.Duration(0); nodes.getRecord().Change != nil; elapsed += time.Second {
			if elapsed == time.Minute {
				nodes.downNames = ""
			}
			resumer := &resumers[nodes.random.IntN(len(resumers))]
			if nodes.random.IntN(30) == 0 {
				*resumer = Resumer{Nodes: nodes}
			}
			_ = resumer.Advance(t.Context(), time.Time{}.Add(elapsed)) // The injected failures.
			if revision := nodes.getRecord().Revision; elapsed > time.Hour || elapsed < time.Minute+resumeDelay && revision != interruptedRevision {
				t.Fatalf("seed %d: the revision is %d after %v, and was %d at the interruption", seed, revision, elapsed, interruptedRevision)
			}
		}
		if cluster := nodes.getRecord().Cluster; cluster.FindNode("a2") == nil || cluster.CountCopies("a") != 8 {
			t.Fatalf("seed %d ends with %s, expected a2 and 8 copies at its site", seed, cluster.Encode())
		}
	}
}

func TestUnsafeRequestsAreRefused(t *testing.T) {
	duplicate := buildNode("a0")
	duplicate.Name = "a2"
	moveVoter := NewChange("move", func(cluster *topology.Cluster) (*topology.Cluster, error) { return cluster.MoveVoterRole("a", "d") })
	for _, test := range []struct {
		downNames, expected string
		request             Request
	}{
		{"a0 b0", "range 0 has no quorum", newRemoval("d0")},
		{"b0 d0", "after the change, range 0 has no quorum", moveVoter},
		{"a1", "a1 would receive ranges", newRemoval("a0")},
		{"", "both have the address", newAddition("a", duplicate)},
		{"", "a0 answers", newRenaming("a0", "a2")},
		{"a0 b0", "restart the voters under their IDs", newRenaming("a0", "a2")},
		{"", "no membership change", NewAbort()},
	} {
		nodes := newFakeNodes(t, 1)
		nodes.downNames = test.downNames
		if err := nodes.runRequest(test.request, 100); err == nil || !strings.Contains(err.Error(), test.expected) || nodes.getRecord().Revision != 0 {
			t.Errorf("error is %v at revision %d, expected %q at revision 0", err, nodes.getRecord().Revision, test.expected)
		}
	}
}

func TestReplacementNeedsAMajorityOfRunningVoters(t *testing.T) {
	nodes := newFakeNodes(t, 1)
	nodes.downNames, nodes.blockedNames = "a0", "b0"
	require.ErrorContains(t, nodes.runRequest(newRenaming("a0", "a2"), 100), "range 0 has no majority of running voters without a0")
	nodes.blockedNames = "b1" // It shares no range with a0.
	require.NoError(t, nodes.runRequest(newRenaming("a0", "a2"), 100))
}

// interruptRemoval returns nodes at which the removal of a0 has switched its votes to a1.
func interruptRemoval(t *testing.T) *fakeNodes {
	nodes := newFakeNodes(t, 1)
	for change := (*Change)(nil); change == nil || change.Step != topology.StepSwitch; change = nodes.getRecord().Change {
		nodes.afterWrite = func() error { return errors.New("lost reply") }
		require.ErrorIs(t, nodes.runRequest(newRemoval("a0"), 1), context.Canceled)
	}
	return nodes
}

func TestNodeThatFailsDuringAnAbortCanBeRemoved(t *testing.T) {
	nodes := interruptRemoval(t)
	nodes.afterWrite = func() error { nodes.downNames = "a0"; return nil }
	require.ErrorIs(t, nodes.runRequest(NewAbort(), 20), context.Canceled)
	for _, request := range []Request{newRemoval("d0"), newAddition("a", buildNode("a2"))} {
		require.ErrorContains(t, nodes.runRequest(request, 100), `"node abort" is in progress`)
	}
	require.NoError(t, nodes.runRequest(newRemoval("a0"), 100))
	record := nodes.getRecord()
	require.Nil(t, record.Cluster.FindNode("a0"))
	require.Contains(t, record.Requests[1].Failure, "superseded")
}

func TestAbortWhoseNodesAnswerIsNotSuperseded(t *testing.T) {
	nodes := interruptRemoval(t)
	nodes.afterWrite = func() error { return errors.New("lost reply") }
	require.ErrorIs(t, nodes.runRequest(NewAbort(), 1), context.Canceled)
	require.ErrorContains(t, nodes.runRequest(newRemoval("a0"), 100), `"node abort" is in progress`)
}

func TestAbortThatNeedsASilentNodeIsRefused(t *testing.T) {
	nodes := interruptRemoval(t)
	nodes.downNames = "a0"
	require.ErrorContains(t, nodes.runRequest(NewAbort(), 100), "a0 would get its ranges or votes back but does not answer")
	require.NoError(t, nodes.runRequest(NewResumption(), 100))
}

func TestRecordsOfEarlierReleasesAreSuccessorsOrNameTheCause(t *testing.T) {
	current, decodedByVersion7 := newFakeNodes(t, 1).getRecord(), newFakeNodes(t, 1).getRecord()
	current.Cluster.DestroyedNodeIDs, current.UnsupersededClusters = []topology.NodeID{9}, []ClusterSummary{summarizeKeyspace(current.Cluster, topology.GlobalKeyspace)}
	require.NoError(t, current.CheckSuccessor(decodedByVersion7.linkSuccessor(&Record{Cluster: decodedByVersion7.Cluster})))
	require.ErrorContains(t, current.CheckSuccessor(&Record{Revision: 1, Cluster: current.Cluster}), "older release")
}

func TestOnlyAReplacementInterruptsAChange(t *testing.T) {
	nodes := newFakeNodes(t, 1)
	nodes.downNames = "a2"
	if err := nodes.runRequest(newAddition("a", buildNode("a2")), 50); !errors.Is(err, context.Canceled) || nodes.getRecord().Change.Step != topology.StepCopy {
		t.Fatalf("the change did not wait for its new node: %v", err)
	}
	if err := nodes.runRequest(newRemoval("d0"), 50); err == nil || !strings.Contains(err.Error(), `"add a2" is in progress`) {
		t.Fatalf("a second change returned %v", err)
	}
	require.NoError(t, nodes.runRequest(newRenaming("a2", "a3"), 100))
	if cluster := nodes.getRecord().Cluster; cluster.FindNode("a2") != nil || cluster.FindNode("a3").ID != 10 || cluster.CountCopies("a") != 8 {
		t.Fatalf("the membership is %s", cluster.Encode())
	}
}

func TestStaleWriteIsNoSuccessor(t *testing.T) {
	current := newFakeNodes(t, 1).getRecord()
	drained, err := current.Cluster.DrainNode("a0")
	require.NoError(t, err)
	require.NoError(t, current.CheckSuccessor(current.linkSuccessor(&Record{Cluster: drained})))
	sameVersion := *drained
	sameVersion.Version = 1
	digest := current.computeDigest()
	for _, next := range []Record{
		{Revision: 2, PreviousDigest: digest, Cluster: drained}, {Revision: 1, PreviousDigest: digest, Cluster: &sameVersion},
		{Revision: 1, PreviousDigest: digest}, {Revision: 1, PreviousDigest: digest + 1, Cluster: drained},
	} {
		if current.CheckSuccessor(&next) == nil {
			t.Errorf("%+v is accepted as a successor", next)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(encodeInitialRecord(f))
	f.Fuzz(func(t *testing.T, data []byte) {
		if record, err := Decode(data); err == nil && record.Cluster.GetVoters(0) == nil {
			t.Fatal("a decoded record has no voters")
		}
	})
}

func TestAbortDoesNotWaitForTheCopy(t *testing.T) {
	nodes := newFakeNodes(t, 1)
	nodes.downNames = "a2"
	require.ErrorIs(t, nodes.runRequest(newAddition("a", buildNode("a2")), 50), context.Canceled)
	record := nodes.getRecord()
	require.Greater(t, record.Cluster.CountCopies("a"), 8)
	next, err := NewAbort().begin(*record, nodes.CollectStatuses(t.Context(), record.Cluster.Nodes))
	require.NoError(t, err)
	require.Equal(t, record.Change.Origin.HolderIntervals, next.Cluster.HolderIntervals)
}
