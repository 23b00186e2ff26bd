package workload

import (
	"encoding/xml"
	"math/rand/v2"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/testing/stalltest"
)

func TestRunUsesTLSAndPassword(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "credentials")
	const address = "127.0.0.1:1"
	if err := security.CreateDirectory(directory, []topology.Node{{Name: "node", ClientAddress: address, AdminAddress: address, PeerAddress: address}}); err != nil {
		t.Fatal(err)
	}
	credentials, err := security.LoadCredentials(directory, "node")
	if err != nil {
		t.Fatal(err)
	}
	cluster := startFakeClusterWithTLS(t, 1, 1, credentials.GetClientListenerConfig())
	cluster.setIntercept(func(_ string, arguments []string) string {
		switch {
		case arguments[0] != "AUTH":
			return ""
		case credentials.GetUsers().Authenticate(arguments[1], arguments[2]) == nil:
			return "-WRONGPASS\r\n"
		}
		return "+OK\r\n"
	})
	options := cluster.newOptions()
	// The preload fills the send buffers, and replies span several TLS records.
	options.ValueSizes, options.KeyCount, options.WriteRate = MixedValues, 3000, 100
	options.Access, err = security.LoadClientAccess(directory, security.ApplicationUserName)
	if err != nil {
		t.Fatal(err)
	}
	if report, err := Run(t.Context(), options); err != nil || report.Total.Checks.FailureCount > 0 {
		t.Fatalf("error = %v, expected a run without failures", err)
	}
	options.Access.Password = "wrong"
	if _, err := Run(t.Context(), options); err == nil || !strings.Contains(err.Error(), "WRONGPASS") {
		t.Fatalf("error = %v, expected WRONGPASS", err)
	}
}

func TestOverloadIsReportedApart(t *testing.T) {
	t.Parallel()
	for _, overload := range []Overload{{WriteFactor: 4, Duration: 200 * time.Millisecond}, {FreezeCount: 30}} {
		options := startFakeCluster(t, 2, 1).newOptions()
		options.Overload, options.Overload.Start = overload, options.BucketWidth
		report, err := Run(t.Context(), options)
		if err != nil {
			t.Fatal(err)
		}
		count := report.Overload.Accepted.Count
		if isExpected := count == uint64(overload.FreezeCount) || overload.FreezeCount == 0 && count > 800 && count < 1000; !isExpected || report.Total.Writes.Count > 700 {
			t.Fatalf("expected 900 excess writes or 30 freezes, besides 600 writes:\n%s", report.FormatSummary())
		}
	}
}

// newStalledStatistics has one bucket for each element of slowestWrites, in seconds.
func newStalledStatistics(slowestWrites ...time.Duration) (statistics siteStatistics) {
	for index, seconds := range slowestWrites {
		statistics.getBucket(index).SlowestWrite = seconds * time.Second
		statistics.getBucket(index).Checks.addLatency(time.Millisecond, true, coarsePrecision)
	}
	return statistics
}

func TestOverloadRecovery(t *testing.T) {
	profile := &Profile{Duration: 6 * time.Second, BucketWidth: time.Second, Overload: Overload{Start: time.Second, Duration: time.Second, WriteFactor: 2}}
	for expected, statistics := range map[Milliseconds]siteStatistics{
		0: newStalledStatistics(1, 4, 1, 2, 1, 1), 2000: newStalledStatistics(1, 4, 1, 3, 1, 1), failureLatency: newStalledStatistics(1, 4, 1, 1, 1, 3),
	} {
		if recovery := newOverloadReport(profile, &statistics).Recovery; recovery != expected {
			t.Errorf("recovery = %v, expected %v", recovery, expected)
		}
	}
}

func TestFaultIsReportedApart(t *testing.T) {
	report := newReport(&Result{
		Profile: Profile{Duration: 3 * time.Second, BucketWidth: time.Second},
		Sites:   []siteResult{{Name: "lima", Statistics: newStalledStatistics(9, 4, 9)}, {Name: "oslo", Statistics: newStalledStatistics(9, 2, 9)}},
	}, 1)
	if report.AddFault(Fault{End: time.Second, Sites: []string{"rome"}}) == nil {
		t.Error("an unknown site was accepted")
	}
	if err := report.AddFault(Fault{Label: "<cut>", Start: time.Second, End: 2 * time.Second, Sites: []string{"lima"}}); err != nil {
		t.Fatal(err)
	}
	if fault := report.Faults[0]; fault.Affected.SlowestWrite != 4000 || fault.Others.SlowestWrite != 2000 || fault.Others.WorstSite != "oslo" {
		t.Errorf("fault = %+v, expected 4 s at lima and 2 s at oslo", fault)
	}
	svg := report.FormatSVG()
	if err := xml.Unmarshal([]byte(svg), new(struct{})); err != nil || strings.Contains(svg, "%!") || strings.Contains(svg, "NaN") {
		t.Errorf("error = %v, expected a well-formed plot:\n%s", err, svg)
	}
}

func TestShareTakesOverSilentProcess(t *testing.T) {
	t.Parallel()
	stalltest.Run(t, func(t testing.TB) {
		cluster := startFakeCluster(t, 1, 2)
		options := cluster.newOptions()
		options.Duration = 2 * unresponsiveTimeout
		if err := Load(t.Context(), options); err != nil {
			t.Fatal(err)
		}
		silentProcess, err := net.ListenPacket("udp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer silentProcess.Close()
		nodes := options.Sites[0].Nodes
		nodes[0].HeartbeatAddress, nodes[1].HeartbeatAddress = silentProcess.LocalAddr().String(), "127.0.0.1:0"
		options.Share = &Share{NodeName: nodes[1].Name}
		report, err := Merge(measureSharesSoon(t, []Options{options}), 0)
		if err != nil {
			t.Fatal(err)
		}
		if count := report.Total.Checks.Count; report.Err() != nil || count < 900 || count > 1100 || report.TakenOverCount == 0 {
			t.Fatalf("expected the 1,000 checks of both shares:\n%s", report.FormatSummary())
		}
	})
}

func TestStandbyRequestsEndAtHeartbeat(t *testing.T) {
	g := &generator{}
	g.origin = time.Now()
	g.takeover.lastHeartbeatTime.Store(int64(time.Hour))
	if standby := g.resolveStandby([]request{{scheduledTime: time.Minute}, {scheduledTime: 2 * time.Hour}}); len(standby) != 1 {
		t.Fatalf("standby = %v, expected only the request after the heartbeat", standby)
	}
}

// TestLatePacerTakesOverNothing draws requests an hour after the last heartbeat, which followed their scheduled times.
func TestLatePacerTakesOverNothing(t *testing.T) {
	g := &generator{ownedSlots: map[topology.Slot]bool{}}
	g.origin, g.options = time.Now().Add(-time.Hour), &Options{Share: new(Share)}
	g.takeover.slots = map[topology.Slot]bool{hotCard.getSlot(): true}
	g.takeover.lastHeartbeatTime.Store(int64(time.Second))
	g.takeover.missedHeartbeatCount.Store(int64(time.Hour / monitorInterval))
	p := &pacer{generator: g, random: rand.New(rand.NewPCG(1, 2))}
	p.arrivals = arrivals{rate: 100, end: time.Second, draw: func(*rand.Rand, int) request { return request{} }}
	if p.drawNext(); p.next.scheduledTime != never || len(p.standby) > 0 {
		t.Fatalf("next = %+v with %d standby requests, expected no request", p.next, len(p.standby))
	}
}

func TestUsageToleratesDecreasingCounter(t *testing.T) {
	var first, last status.Node
	first.LocalReadCount, last.LocalReadCount, last.WaitedReadCount = 10, 9, 5
	if usage := subtractStatus(&last, &first, 1); usage.ImmediateReadCount != 0 || usage.ReadCount != 5 {
		t.Fatalf("usage = %+v, expected 0 immediate reads of 5", usage)
	}
}
