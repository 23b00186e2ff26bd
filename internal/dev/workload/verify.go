package workload

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/dev/history"
)

// VerifyOptions select what Verify checks beyond one copy of each key.
type VerifyOptions struct {
	// ReadsAllCopies reads each card at every holder in the sites of the process, and compares the replies.
	ReadsAllCopies bool
	// WriteLogPaths are files of Options.WriteLogPath. All their keys are checked, also those outside the Share.
	WriteLogPaths []string
	// ClockError is the largest error of the wall clocks of the processes that made the writes.
	ClockError time.Duration
}

// Verification is the outcome of Verify.
type Verification struct {
	KeyCount       uint64 `json:"key_count"` // Includes the tokens that must be absent.
	LoggedKeyCount uint64 `json:"logged_key_count"`
	// SupersededCount counts the reads of logged keys that found a value of a later run, which hides a lost write.
	SupersededCount uint64   `json:"superseded_count"`
	Seconds         float64  `json:"seconds"`
	ViolationCount  uint64   `json:"violation_count"`
	Violations      []string `json:"violations"` // The first few.
}

// Err returns an error if there is a violation.
func (v *Verification) Err() error { return joinFindings(v.Violations, nil) }

// FormatText returns the verification in a few lines.
func (v *Verification) FormatText() string {
	var text strings.Builder
	fmt.Fprintf(&text, "Read back %d keys in %.1f s. Compared %d with write logs (%d reads found a later run's value). Violations: %d\n",
		v.KeyCount, v.Seconds, v.LoggedKeyCount, v.SupersededCount, v.ViolationCount)
	for _, violation := range v.Violations {
		fmt.Fprintf(&text, "VIOLATION %s\n", violation)
	}
	return text.String()
}

type verifier struct {
	*generator
	VerifyOptions
	scannedCardCount, readCardCount, loggedKeyCount, supersededCount atomic.Uint64
}

// Verify reads every key that Load has written with the same options, and checks that it is present, intact and its own.
// It also checks that no key of the write logs has lost an acknowledged write. It writes nothing.
func Verify(ctx context.Context, options Options, verifyOptions VerifyOptions) (*Verification, error) {
	if verifyOptions.ClockError < 0 {
		return nil, fmt.Errorf("clock error is %v, expected at least 0", verifyOptions.ClockError)
	}
	logs, err := readWriteLogs(verifyOptions.WriteLogPaths)
	if err != nil {
		return nil, err
	}
	options.ReadRate = maxRate // The reads are not paced, so they get the most pollers.
	g, err := newGenerator(ctx, &options)
	if err != nil {
		return nil, err
	}
	defer g.close()
	v, findings := &verifier{generator: g, VerifyOptions: verifyOptions}, &Result{}
	err = runWithProgress(ctx, func(ctx context.Context) error {
		for _, log := range logs {
			if err := v.checkWriteLog(ctx, log, findings); err != nil {
				return err
			}
		}
		return v.checkCards(ctx)
	}, func() error {
		g.printProgress("read %d logged keys and %d%% of the cards", v.loggedKeyCount.Load(), v.scannedCardCount.Load()*100/uint64(g.traffic.cardCount))
		return nil
	})
	if err != nil {
		return nil, errors.Join(err, joinFindings(append(findings.Violations, g.violations...), nil))
	}
	verification := &Verification{
		KeyCount: v.readCardCount.Load() * keysPerCard, LoggedKeyCount: v.loggedKeyCount.Load(), SupersededCount: v.supersededCount.Load(),
		Seconds: g.getTime().Seconds(), ViolationCount: findings.InvalidKeyCount, Violations: append(findings.Violations, g.violations...),
	}
	for index := range g.statistics {
		verification.ViolationCount += g.statistics[index].Outcomes.ViolationCount
	}
	return verification, nil
}

func (v *verifier) checkCards(ctx context.Context) error {
	v.recordRead = func(keyID, valueVersion, time.Duration, time.Duration) {}
	cards := func(yield func(cardID) bool) {
		for card := range v.traffic.cardCount {
			v.scannedCardCount.Add(1)
			if _, isLocal := v.getHomeSite(card); (isLocal || v.ReadsAllCopies && v.isOwned(card)) && !yield(card) {
				return
			}
		}
	}
	return runConcurrently(ctx, wideReadWindow, cards, func(ctx context.Context, card cardID) error {
		v.readCardCount.Add(1)
		return v.readCopies(ctx, request{command: purchaseReadCommand, key: card.getKey(freezeField)})
	})
}

// checkWriteLog checks the history of the logged writes, followed by a read of each of their keys.
func (v *verifier) checkWriteLog(ctx context.Context, log writeLog, findings *Result) error {
	const afterAllWrites = time.Duration(math.MaxInt64 / 2)
	var reads history.Recorder
	v.runID, findings.RunID = log.RunID, log.RunID
	v.recordRead = func(key keyID, version valueVersion, _, _ time.Duration) {
		if isLaterRun(version.runID, log.RunID) {
			v.supersededCount.Add(1)
			return
		}
		read := v.newReadOperation(key, version, afterAllWrites, afterAllWrites)
		if deadline, hasDeadline := getWriteDeadline(version.writeID); hasDeadline && version.runID == log.RunID && read.Kind == history.Read {
			read.End = deadline // This orders the value even if its write is in the log of another process.
		}
		reads.Record(read)
	}
	err := runConcurrently(ctx, wideReadWindow, slices.Values(listWrittenKeys(log.Writes)), func(ctx context.Context, key keyID) error {
		v.loggedKeyCount.Add(1)
		return v.readCopies(ctx, request{command: getCommand, key: key})
	})
	findings.checkHistory(append(log.Writes, reads.GetOperations()...), history.Options{ClockError: v.ClockError, IsPartial: true})
	return err
}

// listCopies returns r for each copy that the process reads.
func (v *verifier) listCopies(r request) (copies []request) {
	if !v.ReadsAllCopies {
		if r.siteIndex, _ = v.getHomeSite(r.key.getCard()); v.options.Share != nil {
			r.siteIndex = v.shareSiteIndex
		}
		return []request{r}
	}
	for siteIndex, site := range v.sites {
		if site == nil {
			continue
		}
		for _, nodeIndex := range v.options.Sites[siteIndex].GetHolderIndexes(r.key.getCard().getSlot()) {
			r.siteIndex, r.fixedNode = siteIndex, site.table.Load().nodes[nodeIndex]
			copies = append(copies, r)
		}
	}
	return copies
}

// readCopies tolerates concurrent writes. Values are unique, so a copy that differs from two equal reads around it is wrong.
func (v *verifier) readCopies(ctx context.Context, r request) error {
	copies := v.listCopies(r)
	expected, err := v.executeWithRetry(ctx, copies[0])
	if err != nil {
		return err
	}
	for _, other := range copies[1:] {
		actual, err := v.executeWithRetry(ctx, other)
		if err != nil {
			return err
		} else if actual == expected {
			continue
		}
		earlier := expected
		if expected, err = v.executeWithRetry(ctx, copies[0]); err != nil {
			return err
		} else if expected == earlier {
			v.addViolation(other.siteIndex, r.key, fmt.Errorf("the copies of the card at %s and %s differ", copies[0].fixedNode.address, other.fixedNode.address))
		}
	}
	return nil
}
