//go:build long

package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/client"
	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

const testCard = "7"

// startSites returns a cluster with the eight sites of "leasekv dev", and a client at each.
func startSites(t testing.TB) (cluster *devcluster.Cluster, sites []site) {
	executable := filepath.Join(t.TempDir(), "leasekv")
	output, err := exec.Command("go", "build", "-o", executable, "github.com/leasekv/leasekv/cmd/leasekv").CombinedOutput()
	require.NoError(t, err, "%s", output)
	cluster, err = devcluster.Start(context.Background(), devcluster.Options{
		Executable: executable, Directory: filepath.Join(t.TempDir(), "cluster"), Topology: "world8", NodesPerSite: 1, RangeCount: 8,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Remove()) })
	for _, node := range cluster.Nodes {
		connected, err := client.Connect(t.Context(), client.Options{ConfigPath: cluster.GetConfigPath(), Site: node.Site})
		require.NoError(t, err)
		t.Cleanup(connected.Close)
		sites = append(sites, site{connected})
	}
	return cluster, sites
}

// recordedPurchase lasts from the first attempt of a purchase to its first answer.
type recordedPurchase struct {
	purchase
	authorization
	startedAt, answeredAt time.Time
}

// sendPurchases calls authorize at a fixed rate, whatever its latency. The purchases are spread over dayCount days of this month.
func sendPurchases(count, rate, dayCount int, authorize func(index int, p purchase) authorization) []recordedPurchase {
	records, random, start := make([]recordedPurchase, count), rand.New(rand.NewPCG(1, 2)), time.Now()
	year, month, _ := start.UTC().Date()
	var group sync.WaitGroup
	for index := range records {
		record, date := &records[index], time.Date(year, month, 1+index*dayCount/count, 0, 0, 0, 0, time.UTC)
		record.purchase = purchase{id: fmt.Sprint(index), card: testCard, token: "phone", amount: 1 + random.Uint32N(99), time: date}
		record.startedAt = start.Add(time.Duration(index) * time.Second / time.Duration(rate))
		time.Sleep(time.Until(record.startedAt))
		group.Go(func() { record.authorization, record.answeredAt = authorize(index, record.purchase), time.Now() })
	}
	group.Wait()
	return records
}

// checkPurchases requires that the approved purchases form one sequence that respects real time and the limits, that the
// stored totals are their sums, and that each decline has its reason in a state of that sequence.
func checkPurchases(t testing.TB, reader site, records []recordedPurchase, dailyLimit, monthlyLimit int64) (countsByDecision map[string]int) {
	slices.SortFunc(records, func(a, b recordedPurchase) int { // An approval precedes the declines that have seen its total.
		return cmp.Or(cmp.Compare(a.monthlyTotal, b.monthlyTotal), cmp.Compare(a.decision, b.decision))
	})
	totals, countsByDecision := map[string]int64{}, map[string]int{}
	var lastApprovalStartedAt time.Time
	for _, r := range records {
		day, amount := fmt.Sprint(r.time.Day()), int64(r.amount)
		expected := "approved"
		switch {
		case totals[day]+amount > dailyLimit:
			expected = "declined: above the daily limit"
		case totals["month"]+amount > monthlyLimit:
			expected = "declined: above the monthly limit"
		default:
			totals[day], totals["month"] = totals[day]+amount, totals["month"]+amount
			lastApprovalStartedAt = slices.MaxFunc([]time.Time{lastApprovalStartedAt, r.startedAt}, time.Time.Compare)
		}
		require.Equal(t, authorization{expected, totals[day], totals["month"]}, r.authorization, "purchase %s", r.id)
		require.True(t, r.answeredAt.After(lastApprovalStartedAt), "purchase %s has seen one that started after its answer", r.id)
		countsByDecision[r.decision]++
	}
	stored, err := reader.GetHash(t.Context(), records[0].getTotalsKey())
	require.NoError(t, err)
	require.Len(t, stored, len(totals))
	for name, total := range totals {
		require.Equal(t, fmt.Sprint(total), string(stored[name]), name)
	}
	return countsByDecision
}

func TestPurchaseWithADistantDateIsDeclined(t *testing.T) {
	_, sites := startSites(t)
	require.NoError(t, sites[0].setLimits(t.Context(), testCard, 100, 150))
	year, month, _ := time.Now().UTC().Date()
	for _, monthOffset := range []time.Month{-700, -2, 2, 0} {
		p := purchase{id: fmt.Sprint(int(monthOffset)), card: testCard, amount: 90, time: time.Date(year, month+monthOffset, 1, 12, 0, 0, 0, time.UTC)}
		answer, err := sites[0].authorizePurchase(t.Context(), p)
		require.NoError(t, err)
		require.Equal(t, monthOffset == 0, answer.isApproved(), "%v: %v", p.time, answer)
	}
}

// injectFaults fails each node in turn, and so the card's leader too.
func injectFaults(t *testing.T, cluster *devcluster.Cluster, interval time.Duration) {
	ctx := t.Context()
	for index, node := range cluster.Nodes {
		fault := [][2]func() error{
			{func() error { return cluster.KillNode(ctx, node.Name) }, func() error { return cluster.StartNode(ctx, node.Name) }},
			{func() error { return cluster.PauseNode(ctx, node.Name) }, func() error { return cluster.ResumeNode(ctx, node.Name) }},
			{func() error { return cluster.PartitionSites(ctx, node.Site) }, func() error { return cluster.HealNetwork(ctx) }},
		}[index%3]
		for _, step := range fault {
			assert.NoError(t, step())
			time.Sleep(interval / 2)
		}
	}
}

// Each terminal abandons attempts, repeats its purchase at other sites until it has an answer, and then once more.
func TestPurchasesUnderFaults(t *testing.T) {
	const rate, seconds, dayCount, dailyLimit, monthlyLimit = 100, 28, 14, 9000, 120_000
	cluster, sites := startSites(t)
	require.NoError(t, sites[0].setLimits(t.Context(), testCard, dailyLimit, monthlyLimit))
	var faults sync.WaitGroup
	faults.Go(func() { injectFaults(t, cluster, seconds*time.Second/time.Duration(len(sites))) })
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	attemptCounts := make([]int, rate*seconds)
	records := sendPurchases(rate*seconds, rate, dayCount, func(index int, p purchase) (answer authorization) {
		assert.NoError(t, retry.WaitUntil(ctx, func() (err error) {
			attemptCounts[index]++
			attemptContext, cancel := context.WithTimeout(ctx, time.Duration(index%8+attemptCounts[index])*150*time.Millisecond)
			defer cancel()
			answer, err = sites[(index/8+attemptCounts[index])%len(sites)].authorizePurchase(attemptContext, p)
			return err
		}))
		return answer
	})
	faults.Wait()
	var repeats sync.WaitGroup
	for index, r := range records {
		time.Sleep(time.Millisecond)
		repeats.Go(func() {
			answer, err := sites[index%len(sites)].authorizePurchase(ctx, r.purchase)
			assert.NoError(t, err)
			assert.Equal(t, r.authorization, answer, "repeat of purchase %s", r.id)
		})
	}
	repeats.Wait()
	countsByDecision := checkPurchases(t, sites[0], records, dailyLimit, monthlyLimit)
	repeatedCount := len(slices.DeleteFunc(attemptCounts, func(count int) bool { return count == 1 }))
	t.Logf("%v; %d purchases needed several attempts", countsByDecision, repeatedCount)
	require.Len(t, countsByDecision, 3)
	require.Positive(t, repeatedCount)
}

// BenchmarkPurchasesOnOneCard sends purchases from all sites for 20 s, and compares their latency with that of SET from the same sites.
func BenchmarkPurchasesOnOneCard(b *testing.B) {
	const seconds, limit = 20, 1 << 40
	for _, rate := range []int{500, 2000} {
		b.Run(fmt.Sprint("rate=", rate), func(b *testing.B) {
			_, sites := startSites(b)
			require.NoError(b, sites[0].setLimits(b.Context(), testCard, limit, limit))
			reportLatency(b, "set", sendPurchases(40*seconds/2, 40, 1, func(index int, _ purchase) authorization {
				assert.NoError(b, sites[index%len(sites)].Set(b.Context(), formatKey(testCard, "note"), []byte("1"), 0))
				return authorization{}
			}))
			records := sendPurchases(rate*seconds, rate, 1, func(index int, p purchase) authorization {
				answer, err := sites[index%len(sites)].authorizePurchase(b.Context(), p)
				assert.NoError(b, err)
				return answer
			})
			reportLatency(b, "purchase", records)
			b.ReportMetric(float64(checkPurchases(b, sites[0], records, limit, limit)["approved"])/seconds, "approved/s")
		})
	}
}

func reportLatency(b *testing.B, name string, records []recordedPurchase) {
	latencies := make([]time.Duration, len(records))
	for index, r := range records {
		latencies[index] = r.answeredAt.Sub(r.startedAt)
	}
	slices.Sort(latencies)
	for _, percentile := range []int{50, 99} {
		b.ReportMetric(float64(latencies[len(latencies)*percentile/100].Milliseconds()), fmt.Sprintf("%s-p%d-ms", name, percentile))
	}
}
