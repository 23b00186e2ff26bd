package status

import "cmp"

// Exclusion says whether the voters exclude a node because it does not keep up with the writes.
type Exclusion struct {
	IsExcluded bool `json:"is_excluded"`
	// ExclusionCause is a key of exclusionDetails, or empty.
	ExclusionCause string `json:"exclusion_cause,omitempty"`
}

var exclusionDetails = map[string]string{
	"cpu":        "it is short of CPU time",
	"network":    "its network delivers the writes too slowly",
	"disk":       "its disk stores the writes too slowly",
	"round_trip": "its round trips to the voters are too long for lease_period",
	"lag":        "its copy is behind",
}

func (e Exclusion) describeExclusion() string {
	return "excluded because " + cmp.Or(exclusionDetails[e.ExclusionCause], e.ExclusionCause)
}

func (e Exclusion) diagnoseExclusion() []Problem {
	if !e.IsExcluded {
		return nil
	}
	return []Problem{{Kind: Excluded, Detail: e.describeExclusion()}}
}
