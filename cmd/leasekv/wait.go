package main

import (
	"context"
	"fmt"
	"time"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/cluster/config"
)

type waitCommand struct {
	ConfigPath       string        `name:"config" default:"cluster.toml" help:"Configuration of the cluster."`
	StoppedNodeName  string        `name:"to-stop" xor:"node" placeholder:"NODE" help:"Wait until this node can be stopped safely. Its own state is ignored."`
	UpgradedNodeName string        `name:"upgraded" xor:"node" placeholder:"NODE" help:"Fail unless this node then runs the version of this command."`
	Timeout          time.Duration `default:"5m" help:"How long to wait."`
}

func (c *waitCommand) Run(ctx context.Context) error {
	const nodeTimeout = 5 * time.Second
	configuration, err := config.Load(c.ConfigPath)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, c.Timeout, fmt.Errorf("--timeout of %v exceeded", c.Timeout))
	defer cancel()
	connector := admin.NewToolConnector(configuration)
	var report admin.Report
	err = retry.WaitUntil(ctx, func() error {
		report = admin.CollectReport(ctx, configuration.Cluster, connector, nodeTimeout)
		return report.CheckHealthy(c.StoppedNodeName)
	})
	switch {
	case err == nil && c.StoppedNodeName != "":
		return report.CheckVoterRedundancy(c.StoppedNodeName)
	case err == nil && c.UpgradedNodeName != "":
		return report.CheckNodeVersion(c.UpgradedNodeName, getVersion())
	}
	return err
}
