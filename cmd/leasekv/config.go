package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// settingsFlags are the flags of the config and upgrade commands.
type settingsFlags struct {
	ConfigPath string `name:"config" default:"cluster.toml" help:"Configuration of the cluster."`
	IsJSON     bool   `name:"json" help:"Print JSON."`
}

type configCommand struct {
	settingsFlags

	Get struct {
		Key string `arg:"" optional:"" help:"Print only the value of this setting."`
	} `cmd:"" help:"Show the cluster-wide settings."`
	Set struct {
		settingsChangeFlags
		Assignments []string `arg:"" name:"key=value" sep:"none" help:"lease_period, standby_delay, leader_sites or a key of [visibility], such as visibility.mode=recent."`
	} `cmd:"" help:"Change settings at every node, without a restart."`
}

func (c *configCommand) Run(ctx context.Context, command *kong.Context, output io.Writer) error {
	if command.Selected().Name == "set" {
		return c.runChange(ctx, output, c.Set.settingsChangeFlags, settings.Change{Assignments: c.Set.Assignments})
	}
	configuration, err := config.Load(c.ConfigPath)
	if err != nil {
		return err
	}
	client := connectToSettings(ctx, configuration)
	view, err := client.getView(ctx)
	if err != nil {
		return err
	}
	values := view.Values
	values["cluster_version"], values["max_lease_period"] = client.getClusterVersion(), view.MaxLeasePeriod
	keys := slices.Sorted(maps.Keys(values))
	var rows [][]any
	for _, key := range keys {
		switch {
		case key == c.Get.Key:
			rows = append(rows, []any{settings.FormatValue(values[key])})
		case c.Get.Key == "" || strings.HasPrefix(key, c.Get.Key+"."):
			rows = append(rows, []any{key, settings.FormatValue(values[key])})
		default:
			delete(values, key)
		}
	}
	if len(rows) == 0 {
		return fmt.Errorf("%.80q is not a cluster-wide setting, expected one of %s", c.Get.Key, strings.Join(keys, ", "))
	}
	return printListing(output, c.IsJSON, values, rows)
}

func (f *settingsFlags) runChange(ctx context.Context, output io.Writer, flags settingsChangeFlags, change settings.Change) error {
	configuration, err := config.Load(f.ConfigPath)
	if err != nil {
		return err
	}
	client := connectToSettings(ctx, configuration)
	result, err := client.applyChange(ctx, flags, change)
	if err != nil {
		return err
	}
	if f.IsJSON {
		err = json.NewEncoder(output).Encode(result)
	} else {
		_, err = io.WriteString(output, client.describeResult(change, result))
	}
	return errors.Join(err, checkReached(result))
}

type upgradeCommand struct {
	settingsFlags

	Finish settingsChangeFlags `cmd:"" help:"Turn on the features of this release, once every node runs it. No downgrade is possible afterwards."`
}

func (c *upgradeCommand) Run(ctx context.Context, output io.Writer) error {
	return c.runChange(ctx, output, c.Finish, settings.Change{ClusterVersion: topology.LatestClusterVersion})
}
