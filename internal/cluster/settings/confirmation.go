package settings

import "time"

const (
	// ConfirmationLifetime is the time for which a node serves keys after the voters last confirmed its settings.
	ConfirmationLifetime = 3 * time.Second
	// SpreadTimeout is how long a change waits for every node. It exceeds ConfirmationLifetime by the time to reach the voters.
	SpreadTimeout = 5 * time.Second
)

// GetNodeQuorumSize returns how many of nodeCount nodes confirm the settings without the voters of the membership record:
// a majority, but one of two, so that no single machine stops the ranges of the others.
func GetNodeQuorumSize(nodeCount int) int {
	if nodeCount == 2 {
		return 1
	}
	return nodeCount/2 + 1
}
