package workload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/leasekv/leasekv/internal/base/disk"
)

// loadIdentity has everything on which the meaning of a checkpoint's index depends.
type loadIdentity struct {
	KeyCount  int        `json:"key_count"`
	Values    ValueSizes `json:"values"`
	Seed      uint64     `json:"seed"`
	Share     string     `json:"share"`
	SiteIndex int        `json:"site_index"`
	SiteCount int        `json:"site_count"`
	SlotsHash uint64     `json:"slots_hash"`
}

type loadCheckpoint struct {
	Load      loadIdentity `json:"load"`
	NextIndex uint64       `json:"next_index"`
}

func (l *loader) getIdentity() loadIdentity {
	identity := loadIdentity{
		KeyCount: l.options.KeyCount, Values: l.options.ValueSizes, Seed: l.options.Seed,
		Share: l.options.Share.getName(), SiteIndex: l.shareSiteIndex, SiteCount: len(l.sites),
	}
	for slot := range l.ownedSlots {
		identity.SlotsHash += hashPair(uint64(slot), 0)
	}
	return identity
}

func (l *loader) writeCheckpoint(nextIndex uint64) error {
	if l.options.CheckpointPath == "" {
		return nil
	}
	content, err := json.Marshal(loadCheckpoint{l.getIdentity(), nextIndex})
	if err != nil {
		return err
	}
	return disk.ReplaceFile(disk.OS{}, l.options.CheckpointPath, content, disk.PrivateFileMode)
}

// readCheckpoint returns the index at which the preload continues.
func (l *loader) readCheckpoint(ctx context.Context) (nextIndex uint64, _ error) {
	path := l.options.CheckpointPath
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, l.writeCheckpoint(0)
	}
	var checkpoint loadCheckpoint
	if err == nil {
		err = json.Unmarshal(content, &checkpoint)
	}
	if err != nil {
		return 0, fmt.Errorf("read checkpoint %s: %w", path, err)
	}
	if checkpoint.Load != l.getIdentity() || checkpoint.NextIndex > l.cardCount {
		return 0, fmt.Errorf("checkpoint %s is at card %d of the load %+v, expected the load %+v", path, checkpoint.NextIndex, checkpoint.Load, l.getIdentity())
	}
	if err := l.checkLoadedSample(ctx, checkpoint.NextIndex); err != nil {
		return 0, fmt.Errorf("check the cards before checkpoint %s: %w", path, err)
	}
	return checkpoint.NextIndex, nil
}

// checkLoadedSample detects a checkpoint that has outlived the data of its cluster.
func (l *loader) checkLoadedSample(ctx context.Context, endIndex uint64) error {
	const sampleCount = 100
	err := l.executeAll(ctx, readBackWindow, func(yield func(request) bool) {
		for index := uint64(0); index < endIndex; index++ {
			if r, isLocal := l.getRequest(purchaseReadCommand, index); isLocal {
				if index += endIndex / sampleCount; !yield(r) {
					return
				}
			}
		}
	})
	if violation := l.describeFirstViolation(); err == nil && violation != "" {
		return errors.New("the cluster lacks some of them" + violation + "; delete the checkpoint to load them again")
	}
	return err
}
