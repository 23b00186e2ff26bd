package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
)

func TestWrittenKeyIsColdAfterOneMinute(t *testing.T) {
	activity, writtenAt := NewKeyActivity(1<<20), clock.Instant(50*time.Second)
	activity.RecordWrite(0, 2)
	activity.RecordWrite(writtenAt, 1)
	for age := time.Duration(0); age < 3*time.Minute; age += time.Second {
		now := writtenAt.Add(age)
		activity.RecordWrite(now, 2)
		require.Equal(t, age >= time.Minute, activity.IsCold(now, now, 1), "age %v", age)
	}
}

func TestKeyIsHotByItsReadRate(t *testing.T) {
	for interval, isCold := range map[time.Duration]bool{time.Millisecond: false, 2 * time.Second: false, 4 * time.Second: true} {
		activity, now := NewKeyActivity(1<<20), clock.Instant(0)
		for ; now < clock.Instant(5*time.Minute); now = now.Add(interval) {
			activity.RecordReads(now, 1, 1)
		}
		require.Equal(t, isCold, activity.IsCold(now, now, 1), "interval %v", interval)
		require.True(t, activity.IsCold(now.Add(time.Minute), now.Add(time.Minute), 1), "a minute after reads at interval %v", interval)
	}
}

func TestHeavySamplesAfterWriteLeaveKeyCold(t *testing.T) {
	activity := NewKeyActivity(1 << 20)
	for sampleCount := range 3 {
		require.True(t, activity.IsCold(100, 100, 1), "%d samples", sampleCount)
		activity.RecordReads(100, 1, 1024)
	}
	require.False(t, activity.IsCold(200, 150, 1))
	require.True(t, activity.IsCold(200, 50, 1))
}

func TestKeyActivityKeepsHotKeysWithinItsMemory(t *testing.T) {
	activity := NewKeyActivity(160_000)
	for keyHash := range uint32(100_000) {
		activity.RecordReads(0, keyHash, 1)
		if keyHash%500 == 0 {
			activity.RecordReads(0, 0, 1)
		}
	}
	require.LessOrEqual(t, len(activity.reads.current)+len(activity.reads.previous), 2000)
	require.False(t, activity.IsCold(0, 0, 0))
}

func TestOneReadMakesKeyHotOnlyWhileTrafficRises(t *testing.T) {
	activity, now := NewKeyActivity(1<<30), clock.Instant(0)
	for keyHash := range uint32(120_000) {
		now = now.Add(time.Millisecond)
		activity.RecordReads(now, keyHash, 1)
		if keyHash == 500 || keyHash == 100_000 {
			require.Equal(t, keyHash > 500, activity.IsCold(now, now, keyHash), "after %v of traffic", time.Duration(now))
		}
	}
}
