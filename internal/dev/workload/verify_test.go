package workload

import (
	"context"
	"maps"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/dev/history"
)

func runVerification(t *testing.T, options Options, verifyOptions VerifyOptions) *Verification {
	verification, err := Verify(t.Context(), options, verifyOptions)
	require.NoError(t, err)
	return verification
}

func (c *fakeCluster) changeValues(change func(values map[string]string)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change(c.values)
}

func getFreezeKeyName(card cardID) string { return string(card.getKey(freezeField).appendName(nil, 0)) }

func TestLoadResumesAtFirstUnacknowledgedCard(t *testing.T) {
	t.Parallel()
	cluster := startFakeCluster(t, 1, 1)
	options := cluster.newOptions()
	options.KeyCount, options.CheckpointPath = 9000, filepath.Join(t.TempDir(), "checkpoint")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	refusalCount := 0
	cluster.setIntercept(func(_ string, arguments []string) string {
		if arguments[1] != getFreezeKeyName(2000) {
			return ""
		}
		if cluster.values[getFreezeKeyName(2999)] != "" && cluster.values[getFreezeKeyName(0)] != "" {
			if refusalCount++; refusalCount == 3 {
				cancel()
			}
		}
		return "-TRYAGAIN overloaded\r\n"
	})
	require.ErrorIs(t, Load(ctx, options), context.Canceled)
	writeCount := 0
	cluster.setIntercept(func(_ string, arguments []string) string {
		if arguments[0] == "MSET" {
			writeCount++
		}
		return ""
	})
	require.NoError(t, Load(t.Context(), options))
	cluster.setIntercept(nil)
	require.Less(t, writeCount, 3000)
	require.NoError(t, runVerification(t, options, VerifyOptions{}).Err())

	options.Sites = startFakeCluster(t, 1, 1).sites
	require.ErrorContains(t, Load(t.Context(), options), "lacks")
	options.Seed++
	require.ErrorContains(t, Load(t.Context(), options), "expected the load")
}

func TestVerifyCoversEveryKeyAndCopy(t *testing.T) {
	t.Parallel()
	cluster := startFakeCluster(t, 2, 2)
	options := cluster.newOptions()
	require.NoError(t, Load(t.Context(), options))
	var olderValues map[string]string
	cluster.changeValues(func(values map[string]string) { olderValues = maps.Clone(values) })
	require.NoError(t, Load(t.Context(), options))
	require.NoError(t, runVerification(t, options, VerifyOptions{ReadsAllCopies: true}).Err())
	cluster.setIntercept(func(nodeName string, arguments []string) string {
		if nodeName == "site1-1" {
			return cluster.executeCommand(olderValues, arguments)
		}
		return ""
	})
	require.EqualValues(t, options.KeyCount/keysPerCard, runVerification(t, options, VerifyOptions{ReadsAllCopies: true}).ViolationCount)

	cluster.setIntercept(nil)
	cluster.changeValues(func(values map[string]string) { clear(values) })
	var keyCount, violationCount uint64
	for _, part := range listParts(options) {
		verification := runVerification(t, part, VerifyOptions{})
		keyCount, violationCount = keyCount+verification.KeyCount, violationCount+verification.ViolationCount
	}
	require.EqualValues(t, options.KeyCount, keyCount)
	require.EqualValues(t, len(olderValues), violationCount)
}

func TestVerifyReadsAnotherCopyWhileOneRefuses(t *testing.T) {
	t.Parallel()
	cluster := startFakeCluster(t, 1, 2)
	options := cluster.newOptions()
	require.NoError(t, Load(t.Context(), options))
	cluster.setIntercept(func(nodeName string, arguments []string) string {
		if nodeName == "site0-0" && arguments[0] == "MGET" {
			return "-TRYAGAIN overloaded\r\n"
		}
		return ""
	})
	options.RetryTimeout = time.Nanosecond
	_, err := Verify(t.Context(), options, VerifyOptions{ReadsAllCopies: true})
	require.ErrorContains(t, err, "TRYAGAIN")
	options.RetryTimeout = 10 * time.Second
	require.EqualValues(t, options.KeyCount, runVerification(t, options, VerifyOptions{}).KeyCount)
}

func TestVerifyFindsWriteThatIsLostAfterItsRun(t *testing.T) {
	t.Parallel()
	cluster := startFakeCluster(t, 2, 1)
	options := cluster.newOptions()
	options.WriteLogPath = filepath.Join(t.TempDir(), "writes")
	_, err := Run(t.Context(), options)
	require.NoError(t, err)
	verifyOptions := VerifyOptions{WriteLogPaths: []string{options.WriteLogPath}}
	require.NoError(t, runVerification(t, options, verifyOptions).Err())
	cluster.changeValues(func(values map[string]string) { values[getFreezeKeyName(1)] = cluster.firstValues[getFreezeKeyName(1)] })
	verification := runVerification(t, options, verifyOptions)
	require.EqualValues(t, 1, verification.ViolationCount)
	require.ErrorContains(t, verification.Err(), getFreezeKeyName(1))

	require.NoError(t, Load(t.Context(), options))
	verification = runVerification(t, options, verifyOptions)
	require.NoError(t, verification.Err())
	require.Positive(t, verification.SupersededCount)
}

func TestVerifyOrdersValueOfAnotherProcessByItsDeadline(t *testing.T) {
	t.Parallel()
	cluster := startFakeCluster(t, 1, 1)
	options := cluster.newOptions()
	options.WriteLogPath = filepath.Join(t.TempDir(), "writes")
	require.NoError(t, Load(t.Context(), options))
	key, writer := cardID(1).getKey(freezeField), &generator{runID: 1, client: client{options: &options}}
	require.NoError(t, writer.saveWriteLog([]history.Operation{
		{Key: uint64(key), Kind: history.Write, Value: writer.createWriteID(time.Minute, true), Start: time.Minute, End: time.Minute + time.Second},
	}))
	for _, test := range []struct {
		sentTime         time.Duration
		isRouted, isLost bool
	}{{49 * time.Second, true, true}, {51 * time.Second, true, false}, {49 * time.Second, false, false}} {
		version := valueVersion{writer.runID, (&generator{processIndex: 1}).createWriteID(test.sentTime, test.isRouted)}
		cluster.handleCommand("", []string{"SET", getFreezeKeyName(1), string(appendRecord(nil, version, key, false))})
		err := runVerification(t, options, VerifyOptions{WriteLogPaths: []string{options.WriteLogPath}}).Err()
		require.Equal(t, test.isLost, err != nil, "%+v: %v", test, err)
	}
}

func TestHistoryOmitsOnlyChecksOfUnwrittenRareCards(t *testing.T) {
	options := startFakeCluster(t, 1, 1).newOptions()
	options.KeyCount = 300_000_000
	g, err := newGenerator(t.Context(), &options)
	require.NoError(t, err)
	defer g.close()
	key := cardID(99_999_998).getKey(limitField)
	require.True(t, g.isCheckRecorded(cardID(50_001).getKey(limitField), g.getLoadVersion()))
	require.False(t, g.isCheckRecorded(key, g.getLoadVersion()))
	require.True(t, g.isCheckRecorded(key, valueVersion{g.runID, 2}))
	g.executeRequest(request{command: setCommand, key: key})
	require.True(t, g.isCheckRecorded(key, g.getLoadVersion()))
}
