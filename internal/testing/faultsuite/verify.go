package faultsuite

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/testing/model"
)

const (
	verifierCount       = 16
	verificationTimeout = 2 * time.Minute
	readBackTimeout     = time.Minute
)

// verifyHistories reads every key back, checks its history, and adds the findings to report.
func (p *consistencyClients) verifyHistories(ctx context.Context, report *Report, outputDirectory string) {
	for _, h := range p.histories {
		report.ConsistencyCounts[p.getKeyPrefix()+h.kind] += h.answeredCount
	}
	for _, kind := range []string{pairKeys, hashKeys, limitKeys, onceKeys, expiryKeys, sealedKeys, pipelineKeys} {
		if kind = p.getKeyPrefix() + kind; report.ConsistencyCounts[kind] == 0 {
			report.Problems = append(report.Problems, fmt.Sprintf("no command on %s keys succeeded", kind))
		}
	}
	var group sync.WaitGroup
	errs := make([]error, verifierCount)
	for workerIndex := range verifierCount {
		group.Go(func() {
			w := p.newWorker(workerIndex%len(p.load.Sites), workerIndex)
			defer w.closeSocket()
			for index := workerIndex; index < len(p.histories) && errs[workerIndex] == nil; index += verifierCount {
				errs[workerIndex] = w.verifyHistory(ctx, p.histories[index], outputDirectory)
			}
		})
	}
	group.Wait()
	for _, err := range errs {
		if err != nil {
			report.Problems = append(report.Problems, err.Error())
		}
	}
	report.Violations = append(report.Violations, p.violations...)
}

func (w *worker) verifyHistory(ctx context.Context, h *keyHistory, outputDirectory string) error {
	ctx, cancel := context.WithTimeout(ctx, readBackTimeout)
	defer cancel()
	var value int64
	if err := retry.WaitUntil(ctx, func() error {
		var isSuccess bool
		value, isSuccess = w.readKey(ctx, h)
		if !isSuccess || (h.kind == expiryKeys || h.kind == sealedKeys) && value != 0 {
			return fmt.Errorf("read-back of %s at %s failed or found the unexpired value %d", h.key, w.address, value)
		}
		return nil
	}); err != nil {
		return err
	}
	if h.kind == pipelineKeys {
		if !h.order.observeValue(value) {
			w.addViolation("%s has value %d at the read-back, expected %d or one of %v", h.key, value, h.order.value, h.order.indeterminateValues)
		}
		return nil
	}
	switch result, details := porcupine.CheckOperationsVerbose(model.Slot, convertHistory(h.operations), verificationTimeout); result {
	case porcupine.Unknown:
		return fmt.Errorf("the check of %s did not end within %v", h.key, verificationTimeout)
	case porcupine.Illegal:
		path := filepath.Join(outputDirectory, strings.NewReplacer("{", "", "}", "", ":", "-").Replace(h.key)+".html")
		w.addViolation("the history of %s from %s is not linearizable: see %s", h.key, formatTime(w.samples.origin.Add(h.operations[0].start)), path)
		return porcupine.VisualizePath(model.Slot, details, path)
	}
	return nil
}
