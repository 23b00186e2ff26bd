package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/config"
)

type bootstrapCommand struct {
	ConfigPath   string        `name:"config" default:"cluster.toml" help:"The configuration that the nodes were started with."`
	Timeout      time.Duration `default:"1m" help:"How long to wait for every node to answer."`
	NotInstalled []string      `placeholder:"NODE|SITE" help:"Non-voters that have never run, and need not answer. Never name one that may have data."`
}

func (c *bootstrapCommand) Run(ctx context.Context, output io.Writer) error {
	configuration, err := config.Load(c.ConfigPath)
	if err != nil {
		return err
	}
	if err := configuration.CheckNoChangeMarker(filepath.Dir(c.ConfigPath)); err != nil && configuration.Cluster.Version == 1 {
		return fmt.Errorf("%w: %w", admin.ErrAlreadyBootstrapped, err)
	}
	if err := configuration.CheckBootstrapDeadline(time.Now()); err != nil && configuration.Cluster.Version == 1 {
		return fmt.Errorf("%s: %w", c.ConfigPath, err)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, c.Timeout, fmt.Errorf("--timeout of %v exceeded", c.Timeout))
	defer cancel()
	clusterID, err := admin.BootstrapCluster(ctx, configuration, c.NotInstalled...)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(output, "created cluster %016x with %d ranges\n", clusterID, configuration.Cluster.RangeCount)
	// The other kinds of problem are normal until the nodes have connected.
	lastingKinds := []status.ProblemKind{status.NoClockSource, status.SlowDisk, status.VersionMismatch, status.CertificateMismatch, status.SettingsMismatch}
	findings := admin.CollectReport(ctx, configuration.Cluster, admin.NewToolConnector(configuration), 2*time.Second).Findings
	findings = slices.DeleteFunc(findings, func(finding admin.Finding) bool { return !slices.Contains(lastingKinds, finding.Kind) })
	fmt.Fprint(os.Stderr, formatFindings(findings, true))
	return err
}
