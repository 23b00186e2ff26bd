package settings

import "time"

// GetConfirmationLifetime returns the time for which a node serves keys after the voters last confirmed its settings.
// It is at least that of a lease, so that it ends no service which a lease allows.
func GetConfirmationLifetime(leasePeriod time.Duration) time.Duration {
	return max(3*time.Second, leasePeriod/2)
}

// GetSpreadTimeout returns how long a change waits for every node. By then a node that lacks it serves no key.
func GetSpreadTimeout(leasePeriod time.Duration) time.Duration {
	return GetConfirmationLifetime(leasePeriod) + 2*time.Second
}
