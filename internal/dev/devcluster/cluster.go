package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/cluster/config"
)

const (
	defaultStartTimeout = 3 * time.Minute
	// stopTimeout bounds the graceful stop of the whole cluster, after which the nodes are killed.
	stopTimeout = 5 * time.Second
)

// Options configures Start. A zero field takes the value of the cluster that exists in Directory, or else a
// default. A field that contradicts the existing cluster is an error.
type Options struct {
	// Executable is the leasekv binary. The default is the running one.
	Executable string
	// Directory holds the cluster. The default is a temporary directory that Stop removes.
	Directory string
	// Topology is "world8" (the default), "world40" or the path of a topology file.
	Topology string
	// VoterSites, unless it is empty, replaces the voter sites of Topology.
	VoterSites []string
	// AsymmetrySeed, if positive, replaces the asymmetries of Topology: see wan.Topology.DrawAsymmetries.
	AsymmetrySeed int
	NodesPerSite  int
	RangeCount    int
	Keyspaces     []config.KeyspaceEntry
	// BasePort is the client port of the first node. By default free ports are chosen.
	BasePort int
	// Settings are KEY=VALUE assignments to cluster.toml. They persist in Directory.
	Settings []string
	// UsesTLS creates certificates and users in Directory.
	UsesTLS bool
	// NonVoterDirectory is a directory, such as a tmpfs mount, for the data of non-voter sites. Start creates it.
	NonVoterDirectory string
	// ProcessorCount is the GOMAXPROCS of each node. The default depends on the node count and the machine.
	ProcessorCount int
	StartTimeout   time.Duration
}

// Cluster is a running cluster. Its nodes exit when the process that started it does.
type Cluster struct {
	*Manifest
	supervisorLock *os.File
	isTemporary    bool
	stopOnce       sync.Once
	stopErr        error
}

// Start starts one process per node, bootstraps a new cluster, and returns once every node serves reads and
// writes. ctx covers only the start. On failure no process is left.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	cluster := &Cluster{isTemporary: options.Directory == ""}
	if err := resolveOptions(&options); err != nil {
		return nil, err
	}
	cluster.Manifest = &Manifest{Directory: options.Directory}
	if err := os.MkdirAll(cluster.getPath(lockDirectoryName), 0o755); err != nil {
		return nil, err
	}
	var err error
	cluster.supervisorLock, err = acquireLock(cluster.getSupervisorLockPath(), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, fmt.Errorf("a dev cluster is already running in %s", options.Directory)
	} else if err != nil {
		return nil, err
	}
	if err := cluster.startNodes(ctx, options); err != nil {
		// The manifest in memory has every PID even if it could not be written.
		return nil, errors.Join(err, cluster.signalAllAndWait(requestTimeout, syscall.SIGKILL), cluster.releaseDirectory())
	}
	return cluster, nil
}

// resolveOptions makes the paths absolute, since nodes may be restarted from another working directory.
func resolveOptions(options *Options) (err error) {
	if options.ProcessorCount < 0 {
		return fmt.Errorf("processor count is %d, expected at least 1", options.ProcessorCount)
	}
	if options.Executable == "" {
		if options.Executable, err = os.Executable(); err != nil {
			return err
		}
	}
	if options.Directory == "" {
		if options.Directory, err = os.MkdirTemp("", "leasekv-dev-"); err != nil {
			return err
		}
	}
	for _, path := range []*string{&options.Executable, &options.Directory, &options.NonVoterDirectory} {
		if *path != "" {
			if *path, err = filepath.Abs(*path); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *Cluster) startNodes(ctx context.Context, options Options) error {
	if HasCluster(c.Directory) {
		existing, err := LoadManifest(c.Directory)
		if err != nil {
			return err
		}
		c.Manifest = existing
		// A paused node cannot notice that its supervisor has exited.
		if err := c.signalAllAndWait(requestTimeout, syscall.SIGKILL); err != nil {
			return err
		}
	}
	configuration, err := c.prepareDirectory(options)
	if err != nil {
		return err
	}
	if err := c.writeFile(); err != nil {
		return err
	}
	if err := c.runLocked(func(*Manifest) error {
		for index := range c.Nodes {
			if err := c.startProcess(&c.Nodes[index]); err != nil {
				return err
			}
		}
		return c.writeFile()
	}); err != nil {
		return err
	}
	return c.runWhileAlive(ctx, c.Nodes, cmp.Or(options.StartTimeout, defaultStartTimeout), func(ctx context.Context) error {
		if err := c.bootstrapOnce(ctx, configuration); err != nil {
			return err
		}
		return c.WaitUntilReady(ctx)
	})
}

// bootstrapOnce never bootstraps a directory twice: emptied data directories must not become a new cluster.
func (c *Cluster) bootstrapOnce(ctx context.Context, configuration *config.Config) error {
	if c.IsBootstrapped {
		return nil
	}
	// An earlier start may have been interrupted between bootstrap and the update of the manifest.
	if _, err := admin.BootstrapCluster(ctx, configuration); err != nil && !errors.Is(err, admin.ErrAlreadyBootstrapped) {
		return err
	}
	c.IsBootstrapped = true
	return c.runLocked(func(current *Manifest) error {
		current.IsBootstrapped = true
		return current.writeFile()
	})
}

// Stop stops every node, including restarted ones, and removes the directory if it is temporary.
// Further calls return the same result.
func (c *Cluster) Stop() error {
	c.stopOnce.Do(func() {
		err := c.runLocked(func(current *Manifest) error {
			if current.signalAllAndWait(stopTimeout, syscall.SIGTERM, syscall.SIGCONT) == nil {
				return nil
			}
			return current.signalAllAndWait(requestTimeout, syscall.SIGKILL)
		})
		c.stopErr = errors.Join(err, c.releaseDirectory())
	})
	return c.stopErr
}

// Remove stops the cluster and deletes Directory, the non-voter data and the runtime directories.
func (c *Cluster) Remove() error { return errors.Join(c.Stop(), c.removeFiles()) }

func (c *Cluster) releaseDirectory() error {
	err := releaseLock(c.supervisorLock)
	if c.isTemporary {
		return errors.Join(err, c.removeFiles())
	}
	return err
}

func (c *Cluster) removeFiles() error {
	runtimeDirectory, err := config.GetDefaultRuntimeDirectory(c.Directory)
	return errors.Join(err, os.RemoveAll(runtimeDirectory), os.RemoveAll(c.NonVoterDirectory), os.RemoveAll(c.Directory))
}
