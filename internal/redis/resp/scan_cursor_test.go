package resp

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// startSiteWithKeyspaces has the most keyspaces, with the prefixes "k1:" and so on. It serves those whose bit is in mask.
func startSiteWithKeyspaces(t *testing.T, mask uint32) (_ *testClient, servedKeys []string) {
	site := startSite(t, Options{Site: "london"})
	servedKeys = site.addKeys("key:%d", 100)
	var keyspaces []topology.Keyspace
	for id := 1; id <= topology.MaxKeyspaceCount; id++ {
		keyspace := topology.Keyspace{Name: fmt.Sprint("k", id), Prefix: fmt.Sprintf("k%d:", id), Sites: []string{"london"}}
		keyspaces = append(keyspaces, keyspace)
	}
	extended, err := site.cluster.WithKeyspaces(keyspaces)
	require.NoError(t, err)
	for index := range extended.Keyspaces {
		if keyspace := &extended.Keyspaces[index]; mask>>(index+1)%2 == 1 {
			servedKeys = append(servedKeys, site.addKeys(keyspace.Prefix+"{a}%d", 100)...)
		} else {
			keyspace.Sites = nil
		}
	}
	site.laterCluster.Store(extended)
	slices.Sort(servedKeys)
	return site.dialServer(t, 0), servedKeys
}

func TestSiteRefusesCursorOfOtherKeyspaces(t *testing.T) {
	const firstMask, secondMask = 1 << 31, 1<<31 | 0x13d65<<1 // They have the same CRC-16/DNP, which was once the tag.
	first, _ := startSiteWithKeyspaces(t, firstMask)
	second, keys := startSiteWithKeyspaces(t, secondMask)
	cursor, _ := first.scanOnce(0, 1)
	require.Contains(t, second.runCommand("SCAN %d", cursor), "ERR invalid cursor")
	require.Equal(t, keys, second.scanToEnd(0, 1))
	all, keys := startSiteWithKeyspaces(t, 1<<32-1)
	require.Equal(t, keys, all.scanToEnd(0, 1))
}

func TestCursorIdentifiesKeyspacesAndBucket(t *testing.T) {
	require.Zero(t, newSiteCursorFormat([]topology.KeyspaceID{topology.GlobalKeyspace}, 4).header)
	require.EqualValues(t, (1<<15|1<<3)<<bucketBitCount, newSiteCursorFormat([]topology.KeyspaceID{topology.GlobalKeyspace, 3, 15}, 4).header, "the tag of release ef148fdb")
	random := rand.New(rand.NewPCG(1, 1))
	for _, rangeCount := range []int{1, topology.SlotCount / (topology.MaxKeyspaceCount + 1)} {
		masks := map[uint32]bool{}
		for id := range topology.MaxKeyspaceCount + 1 {
			masks[1<<id], masks[1<<id|1] = true, true
			for range 32 {
				masks[random.Uint32()>>id|1] = true
			}
		}
		formats, cursors := map[uint32]cursorFormat{}, map[uint32]uint64{}
		for mask := range masks {
			keyspaces := slices.DeleteFunc((&topology.Cluster{Keyspaces: make([]topology.Keyspace, topology.MaxKeyspaceCount)}).ListKeyspaceIDs(),
				func(id topology.KeyspaceID) bool { return mask>>id%2 == 0 })
			format, bucketCount := newSiteCursorFormat(keyspaces, rangeCount), getFirstBucket(topology.RangeID(rangeCount))
			for _, id := range keyspaces {
				bucket := uint64(id)*bucketCount + random.Uint64N(bucketCount)
				bucket -= bucket % format.getAlignment(bucket)
				formats[mask], cursors[mask] = format, format.encodeCursor(bucket)
				decoded, isValid := format.decodeCursor(cursors[mask])
				require.Equal(t, []any{bucket, true, true}, []any{decoded, isValid, cursors[mask] < 1<<53})
			}
		}
		for mask, format := range formats {
			for otherMask, cursor := range cursors {
				if _, isValid := format.decodeCursor(cursor); isValid != (mask == otherMask) {
					t.Fatalf("the keyspaces %#x accept a cursor of %#x", mask, otherMask)
				}
			}
		}
	}
}
