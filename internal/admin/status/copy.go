package status

import (
	"fmt"
	"math"
	"time"
)

// CopyProgress describes the copy of whole ranges to a node. It is zero while none is in progress.
type CopyProgress struct {
	CopiedRangeCount   int `json:"copied_range_count"`
	UncopiedRangeCount int `json:"uncopied_range_count"`
	// CopyBytesPerSecond is the mean since the start of the copy.
	CopyBytesPerSecond float64 `json:"copy_bytes_per_second"`
	// CopyRemainingSeconds is an estimate, or zero until a range is copied.
	CopyRemainingSeconds float64 `json:"copy_remaining_seconds"`
}

// DescribeCopy requires a copy that is in progress.
func (p CopyProgress) DescribeCopy() string {
	text := fmt.Sprintf("copied %d of %d ranges at %.0f MB/s", p.CopiedRangeCount, p.CopiedRangeCount+p.UncopiedRangeCount, p.CopyBytesPerSecond/1e6)
	if p.CopiedRangeCount == 0 {
		return text
	}
	return fmt.Sprintf("%s, about %v remaining", text, time.Duration(math.Ceil(p.CopyRemainingSeconds))*time.Second)
}
