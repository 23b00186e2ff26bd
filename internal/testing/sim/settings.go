package sim

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/engine/replica"
)

// settings are the parameters of one run.
type settings struct {
	voterSiteCount int
	siteNodeCounts []int // The voter sites come first.
	copiesPerSite  int
	rangeCount     int
	shardCount     int // Zero means one.
	slotCount      int // The number of slots that the clients use.

	leasePeriod        time.Duration
	visibility         replica.VisibilityPolicy
	leaderSites        []string
	memoryBytes        int64
	maxBatchBytes      int // Zero selects the default of the engine.
	checkpointInterval time.Duration
	digestInterval     time.Duration

	// The one-way delay between two sites is drawn once from this interval.
	minLatency, maxLatency time.Duration
	// getLatency, if not nil, gives it instead, from the indexes of the nodes.
	getLatency         func(from, to int) time.Duration
	jitter             time.Duration
	diskLatency        time.Duration
	clockBound         time.Duration
	hasUnboundedClocks bool
	hasFullDisks       bool
	usesRegionalRelays bool
	// hasPaddedSnapshots makes each existing key of a snapshot fill a chunk, so that installations get interrupted.
	hasPaddedSnapshots bool
	// wholeSnapshotChunkCount is the number of padding chunks at the start of each whole snapshot.
	wholeSnapshotChunkCount int
	preemptionChance        float64

	commandInterval time.Duration // The mean time between two client commands.
	faultInterval   time.Duration // The mean time between two faults.
	faultPhase      time.Duration
	faultNames      []string

	keyspaceSettings
	standbySettings
	clockSettings
	// hasWrongClocks puts any number of wall clocks outside their bound, which only unscheduled writes tolerate.
	hasWrongClocks bool
	// hasSharedRange puts all slots of the clients in the first range.
	hasSharedRange bool
	// coldKeyChance, unless it is zero, replaces the leader's decision that the keys of an urgent write are cold.
	coldKeyChance float64
	// hasMixedVersions makes every second node send the records of a later wire version.
	hasMixedVersions bool
	// hasSealedKeys makes the clients of the first slot call startSealedKey.
	hasSealedKeys bool
	// startsAtVersion8 keeps the forms of cluster version 9 off until finishUpgrade, which a random run calls during its faults.
	startsAtVersion8 bool
	// startsAtVersion9 does the same for the forms of cluster version 10 alone. startsAtVersion8 overrides it.
	startsAtVersion9 bool
	// hasDocuments enables compression. The second scan that finds a dictionary unused deletes it.
	hasDocuments bool
	// hasEqualNonces gives every process the same nonce in its terms, which otherwise happens once in 16 million pairs.
	hasEqualNonces bool
	// exceedsAssumptions lets any number of disks lose data. The checks of reads and writes then start again on new keys.
	exceedsAssumptions bool
}

// drawSettings enables a random subset of the faults, which reaches states that their full mix rarely does.
func drawSettings(seed uint64) settings {
	random := rand.New(rand.NewPCG(seed, 0))
	const millisecond = time.Millisecond
	period := drawElement(random, time.Second, time.Second, 2*time.Second)
	chosen := settings{
		voterSiteCount: drawElement(random, 1, 2, 3, 3, 3, 3, 3, 4, 5, 5),
		copiesPerSite:  drawElement(random, 1, 1, 2),
		rangeCount:     drawElement(random, 2, 2, 4),
		slotCount:      drawElement(random, 1, 2, 3),
		leasePeriod:    period,
		visibility: replica.VisibilityPolicy{
			Mode:             drawElement(random, replica.ScheduleNone, replica.ScheduleRecent, replica.ScheduleAll, replica.ScheduleAll),
			LeadCoversExpiry: random.IntN(5) == 0,
		},
		memoryBytes:        drawElement[int64](random, 1<<30, 1<<30, 1<<30, 1<<30, 128<<10, 32<<10),
		checkpointInterval: drawElement(random, 50*millisecond, 300*millisecond, 10*time.Second),
		digestInterval:     drawElement(random, 0, 0, period/2),
		maxLatency:         drawElement(random, 100*time.Microsecond, period/200, period/40, period/14),
		diskLatency:        drawElement(random, 20*time.Microsecond, millisecond, 20*millisecond),
		clockBound:         drawElement(random, 0, millisecond, 20*millisecond, 100*millisecond),
		hasUnboundedClocks: random.IntN(3) == 0,
		hasPaddedSnapshots: random.IntN(3) == 0,
		preemptionChance:   drawElement(random, 0, 0.02, 0.2),
		commandInterval:    period / drawElement[time.Duration](random, 8, 30, 60),
		faultInterval:      period / drawElement[time.Duration](random, 1, 3, 6),
		faultPhase:         period * drawElement[time.Duration](random, 4, 8),
	}
	chosen.minLatency = chosen.maxLatency / drawElement[time.Duration](random, 2, 50)
	chosen.jitter = chosen.maxLatency / drawElement[time.Duration](random, 4, 100)
	if random.IntN(3) == 0 {
		chosen.visibility.IsUnscheduledKey = func(key []byte) bool { return key[len(key)-1] == 'a' }
	}
	chosen.visibility.IsUrgentKey = func(key []byte) bool { return key[len(key)-1] == 'b' }
	hasLargeSites := random.IntN(3) == 0
	for range chosen.voterSiteCount + drawElement(random, 0, 1, 1, 2) {
		nodeCount := 1
		if hasLargeSites {
			nodeCount += random.IntN(2)
		}
		chosen.siteNodeCounts = append(chosen.siteNodeCounts, nodeCount)
	}
	share := drawElement(random, 0.15, 0.3, 0.6)
	for len(chosen.faultNames) == 0 {
		for _, kind := range faultKinds {
			if random.Float64() < share {
				chosen.faultNames = append(chosen.faultNames, kind.name)
			}
		}
	}
	chosen.hasWrongClocks = chosen.visibility.Mode == replica.ScheduleNone && random.IntN(2) == 0
	if chosen.hasWrongClocks {
		chosen.faultNames = append(chosen.faultNames, "clock step")
	}
	chosen.shardCount = max(1, int(seed%7)-3) // Two or three for two seeds in seven.
	chosen.hasSealedKeys = chosen.slotCount > 1 && seed%3 != 0
	chosen.hasFullDisks = seed%11 == 10
	chosen.hasMixedVersions, chosen.startsAtVersion8 = seed%4 == 0, seed%5 == 0
	chosen.startsAtVersion9 = seed%10 == 3
	chosen.exceedsAssumptions = random.IntN(5) == 0
	if chosen.exceedsAssumptions {
		chosen.faultNames = append(chosen.faultNames, drawElement(random, "many restored disks", "many restored disks", "host change"))
	}
	// Rare faults over a long time let changes of the voter set finish, so that a backup can precede several of them.
	if random.IntN(8) == 0 {
		chosen.faultInterval, chosen.faultPhase, chosen.commandInterval = period, 24*period, period/8
		chosen.faultNames = append(chosen.faultNames[:1], "membership change", drawElement(random, "restored disk", "host change"), "many restored disks")
	}
	chosen.maxBatchBytes = drawElement(random, 0, 0, 1, 300)
	// Only with five voters can a majority commit without both a recovering voter and a lagging one.
	if random.IntN(10) == 0 {
		chosen.voterSiteCount, chosen.siteNodeCounts = 5, slices.Repeat([]int{1}, 5+random.IntN(2))
		chosen.faultNames, chosen.maxBatchBytes = append(chosen.faultNames[:random.IntN(2)], "reboot during election"), 1
	}
	chosen.drawClockSettings(seed)
	chosen.drawStandbySettings(seed)
	return chosen
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func (s *simulation) drawChance(probability float64) bool { return s.random.Float64() < probability }

func (s *simulation) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.random.Int64N(int64(high-low)+1))
}

// drawLogDuration draws from a log-uniform distribution, in which each order of magnitude is equally likely.
func (s *simulation) drawLogDuration(low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), s.random.Float64()))
}

func chooseValue[T any](isFirst bool, first, second T) T {
	if isFirst {
		return first
	}
	return second
}
