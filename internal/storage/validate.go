package storage

import (
	"fmt"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// MaxMetadataBytes is the size limit of RangeState.Metadata.
const MaxMetadataBytes = 64 << 10

// ValidateRangeID returns an error unless rangeID is below the highest possible range count.
func ValidateRangeID(rangeID topology.RangeID) error {
	if rangeID >= topology.SlotCount {
		return fmt.Errorf("range ID %d exceeds the maximum %d", rangeID, topology.SlotCount-1)
	}
	return nil
}

// ValidateUpdates returns an error if Store.Apply must reject updates.
func ValidateUpdates(updates []Update) error {
	for index := range updates {
		update := &updates[index]
		if err := ValidateRangeID(update.Range); err != nil {
			return err
		}
		if len(update.Metadata) > MaxMetadataBytes {
			return fmt.Errorf("metadata of range %d has %d bytes, above the maximum %d",
				update.Range, len(update.Metadata), MaxMetadataBytes)
		}
	}
	return nil
}
