package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin/adminhttp"
	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/wan"
)

type fakeNode struct {
	server *httptest.Server
	mutex  sync.Mutex
	state  status.Node
	digest string
}

func (n *fakeNode) GetStatus() status.Node {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.state
}

func (n *fakeNode) GetConfigDigest() string    { return n.digest }
func (n *fakeNode) SetFaults(wan.Faults) error { return ErrNoEmulation }

func (n *fakeNode) Bootstrap(request BootstrapRequest) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if request.ProcessID != n.state.ProcessID {
		return errors.New("wrong process")
	}
	n.state.ClusterID, n.state.ClusterVersion = fmt.Sprint(request.ClusterID), int(request.ClusterVersion)
	return nil
}

// newFakeCluster returns three voters and one non-voter. The caller starts their servers.
func newFakeCluster(t *testing.T) (*config.Config, []*fakeNode) {
	t.Helper()
	file, nodes := config.NewFile(), make([]*fakeNode, 4)
	for index := range nodes {
		site := fmt.Sprintf("site%d", index)
		file.AddSite(topology.Site{Name: site, IsVoter: index < 3}, []string{"127.0.0.1"}, config.NewPorts(7000))
		nodes[index] = &fakeNode{state: status.Node{Name: site + "-0", Site: site, ProcessID: "process-" + site, MaxWireVersion: int(topology.LatestClusterVersion)}}
		nodes[index].server = httptest.NewUnstartedServer(newFakeHandler(nodes[index]))
		t.Cleanup(nodes[index].server.Close)
		file.Nodes[index].AdminAddress = nodes[index].server.Listener.Addr().String()
	}
	configuration, err := file.Build()
	require.NoError(t, err)
	for _, node := range nodes {
		node.digest = configuration.GetDigest()
	}
	return configuration, nodes
}

func newFakeHandler(n Node) http.Handler {
	return NewHandler(n, NewJSONRoute("GET "+BootstrapCheckPath, func(context.Context, struct{}) (struct{}, error) { return struct{}{}, nil }))
}

func startServers(nodes []*fakeNode) {
	for _, node := range nodes {
		node.server.Start()
	}
}

func TestBootstrapGivesEveryVoterOneIDOnce(t *testing.T) {
	configuration, nodes := newFakeCluster(t)
	startServers(nodes)
	clusterID, err := BootstrapCluster(t.Context(), configuration)
	require.NoError(t, err)
	if _, err := BootstrapCluster(t.Context(), configuration); !errors.Is(err, ErrAlreadyBootstrapped) {
		t.Errorf("a second bootstrap returned %v", err)
	}
	for _, node := range nodes[:3] {
		if state := node.GetStatus(); state.ClusterID != fmt.Sprint(clusterID) {
			t.Errorf("%s has cluster ID %q, expected %d", state.Name, state.ClusterID, clusterID)
		}
	}
}

// The third voter never answers in these cases, so a refusal must not wait for it.
func TestBootstrapRefusesWithoutChangingAnyVoter(t *testing.T) {
	for expected, modify := range map[string]func(*fakeNode){
		"already bootstrapped":  func(node *fakeNode) { node.state.ClusterID = "1" },
		"another configuration": func(node *fakeNode) { node.digest = "other" },
		`is node "other"`:       func(node *fakeNode) { node.state.Name = "other" },
	} {
		configuration, nodes := newFakeCluster(t)
		modify(nodes[1])
		startServers(nodes[:2])
		if _, err := BootstrapCluster(t.Context(), configuration); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
		if id := nodes[0].GetStatus().ClusterID; id != "" {
			t.Errorf("%s: an empty voter got cluster ID %s", expected, id)
		}
	}
}

func TestBootstrapRequiresEveryVoter(t *testing.T) {
	configuration, nodes := newFakeCluster(t)
	startServers(nodes[:2])
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := BootstrapCluster(ctx, configuration); !errors.Is(err, context.DeadlineExceeded) || nodes[0].GetStatus().ClusterID != "" {
		t.Errorf("error is %v and the first voter has cluster ID %q", err, nodes[0].GetStatus().ClusterID)
	}
}

func TestBootstrapRequiresEveryNonVoterToBeEmpty(t *testing.T) {
	configuration, nodes := newFakeCluster(t)
	nodes[3].state.ClusterID = "1"
	startServers(nodes)
	for _, notInstalled := range [][]string{nil, {"site3-0"}} {
		_, err := BootstrapCluster(t.Context(), configuration, notInstalled...)
		require.ErrorIs(t, err, ErrAlreadyBootstrapped)
		require.ErrorContains(t, err, "leasekv recover")
	}
	nodes[3].server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	_, err := BootstrapCluster(ctx, configuration)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	for name, expected := range map[string]string{"site0": "includes voter site0-0", "other": "neither a node nor a site"} {
		_, err := BootstrapCluster(t.Context(), configuration, "site3", name)
		require.ErrorContains(t, err, expected)
	}
	require.Empty(t, nodes[0].GetStatus().ClusterID)
	_, err = BootstrapCluster(t.Context(), configuration, "site3")
	require.NoError(t, err)
}

func TestRequestForAnotherTargetIsRefused(t *testing.T) {
	const clusterID = 7
	for _, test := range []struct {
		requested, actual Target
		expectedCode      int
	}{
		{Target{1, "a-0"}, Target{1, "a-0"}, http.StatusOK},
		{Target{0, ""}, Target{clusterID, "a-0"}, http.StatusOK},
		{Target{clusterID, "a-0"}, Target{0, "a-0"}, http.StatusOK},
		{Target{2, "a-0"}, Target{1, "a-0"}, http.StatusMisdirectedRequest},
		{Target{0, "a-0"}, Target{1, "a-0"}, http.StatusMisdirectedRequest},
		{Target{1, "a-0"}, Target{0, "a-0"}, http.StatusMisdirectedRequest},
		{Target{0, "b-0"}, Target{0, "a-0"}, http.StatusMisdirectedRequest},
	} {
		recorder, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/status", nil)
		adminhttp.Target(test.requested).SetHeaders(request.Header)
		test.actual.WrapHandler(NewHandler(&fakeNode{}), func() uint64 { return clusterID }).ServeHTTP(recorder, request)
		require.Equal(t, test.expectedCode, recorder.Code, "%+v", test)
	}
}

func TestHandlerResponses(t *testing.T) {
	ready := status.Node{ClusterID: "1"}
	ready.IsReady, ready.RecoveryCount, ready.GrantDurationMs = true, 3, 500
	ready.Peers = []status.Peer{{Name: "a-0", Site: "a", BlockingMs: 250}}
	draining := ready
	draining.IsDraining = true
	for _, test := range []struct {
		state              status.Node
		method, path, body string
		expectedCode       int
		expectedText       string
	}{
		{status.Node{}, "GET", "/healthz", "", http.StatusOK, "ok"},
		{status.Node{}, "GET", "/readyz", "", http.StatusServiceUnavailable, "not bootstrapped"},
		{draining, "GET", "/readyz", "", http.StatusServiceUnavailable, "draining"},
		{ready, "GET", "/readyz", "", http.StatusOK, "ok"},
		{ready, "GET", "/metrics", "", http.StatusOK, "leasekv_recoveries_total counter\nleasekv_recoveries_total 3\n"},
		{ready, "GET", "/metrics", "", http.StatusOK, "leasekv_grant_duration_seconds 0.5\n"},
		{ready, "GET", "/metrics", "", http.StatusOK, `leasekv_peer_blocking_seconds{peer="a-0",peer_site="a"} 0.25`},
		{ready, "GET", "/debug/pprof/goroutine?debug=1", "", http.StatusOK, "goroutine profile"},
		{ready, "PUT", "/faults", "{}", http.StatusNotFound, "--emulate-wan"},
		{ready, "POST", "/bootstrap", `{"id": 1}`, http.StatusBadRequest, `unknown field "id"`},
		{ready, "POST", "/bootstrap", `{}`, http.StatusConflict, "cluster_id is 0"},
	} {
		recorder := httptest.NewRecorder()
		NewHandler(&fakeNode{state: test.state}).ServeHTTP(recorder, httptest.NewRequest(test.method, test.path, strings.NewReader(test.body)))
		if recorder.Code != test.expectedCode || !strings.Contains(recorder.Body.String(), test.expectedText) {
			t.Errorf("%s %s returned %d %q, expected %d with %q", test.method, test.path, recorder.Code, recorder.Body, test.expectedCode, test.expectedText)
		}
	}
}

func TestReportNamesTheSiteThatDelaysWrites(t *testing.T) {
	configuration, nodes := newFakeCluster(t)
	for index, node := range nodes {
		node.state.ClusterID, node.state.IsReady = "1", index != 2
	}
	nodes[0].state.Peers = []status.Peer{
		{Name: "site1-0", Site: "site1", RoundTripMs: 300, BlockingMs: 290},
		{Name: "site2-0", Site: "site2", RoundTripMs: 20, BlockingMs: 400},
	}
	nodes[2].state.Peers = []status.Peer{{Name: "site0-0", Site: "site0", BlockingMs: 900}}
	startServers(nodes)
	report := CollectReport(t.Context(), configuration.Cluster, NewToolConnector(configuration), time.Minute)
	expected := WriteDelay{Site: "site2", Node: "site2-0", Voter: "site0-0", BlockingMs: 400}
	if report.ReadyNodeCount != 3 || report.ReachableNodeCount != 4 || len(report.WriteDelays) != 1 || report.WriteDelays[0] != expected {
		t.Errorf("report is %+v", report)
	}
}

func TestSiteReportCountsMovingRangesOnlyAfterBootstrap(t *testing.T) {
	for clusterID, expected := range map[string]int{"": 0, "32da7a725ed30859": 64} {
		var site SiteReport
		site.addStatus(&status.Node{ClusterID: clusterID, Protocol: status.Protocol{MovingRangeCount: 64}})
		if site.MovingRangeCount != expected {
			t.Errorf("with cluster ID %q, MovingRangeCount is %d, expected %d", clusterID, site.MovingRangeCount, expected)
		}
	}
}

func TestBootstrapSetsClusterVersionOnlyIfEveryNodeSupportsIt(t *testing.T) {
	for nonVoterVersion, expected := range map[int]int{7: 0, 8: 8, 9: 9, 10: 9} {
		configuration, nodes := newFakeCluster(t)
		for index, version := range []int{9, 9, 9, nonVoterVersion} {
			nodes[index].state.MaxWireVersion = version
		}
		startServers(nodes)
		_, err := BootstrapCluster(t.Context(), configuration)
		if expected == 0 {
			require.ErrorContains(t, err, "with wire version 7, expected at least 8")
		} else {
			require.NoError(t, err)
		}
		require.Equal(t, expected, nodes[0].GetStatus().ClusterVersion)
	}
}
