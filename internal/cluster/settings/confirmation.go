package settings

import "time"

const (
	// ConfirmationLifetime is the time for which a node serves keys after the voters last confirmed its settings.
	ConfirmationLifetime = 3 * time.Second
	// SpreadTimeout is how long a change waits for every node. It exceeds ConfirmationLifetime by the time to reach the voters.
	SpreadTimeout = 5 * time.Second
)
