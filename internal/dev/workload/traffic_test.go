package workload

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

func TestTrafficRates(t *testing.T) {
	const drawCount = 300_000
	profile, err := NewProfile("full", 1)
	if err != nil {
		t.Fatal(err)
	}
	profile.KeyCount, profile.BusySite = 300_000, "busy"
	options := &Options{Profile: profile, Sites: make([]Site, 40)}
	options.Sites[7].Name = "busy"
	source, random := newTraffic(options), rand.New(rand.NewPCG(1, 1))
	var hotReads, tailReads, busyReads, totalWeight, tailWeight float64
	writeRates := map[cardID]float64{}
	for range drawCount {
		check := source.drawPurchaseRead(random, source.drawSite(random))
		if card := check.key.getCard(); card == hotCard {
			hotReads++
		} else if card >= 10_000 {
			tailReads++
		}
		if check.siteIndex == 7 {
			busyReads++
		}
		write := source.drawWrite(random, 0)
		if write.key.isAbsent() {
			t.Fatalf("absent key %d is written", write.key)
		}
		writeRates[write.key.getCard()] += profile.WriteRate / drawCount
	}
	for rank := 1; rank <= 100_000; rank++ {
		weight := math.Pow(float64(rank), -0.99)
		totalWeight += weight
		if rank > 10_000 {
			tailWeight += weight
		}
	}
	for name, values := range map[string][2]float64{
		"hot card's share of reads":  {hotReads / drawCount, 1 / totalWeight},
		"tail's share of reads":      {tailReads / drawCount, tailWeight / totalWeight},
		"busy site's share":          {busyReads / drawCount, 5.0 / 40},
		"write rate of the hot card": {writeRates[0], 600},
		"write rate of card 1":       {writeRates[1], 600},
	} {
		if math.Abs(values[0]/values[1]-1) > 0.05 {
			t.Errorf("%s = %v, expected %v", name, values[0], values[1])
		}
	}
}

func TestHistogramQuantiles(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var first, second histogram
	var latencies []time.Duration
	for index := range 10_000 {
		latencies = append(latencies, time.Duration(math.Exp(15*random.Float64()))*time.Microsecond)
		[]*histogram{&first, &second}[index%2].addLatency(latencies[index], true, finePrecision)
	}
	first.merge(&second)
	slices.Sort(latencies)
	for _, rank := range []int{1250, 5000, 8750, 10_000} {
		actual, expected := first.getQuantile(float64(rank)/10_000), toMilliseconds(latencies[rank-1])
		if actual < expected || actual > expected*1.016+0.001 {
			t.Errorf("latency of rank %d = %v, expected %v", rank, actual, expected)
		}
	}
	for range 200 {
		first.addLatency(0, false, finePrecision)
	}
	if latency := first.summarizeLatency(); !latency.P99.IsFailure() || latency.P50.IsFailure() {
		t.Errorf("latency = %+v with 2%% failures, expected an infinite p99 and a finite p50", latency)
	}
}

func FuzzReadReply(f *testing.F) {
	f.Add([]byte("*3\r\n$-1\r\n:7\r\n-ERR x\r\n"))
	f.Add(protocol.AppendBulk(nil, appendRandomValue(nil, valueVersion{1, 2}, 0, 64)))
	f.Add(CardValues.appendArgument(nil, valueVersion{1, 2}, 0))
	f.Fuzz(func(t *testing.T, input []byte) {
		var response protocol.Reply
		if (&protocol.Reader{Source: bytes.NewReader(input)}).ReadReply(&response) != nil {
			return
		}
		if !bytes.Contains(input, response.Data) {
			t.Fatalf("data %q is not part of the input", response.Data)
		}
		if _, err := decodeValue(&response, 1, 0); err == nil && response.Kind != protocol.KindBulk {
			t.Fatalf("a reply of type %q was accepted as a value", response.Kind)
		}
	})
}
