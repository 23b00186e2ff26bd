package config

import (
	"fmt"
	"time"
)

// bootstrapPeriod is the time for the installation of a new cluster. Afterwards, nodes that have lost their disks cannot be
// taken for new ones.
const bootstrapPeriod = 24 * time.Hour

// NewBootstrapDeadline returns the bootstrap_before of a cluster whose file is written at now.
func NewBootstrapDeadline(now time.Time) time.Time {
	return now.Add(bootstrapPeriod).UTC().Truncate(time.Second)
}

// CheckBootstrapDeadline returns an error if bootstrap_before has passed. Only a file without a deployment_id may omit it: one that
// has the ID and no deadline is from the init of an earlier release, so its cluster probably exists.
func (c *Config) CheckBootstrapDeadline(now time.Time) error {
	deadline := c.file.BootstrapBefore
	if now.Before(deadline) || deadline.IsZero() && c.DeploymentID == 0 {
		return nil
	}
	cause := "the file has a deployment_id and no bootstrap_before"
	if !deadline.IsZero() {
		cause = fmt.Sprintf("bootstrap_before of %s has passed", deadline.Format(time.RFC3339))
	}
	return fmt.Errorf("%s, so this cluster may exist already; if its nodes have lost their data, run leasekv recover; "+
		"if it has never run, set bootstrap_before = %s above the file's first table", cause, NewBootstrapDeadline(now).Format(time.RFC3339))
}
