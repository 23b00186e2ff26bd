package resp

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

// addKeys stores the keys of format for the numbers below count, and returns them sorted.
func (b *fakeBackend) addKeys(format string, count int) (keys []string) {
	b.update(func() {
		for index := range count {
			keys = append(keys, fmt.Sprintf(format, index))
			b.records[keys[index]] = storage.Record{Exists: true}
		}
	})
	slices.Sort(keys)
	return keys
}

// newSlotMap gives equal intervals of rangeCount ranges to each element of primaries and of servingNodes.
func newSlotMap(rangeCount int, primaries, servingNodes []topology.NodeID) *SlotMap {
	slotMap := new(SlotMap)
	slotMap.IsClaimed = make([]bool, rangeCount)
	for index := range rangeCount {
		slotMap.Primaries = append(slotMap.Primaries, primaries[index*len(primaries)/rangeCount])
		slotMap.ServingNodes = append(slotMap.ServingNodes, servingNodes[index*len(servingNodes)/rangeCount])
	}
	return slotMap
}

type nodeIDs = []topology.NodeID

func (s *testSite) setSlotMap(slotMap *SlotMap) {
	s.slotMap.Store(slotMap)
	for _, server := range s.servers {
		server.UpdateSlotMap()
	}
}

func (c *testClient) runCommand(format string, arguments ...any) string {
	c.t.Helper()
	c.sendCommands(fmt.Sprintf(format, arguments...))
	return c.readReply()
}

// scanOnce converts the next cursor to a float64 and back, as a JavaScript client does.
func (c *testClient) scanOnce(cursor uint64, count int) (nextCursor uint64, keys []string) {
	c.t.Helper()
	reply := c.runCommand("SCAN %d COUNT %d", cursor, count)
	fields := strings.Fields(strings.NewReplacer("[", "", "]", "").Replace(reply))
	number, err := strconv.ParseFloat(fields[0], 64)
	require.NoError(c.t, err, reply)
	require.Less(c.t, number, float64(1<<53))
	return uint64(number), fields[1:]
}

func (c *testClient) scanToEnd(cursor uint64, count int) (sortedKeys []string) {
	c.t.Helper()
	for isFinished := false; !isFinished; isFinished = cursor == 0 {
		var page []string
		cursor, page = c.scanOnce(cursor, count)
		sortedKeys = append(sortedKeys, page...)
	}
	slices.Sort(sortedKeys)
	return sortedKeys
}

func TestCursorsSurviveConversionToFloat(t *testing.T) {
	for _, rangeCount := range []int{1, 4096, topology.SlotCount} {
		site := startSite(t, Options{})
		site.cluster.RangeCount = rangeCount
		site.setSlotMap(newSlotMap(rangeCount, nodeIDs{1}, nodeIDs{1}))
		keys := site.addKeys("key:%d", 200)
		require.Equal(t, keys, site.dialServer(t, 0).scanToEnd(0, 1))
		require.Equal(t, keys, site.dialClusterPort(t, 0).scanToEnd(0, 3))
	}
}

func TestKeysOfOneBucketShareAPage(t *testing.T) {
	site, keysByBucket := startSite(t, Options{}), map[uint64]string{}
	var pair []string
	for index := 0; pair == nil; index++ {
		key := fmt.Sprint("{a}", index)
		bucket := getBucket([]byte(key), site.cluster)
		if other, isUsed := keysByBucket[bucket]; isUsed {
			pair = []string{other, key}
		}
		keysByBucket[bucket] = key
	}
	client := site.dialServer(t, 0)
	client.runCommand("MSET %s 1 %s 1", pair[0], pair[1])
	require.ElementsMatch(t, pair, client.scanToEnd(0, 1))
}

func TestRepliesDoNotDependOnAHiddenKey(t *testing.T) {
	const target = "{card:7}:freeze"
	for _, hiddenKeyCount := range []int{0, 100, 6 * minHiddenKeyCount} {
		site := startSite(t, Options{Users: createUsers(t)})
		readable := site.addKeys("{card:%d}:limit", 12)
		site.addKeys("secret:%d", hiddenKeyCount)
		listReplies := func() (replies []string) {
			for _, client := range []*testClient{site.dialServer(t, 0), site.dialClusterPort(t, 0), site.dialClusterPort(t, 1)} {
				// A client can compute the bucket of a key, and start at it.
				client.runScript("AUTH debit debit-password => +OK")
				firstCursor, _ := client.scanOnce(0, 1)
				targetCursor := firstCursor>>bucketBitCount<<bucketBitCount | getBucket([]byte(target), site.cluster)
				for _, user := range []string{"debit", "operator"} {
					client.runScript(fmt.Sprintf("AUTH %s %[1]s-password => +OK", user))
					for _, line := range []string{
						"DBSIZE", "INFO keyspace", "CLUSTER INFO", "SCAN 0 MATCH " + target, "SCAN 0 TYPE string",
						fmt.Sprint("CLUSTER COUNTKEYSINSLOT ", topology.HashSlot([]byte(target))),
					} {
						replies = append(replies, client.runCommand("%s", line))
					}
					for _, count := range []int{1, 1000} {
						for _, cursor := range []uint64{0, targetCursor} {
							for isFinished := false; !isFinished; isFinished = cursor == 0 {
								var keys []string
								cursor, keys = client.scanOnce(cursor, count)
								replies = append(replies, fmt.Sprint(cursor, keys))
							}
						}
					}
				}
			}
			return replies
		}
		expected := listReplies()
		site.update(func() { site.records[target] = storage.Record{Exists: true} })
		require.Equal(t, expected, listReplies())

		client := site.dialServer(t, 0)
		client.runScript("AUTH debit debit-password => +OK")
		require.Equal(t, readable, client.scanToEnd(0, 1000))
	}
}

func TestEveryCommandThatReadsWithoutKeysIsCoveredByTheDisclosureTest(t *testing.T) {
	for _, spec := range command.GetSpecs() {
		if spec.Flags&(command.FlagRead|command.FlagWrite) != 0 && spec.FirstKey == 0 {
			require.Contains(t, []string{"scan", "dbsize"}, spec.Name, "add the command to TestRepliesDoNotDependOnAHiddenKey")
		}
	}
}

func TestPageReadsABoundedNumberOfHiddenKeys(t *testing.T) {
	for _, format := range []string{"secret:%d", "{one-slot}:%d"} {
		site := startSite(t, Options{Users: createUsers(t)})
		site.addKeys(format, 12*minHiddenKeyCount)
		client := site.dialServer(t, 0)
		client.runScript("AUTH debit debit-password => +OK")
		cursor, _ := client.scanOnce(0, 10)
		require.NotZero(t, cursor)
		require.Less(t, site.scannedKeyCount.Load(), int64(4*minHiddenKeyCount))
	}
}

func TestClusterClientsGetEachKeyFromOneNode(t *testing.T) {
	site := startSite(t, Options{})
	keys := site.addKeys("key:%d", 100)
	var scanned []string
	for serverIndex := range site.servers {
		standalone, routed := site.dialServer(t, serverIndex), site.dialClusterPort(t, serverIndex)
		require.Equal(t, keys, standalone.scanToEnd(0, 7))
		standalone.runScript("DBSIZE => :100")
		nodeKeys := routed.scanToEnd(0, 7)
		routed.runScript(fmt.Sprint("RESET => +RESET\nDBSIZE => :", len(nodeKeys)))
		scanned = append(scanned, nodeKeys...)
	}
	require.ElementsMatch(t, keys, scanned)
}

func TestCursorOfAnotherScopeIsRefused(t *testing.T) {
	site := startSite(t, Options{})
	keys := site.addKeys("key:%d", 100)
	clients := []*testClient{site.dialServer(t, 0), site.dialClusterPort(t, 0), site.dialClusterPort(t, 1)}
	for _, origin := range clients {
		cursor, _ := origin.scanOnce(0, 1)
		for _, other := range clients {
			if other != origin {
				other.runScript(fmt.Sprintf("SCAN %d => -ERR invalid cursor...", cursor))
			}
		}
		origin.runScript(fmt.Sprintf("SCAN %d => -ERR invalid cursor...", 1<<53|cursor))
	}
	cursor, page := clients[0].scanOnce(0, 5)
	require.ElementsMatch(t, keys, append(page, site.dialServer(t, 1).scanToEnd(cursor, 5)...))
}

func TestClusterScanHasNoSilentGapWhenRangesMove(t *testing.T) {
	site := startSite(t, Options{})
	keys := site.addKeys("key:%d", 100)
	first, second := site.dialClusterPort(t, 0), site.dialClusterPort(t, 1)

	// Ranges move to the node that the client has scanned.
	scanned := first.scanToEnd(0, 7)
	cursor, _ := second.scanOnce(0, 1)
	site.setSlotMap(newSlotMap(16, nodeIDs{1, 1, 1, 2}, nodeIDs{1, 1, 1, 2}))
	second.runScript(fmt.Sprintf("SCAN %d => -ERR invalid cursor: it is from another node, or the slot map has changed...", cursor))
	cursor, page := second.scanOnce(0, 1)
	site.advanceClock(time.Hour)
	site.closeClients(t, first, second)
	first, second = site.dialClusterPort(t, 0), site.dialClusterPort(t, 1)
	require.ElementsMatch(t, keys, slices.Concat(scanned, page, second.scanToEnd(cursor, 7)))
	require.Subset(t, append(first.scanToEnd(0, 7), second.scanToEnd(0, 7)...), keys)

	// Ranges move between two other nodes.
	cursor, _ = second.scanOnce(0, 1)
	site.setSlotMap(newSlotMap(16, nodeIDs{1, 1, 3, 2}, nodeIDs{1, 1, 3, 2}))
	second.runScript(fmt.Sprintf("SCAN %d => -ERR invalid cursor...", cursor))
}

func TestClusterScanHasNoSilentGapWhenANodeFailsAndReturns(t *testing.T) {
	site := startSite(t, Options{})
	keys, client, original := site.addKeys("key:%d", 100), site.dialClusterPort(t, 0), site.GetSlotMap()
	ownKeys := client.scanToEnd(0, 7)
	cursor, page := client.scanOnce(0, 1)
	withSubstitute := newSlotMap(16, nodeIDs{1, 2}, nodeIDs{1, 1})
	site.setSlotMap(withSubstitute)
	require.ElementsMatch(t, ownKeys, append(page, client.scanToEnd(cursor, 7)...))
	require.Equal(t, keys, client.scanToEnd(0, 7))
	site.setSlotMap(original)
	require.Equal(t, keys, client.scanToEnd(0, 7), "the client may have the map with the substitute from another node")
	client.runScript(fmt.Sprint("DBSIZE => :", len(ownKeys)))

	site.setSlotMap(newSlotMap(16, nodeIDs{1, 2}, nodeIDs{2, 2}))
	site.advanceClock(time.Hour)
	site.closeClients(t, client)
	require.Equal(t, keys, site.dialClusterPort(t, 0).scanToEnd(0, 7), "a replaced primary lists its ranges, and those that it has served")
}

func (s *testSite) advanceClock(duration time.Duration) { s.clockOffset.Add(int64(duration)) }

func TestClusterScanWithAnOldSlotMapOmitsNoKey(t *testing.T) {
	for _, keepsConnection := range []bool{true, false} {
		site := startSite(t, Options{})
		site.setSlotMap(newSlotMap(16, nodeIDs{1}, nodeIDs{1}))
		keys, client := site.addKeys("key:%d", 100), site.dialClusterPort(t, 0)
		if client.runScript("PING => +PONG"); !keepsConnection {
			site.dialServer(t, 0).runScript("CLUSTER SLOTS => [[:0 :16383...")
		}
		site.setSlotMap(newSlotMap(16, nodeIDs{1, 1, 2}, nodeIDs{1, 1, 2}))
		site.advanceClock(time.Hour)
		site.setSlotMap(newSlotMap(16, nodeIDs{1, 2}, nodeIDs{1, 2}))
		if site.advanceClock(time.Hour); !keepsConnection {
			client = site.dialClusterPort(t, 0)
		}
		require.Equal(t, keys, client.scanToEnd(0, 7))
	}
}

func TestEpochChangesWithEverySlotMap(t *testing.T) {
	site := startSite(t, Options{})
	client, epochs := site.dialClusterPort(t, 0), map[string]bool{}
	getEpoch := func() string {
		_, rest, _ := strings.Cut(client.runCommand("CLUSTER INFO"), "cluster_my_epoch:")
		return strings.Fields(rest)[0]
	}
	for index, servingNodes := range []nodeIDs{{1, 2}, {1, 1}, {1, 2}, {2, 2}} {
		site.setSlotMap(newSlotMap(16, nodeIDs{1, 2}, servingNodes))
		epochs[getEpoch()] = true
		site.advanceClock(time.Hour)
		epochs[getEpoch()] = true
		require.Len(t, epochs, index+1)
	}
}

// closeClients returns once no server has a connection.
func (s *testSite) closeClients(t *testing.T, clients ...*testClient) {
	for _, client := range clients {
		require.NoError(t, client.socket.Close())
	}
	for _, server := range s.servers {
		waitUntil(t, func() bool { return len(server.listConnections()) == 0 })
	}
}

func TestClusterScanAfterOtherProcessOfHostHasLoadedSlotMap(t *testing.T) {
	// The scanning process has its map from another node and keeps a connection, or from this node and keeps none.
	for _, script := range []string{"PING => +PONG", "CLUSTER SLOTS => [[:0 :16383...\nQUIT => +OK"} {
		site := startSite(t, Options{})
		site.setSlotMap(newSlotMap(16, nodeIDs{1}, nodeIDs{1}))
		keys, first := site.addKeys("key:%d", 100), site.dialClusterPort(t, 0)
		if first.runScript(script); strings.Contains(script, "QUIT") {
			site.closeClients(t, first)
		}
		site.setSlotMap(newSlotMap(16, nodeIDs{1, 2}, nodeIDs{1, 2}))
		site.advanceClock(time.Hour)
		site.dialClusterPort(t, 0).runScript("CLUSTER SLOTS => [[:0 :8191...")
		require.Equal(t, keys, site.dialClusterPort(t, 0).scanToEnd(0, 7))
	}
}

func TestCursorIsInvalidAfterSlotsMoveDuringRestart(t *testing.T) {
	var before, after *SlotMap
	mapsByTag := map[uint64]*SlotMap{}
	for id := topology.NodeID(2); before == nil; id++ {
		after = newSlotMap(16, nodeIDs{1, id}, nodeIDs{1, id})
		tag := (&scopeTracker{nodeID: 1}).buildScopes(after, 0).served.tag
		before, mapsByTag[tag] = mapsByTag[tag], after
	}
	saved := make(chan CursorTags, 1)
	site := startSite(t, Options{SaveCursorTags: func(tags CursorTags) { saved <- tags }})
	site.setSlotMap(before)
	site.addKeys("key:%d", 100)
	cursor, _ := site.dialClusterPort(t, 0).scanOnce(0, 1)
	require.Len(t, saved, 1)
	options := Options{HasSeenAllSlotMaps: hasMissedSlotMaps, CursorTags: <-saved}
	for slotMap, expected := range map[*SlotMap]string{before: "[...", after: "-ERR invalid cursor..."} {
		site = startSite(t, options)
		site.setSlotMap(slotMap)
		site.dialClusterPort(t, 0).runScript(fmt.Sprintf("SCAN %d => %s", cursor, expected))
	}
}

func TestCursorIsInvalidAfterEveryChangeOfSlotMap(t *testing.T) {
	slotMap := newSlotMap(16, nodeIDs{1}, nodeIDs{1})
	tracker, tags := scopeTracker{nodeID: 1, getSlotMap: func() *SlotMap { return slotMap }}, map[uint64]bool{}
	for id := range topology.NodeID(2000) { // The hashes of some of these maps collide.
		slotMap = newSlotMap(16, nodeIDs{1, id + 2}, nodeIDs{1, id + 2})
		tags[tracker.updateScopes(time.Time{}).served.tag] = true
	}
	require.Len(t, tags, 2000)
}

func TestOldConnectionWidensScanOnlyByRangesOfEarlierSlotMaps(t *testing.T) {
	site := startSite(t, Options{})
	keys := site.addKeys("key:%d", 200)
	selectKeys := func(quarters ...int) []string {
		return slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
			return !slices.Contains(quarters, int(topology.HashSlot([]byte(key)).GetRange(4)))
		})
	}
	site.setSlotMap(newSlotMap(16, nodeIDs{1, 1, 2, 2}, nodeIDs{1, 1, 2, 2}))
	oldClients := []*testClient{site.dialClusterPort(t, 0), site.dialClusterPort(t, 1)}
	for _, client := range oldClients {
		client.runScript("PING => +PONG")
	}
	site.setSlotMap(newSlotMap(16, nodeIDs{1, 2, 2, 2}, nodeIDs{1, 2, 2, 2}))
	site.advanceClock(time.Hour)
	for index, expected := range [][]string{selectKeys(0, 1), selectKeys(1, 2, 3)} {
		require.Equal(t, expected, oldClients[index].scanToEnd(0, 7))
		require.Equal(t, expected, site.dialClusterPort(t, index).scanToEnd(0, 7))
	}
}
