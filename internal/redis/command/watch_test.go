package command

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/storage"
)

func TestWatchDetectsExactlyTheLaterWrites(t *testing.T) {
	const watchIndex = 10
	execTime := clock.Interval{Earliest: 2_000_000e6, Latest: 2_000_002e6}
	newRecord := func(value string, version uint64, expiresAt int64) storage.Record {
		return storage.Record{Value: []byte(value), Version: version, ExpiresAt: expiresAt, Exists: true}
	}
	newTombstone := func(version uint64) storage.Record { return storage.Record{Version: version} }
	persistent, expired, expiring := newRecord("v", 7, 0), newRecord("v", 7, 5), newRecord("v", 7, 1_500_000)
	for name, test := range map[string]struct {
		atWatch, atExec storage.Record
		isAborted       bool
	}{
		"unchanged":                          {persistent, persistent, false},
		"written with the same value":        {persistent, newRecord("v", 11, 0), true},
		"deleted":                            {persistent, newTombstone(11), true},
		"expired before WATCH":               {expired, newTombstone(watchIndex), false},
		"expired before WATCH, then set":     {expired, newRecord("v", 11, 0), true},
		"expired before WATCH, set, deleted": {expired, newTombstone(11), true},
		"expired after WATCH":                {expiring, expiring, true},
		"expired after WATCH, and deleted":   {expiring, newTombstone(11), true},
		"absent, with a lower floor":         {newTombstone(3), newTombstone(0), false},
		"absent, earlier tombstones purged":  {newTombstone(3), newTombstone(9), false},
		"absent, later tombstones purged":    {newTombstone(3), newTombstone(11), true},
		"absent, then set and expired":       {newTombstone(3), newRecord("v", 11, 1_500_000), true},
		"written at a reused index":          {persistent, newRecord("w", 7, 0), true},
		"given a deadline at a reused index": {persistent, newRecord("v", 7, 3_000_000), true},
		"deleted at a reused index":          {persistent, newTombstone(6), true},
		"absent, then set at a reused index": {newTombstone(3), newRecord("", 6, 0), true},
	} {
		t.Run(name, func(t *testing.T) {
			request := parseLine(t, "WATCH {a}other a")
			reply := request.EvaluateEntry([]storage.Record{{}, test.atWatch}, testTime, watchIndex).Reply
			watches, err := ParseWatchReply(request.Keys, reply)
			require.NoError(t, err)
			request, err = ParseTransaction(3, watches, [][][]byte{splitArguments("EXISTS {a}b")})
			require.NoError(t, err)
			require.False(t, request.IsReadOnly)
			expected := map[bool]string{false: "*1 :0", true: "_"}[test.isAborted]
			require.Equal(t, expected, testStore{"a": test.atExec}.execute(t, request, execTime))
		})
	}
}

// The deadline seeds the digest, and XXH3 only XORs its seed into a short value.
func TestWatchDetectsWriteWithEqualDigestAtReusedIndex(t *testing.T) {
	watched := storage.Record{Value: []byte("100"), Version: 7, ExpiresAt: 1 << 41, Exists: true}
	written := storage.Record{Value: []byte("101"), Version: 7, ExpiresAt: watched.ExpiresAt - 1, Exists: true}
	if computeDigest(&written) != computeDigest(&watched) {
		written.ExpiresAt += 2
	}
	require.Equal(t, computeDigest(&watched), computeDigest(&written))
	request := parseLine(t, "WATCH a")
	watches, err := ParseWatchReply(request.Keys, request.Evaluate([]storage.Record{watched}, testTime).Reply)
	require.NoError(t, err)
	request, err = ParseTransaction(3, watches, nil)
	require.NoError(t, err)
	require.Equal(t, "*0", testStore{"a": watched}.execute(t, request, testTime))
	require.Equal(t, "_", testStore{"a": written}.execute(t, request, testTime))
}

func TestWatchReplyOfEarlierReleaseHasNoExpirations(t *testing.T) {
	watches, err := ParseWatchReply(splitArguments("a"), []byte("*2\r\n:7\r\n:9\r\n"))
	require.NoError(t, err)
	require.Equal(t, []Watch{{Key: []byte("a"), Version: 7, Digest: 9}}, watches)
}

func FuzzParseWatchReply(f *testing.F) {
	f.Add([]byte("*2\r\n:7\r\n:0\r\n"))
	f.Add(EncodeTryAgain("timeout"))
	f.Fuzz(func(t *testing.T, reply []byte) {
		watches, err := ParseWatchReply(splitArguments("a"), reply)
		if err == nil && (len(watches) != 1 || reply[0] != '*') {
			t.Fatalf("reply %q has the watches %+v", reply, watches)
		}
	})
}
