package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/leasekv/leasekv/internal/base/logqueue"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
	"github.com/leasekv/leasekv/internal/dev/wan"
	"github.com/leasekv/leasekv/internal/node"
)

type serveCommand struct {
	ConfigPath       string     `name:"config" default:"cluster.toml" help:"Configuration of the cluster."`
	Name             string     `name:"node" required:"" placeholder:"NAME" help:"Name of this node in the configuration."`
	DataDirectory    string     `name:"data-dir" required:"" placeholder:"DIR" help:"Directory of this node's data."`
	RuntimeDirectory string     `name:"runtime-dir" placeholder:"DIR" help:"Directory of the restart counter. It must never be restored from a backup (default: under /run, $$XDG_RUNTIME_DIR or /dev/shm)."`
	IsRestored       bool       `name:"restored" help:"The data directory comes from a backup or a snapshot, so its log may lack acknowledged writes. Pass this at the first start only."`
	IsInsecure       bool       `name:"insecure" help:"Allow addresses other than loopback in a cluster without TLS and users."`
	TopologyPath     string     `name:"emulate-wan" placeholder:"FILE" help:"For testing: emulate the delays of this topology, and enable the fault controls."`
	LogFormat        string     `enum:"text,json" default:"text" env:"LEASEKV_LOG_FORMAT" help:"Format of the log on standard error: text or json."`
	LogLevel         slog.Level `default:"info" env:"LEASEKV_LOG_LEVEL" help:"Lowest level to log: debug, info, warn or error."`

	// The dev command sets these.
	FaultsPath         string        `name:"faults" hidden:""`
	ClockOffset        time.Duration `hidden:""`
	SupervisorLockPath string        `name:"supervisor-lock" hidden:""`
}

// errLogged means that the command has already logged the reason for its failure.
var errLogged = errors.New("the error is in the log")

func (c *serveCommand) Run(ctx context.Context) error {
	signal.Ignore(syscall.SIGPIPE) // Go otherwise ends the process when the reader of standard error has exited.
	logWriter := logqueue.NewWriter(os.Stderr)
	defer logWriter.Flush()
	handlerOptions := &slog.HandlerOptions{Level: c.LogLevel}
	var handler slog.Handler = slog.NewTextHandler(logWriter, handlerOptions)
	if c.LogFormat == "json" {
		handler = slog.NewJSONHandler(logWriter, handlerOptions)
	}
	slog.SetDefault(slog.New(handler).With("node", c.Name))
	err := redactCommandError(os.Args, c.runNode(ctx, logWriter))
	switch {
	case err == nil:
		return nil
	case c.LogFormat == "json":
		slog.Error("exiting", "error", err)
	default:
		fmt.Fprintln(logWriter, "leasekv: error:", err)
	}
	return errLogged
}

func (c *serveCommand) runNode(ctx context.Context, logWriter *logqueue.Writer) error {
	options, err := c.buildOptions()
	if err != nil {
		return err
	}
	if c.SupervisorLockPath != "" {
		go func() {
			err := devcluster.WaitForSupervisorExit(c.SupervisorLockPath)
			slog.Error("exiting because the dev command has exited", "error", err)
			logWriter.Flush()
			os.Exit(1)
		}()
	}
	options.GetDroppedLogLineCount = logWriter.GetDroppedCount
	return node.Run(ctx, options)
}

func (c *serveCommand) buildOptions() (options node.Options, err error) {
	options = node.Options{
		Name: c.Name, DataDirectory: c.DataDirectory, RuntimeDirectory: c.RuntimeDirectory, IsRestored: c.IsRestored,
		Version: getVersion(), Build: describeBuild(), ClockOffset: c.ClockOffset,
	}
	if c.DataDirectory == "" {
		return options, errors.New("--data-dir is empty")
	}
	if options.Config, err = config.Load(c.ConfigPath); err != nil {
		return options, err
	}
	if cluster := options.Config.Cluster; cluster.FindNode(c.Name) == nil {
		return options, fmt.Errorf("--node %q is not in %s, expected a name such as %q", c.Name, c.ConfigPath, cluster.Nodes[0].Name)
	}
	if err := options.Config.CheckLoopback(c.Name); err != nil && options.Config.CredentialsDirectory == "" {
		if !c.IsInsecure {
			return options, fmt.Errorf("%s: %w and credentials_dir is empty, so traffic is neither encrypted nor authenticated; pass --insecure on a trusted network", c.ConfigPath, err)
		}
		slog.Warn("traffic is neither encrypted nor authenticated")
	}
	if c.RuntimeDirectory == "" {
		if options.RuntimeDirectory, err = config.GetDefaultRuntimeDirectory(c.DataDirectory); err != nil {
			return options, err
		}
	}
	return options, c.loadEmulation(&options)
}

func (c *serveCommand) loadEmulation(options *node.Options) (err error) {
	if c.TopologyPath == "" {
		if c.FaultsPath != "" || c.ClockOffset != 0 {
			return errors.New("--faults and --clock-offset require --emulate-wan")
		}
		return nil
	}
	if options.Emulation, err = wan.LoadTopology(c.TopologyPath); err != nil {
		return err
	}
	for _, site := range options.Config.Cluster.Sites {
		if err := options.Emulation.CheckSites(site.Name); err != nil {
			return fmt.Errorf("--emulate-wan %s: %w", c.TopologyPath, err)
		}
	}
	if c.FaultsPath != "" {
		if options.Faults, err = devcluster.ReadFaults(c.FaultsPath); err != nil {
			return err
		}
	}
	return options.Faults.Validate(options.Emulation)
}
