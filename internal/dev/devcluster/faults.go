package devcluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/dev/diskfault"
	"github.com/leasekv/leasekv/internal/dev/wan"
)

// drainTimeout bounds the graceful stop of one node.
const drainTimeout = 30 * time.Second

// KillNode sends SIGKILL to a node and waits for it to exit. It does nothing to a node that is not running.
func (m *Manifest) KillNode(ctx context.Context, name string) error {
	return m.terminateNode(ctx, name, requestTimeout, syscall.SIGKILL)
}

// StopNode stops a node gracefully and waits for it to exit. It does nothing to a node that is not running.
func (m *Manifest) StopNode(ctx context.Context, name string) error {
	return m.terminateNode(ctx, name, drainTimeout, syscall.SIGTERM, syscall.SIGCONT)
}

func (m *Manifest) terminateNode(ctx context.Context, name string, timeout time.Duration, signals ...syscall.Signal) error {
	node, err := m.updateNode(name, func(current *Manifest, node *Node) error {
		node.IsPaused = false
		return current.sendSignals(node, signals...)
	})
	if err != nil {
		return err
	}
	return m.waitForExit(ctx, node, timeout)
}

// StartNode starts a node that is not running, under the faults in force, and waits for its admin port to
// answer. It does not wait for the node to be ready, which a fault may prevent.
func (m *Manifest) StartNode(ctx context.Context, name string) error {
	node, err := m.updateNode(name, (*Manifest).startProcess)
	if err != nil {
		return err
	}
	return m.runWhileAlive(ctx, []Node{*node}, listenTimeout, func(ctx context.Context) error {
		return retry.WaitUntil(ctx, func() error {
			_, err := m.GetNodeStatus(ctx, node)
			return err
		})
	})
}

// PauseNode suspends a node with SIGSTOP.
func (m *Manifest) PauseNode(ctx context.Context, name string) error {
	_, err := m.updateNode(name, func(current *Manifest, node *Node) error {
		if err := current.setPaused(node, true, syscall.SIGSTOP); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		// SIGSTOP takes effect asynchronously.
		return retry.WaitUntil(ctx, func() error { return checkSuspended(node.PID) })
	})
	return err
}

// ResumeNode continues a paused node and gives it the faults in force.
func (m *Manifest) ResumeNode(ctx context.Context, name string) error {
	_, err := m.updateNode(name, func(current *Manifest, node *Node) error {
		faults, err := ReadFaults(current.getPath(faultsFileName))
		if err != nil {
			return err
		}
		if err := current.setPaused(node, false, syscall.SIGCONT); err != nil {
			return err
		}
		return current.sendFaults(ctx, node, faults)
	})
	return err
}

func (m *Manifest) setPaused(node *Node, isPaused bool, signal syscall.Signal) error {
	if !m.IsRunning(node) {
		return fmt.Errorf("node %s is not running", node.Name)
	}
	node.IsPaused = isPaused
	return m.sendSignals(node, signal)
}

// updateNode calls update under the control lock, then writes the manifest. It does so after a failure too,
// because the process may have changed state before it.
func (m *Manifest) updateNode(name string, update func(current *Manifest, node *Node) error) (node *Node, err error) {
	err = m.runLocked(func(current *Manifest) error {
		if node, err = current.FindNode(name); err != nil {
			return err
		}
		return errors.Join(update(current, node), current.writeFile())
	})
	return node, err
}

// PartitionSites cuts the given sites off from all others. They still reach each other.
func (m *Manifest) PartitionSites(ctx context.Context, sites ...string) error {
	return m.updateFaults(ctx, func(faults *wan.Faults, topology *wan.Topology) error {
		return faults.AddPartition(topology, sites)
	})
}

// CutLink drops the traffic from one site to another, in that direction only.
func (m *Manifest) CutLink(ctx context.Context, fromSite, toSite string) error {
	return m.updateFaults(ctx, func(faults *wan.Faults, _ *wan.Topology) error {
		faults.AddCut(fromSite, toSite)
		return nil
	})
}

// CutLinks cuts several links at once. A link that several calls have cut stays cut until each is undone by RestoreLinks.
func (m *Manifest) CutLinks(ctx context.Context, cuts []wan.Link) error {
	return m.updateFaults(ctx, func(faults *wan.Faults, _ *wan.Topology) error {
		faults.Cuts = append(faults.Cuts, cuts...)
		return nil
	})
}

// RestoreLinks undoes one call of CutLinks.
func (m *Manifest) RestoreLinks(ctx context.Context, cuts []wan.Link) error {
	return m.updateFaults(ctx, func(faults *wan.Faults, _ *wan.Topology) error {
		for _, cut := range cuts {
			if index := slices.Index(faults.Cuts, cut); index >= 0 {
				faults.Cuts = slices.Delete(faults.Cuts, index, index+1)
			}
		}
		return nil
	})
}

// DelayLink adds milliseconds to the traffic of link. Zero restores it.
func (m *Manifest) DelayLink(ctx context.Context, link wan.Link, milliseconds float64) error {
	return m.updateFaults(ctx, func(faults *wan.Faults, topology *wan.Topology) error {
		faults.SetDelay(link, milliseconds)
		return topology.CheckLink(link)
	})
}

// SlowSite adds milliseconds to every round trip of a site. Zero restores it.
func (m *Manifest) SlowSite(ctx context.Context, site string, milliseconds float64) error {
	return m.updateFaults(ctx, func(faults *wan.Faults, topology *wan.Topology) error {
		faults.SetSlow(site, milliseconds)
		return topology.CheckSites(site)
	})
}

// MakeHalfOpen makes the current TCP connections between site and the other sites discard their bytes.
func (m *Manifest) MakeHalfOpen(ctx context.Context, site string) error {
	return m.updateFaults(ctx, func(faults *wan.Faults, topology *wan.Topology) error {
		faults.MakeHalfOpen(site)
		return topology.CheckSites(site)
	})
}

// SetFilter replaces the filter of the traffic between site and the other sites.
func (m *Manifest) SetFilter(ctx context.Context, site string, filter wan.Filter) error {
	return m.updateFaults(ctx, func(faults *wan.Faults, topology *wan.Topology) error {
		faults.SetFilter(site, filter)
		return topology.CheckSites(site)
	})
}

// SetLoss sets the packet loss between sites.
func (m *Manifest) SetLoss(ctx context.Context, percent float64) error {
	return m.updateFaults(ctx, func(faults *wan.Faults, _ *wan.Topology) error {
		faults.SetLoss(percent)
		return nil
	})
}

// SetClockOffset steps the wall clock of a node to an offset. Zero restores it.
func (m *Manifest) SetClockOffset(ctx context.Context, name string, milliseconds float64) error {
	return m.updateFaults(ctx, func(faults *wan.Faults, _ *wan.Topology) error {
		faults.SetClockOffset(name, milliseconds)
		_, err := m.FindNode(name)
		return err
	})
}

// SetPausingClock sets whether a node's clocks stop while it is paused, as under some hypervisors. It applies from the node's next start.
func (m *Manifest) SetPausingClock(ctx context.Context, name string, isSet bool) error {
	return m.updateFaults(ctx, func(faults *wan.Faults, _ *wan.Topology) error {
		faults.SetPausingClock(name, isSet)
		_, err := m.FindNode(name)
		return err
	})
}

// SetDiskFault sets the fault of the disk under the log and the store of a node. It outlasts a restart.
func (m *Manifest) SetDiskFault(ctx context.Context, name string, fault diskfault.Fault) error {
	return m.updateFaults(ctx, func(faults *wan.Faults, _ *wan.Topology) error {
		faults.SetDiskFault(name, fault)
		_, err := m.FindNode(name)
		return err
	})
}

// HealNetwork ends partitions, cuts, added delay and loss.
func (m *Manifest) HealNetwork(ctx context.Context) error {
	return m.updateFaults(ctx, func(faults *wan.Faults, _ *wan.Topology) error {
		faults.HealNetwork()
		return nil
	})
}

// ReadFaults reads a faults.json file.
func ReadFaults(path string) (faults wan.Faults, err error) {
	err = readJSON(path, &faults)
	return faults, err
}

// updateFaults writes the new faults for nodes that start or resume later, then sends them to all others.
func (m *Manifest) updateFaults(ctx context.Context, update func(*wan.Faults, *wan.Topology) error) error {
	return m.runLocked(func(current *Manifest) error {
		topology, err := wan.LoadTopology(current.GetTopologyPath())
		if err != nil {
			return err
		}
		path := current.getPath(faultsFileName)
		faults, err := ReadFaults(path)
		if err != nil {
			return err
		}
		if err := update(&faults, topology); err != nil {
			return err
		}
		if err := faults.Validate(topology); err != nil {
			return err
		}
		if err := writeJSON(path, faults); err != nil {
			return err
		}
		return admin.CallEach(current.Nodes, func(_ int, node Node) error { return current.sendFaults(ctx, &node, faults) })
	})
}

// sendFaults retries, because the node may be starting or exiting.
func (m *Manifest) sendFaults(ctx context.Context, node *Node, faults wan.Faults) error {
	client, err := m.NewAdminClient(node)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return retry.WaitUntil(ctx, func() error {
		if node.IsPaused || !m.IsRunning(node) {
			return nil
		}
		if err := client.SetFaults(ctx, faults); err != nil {
			return fmt.Errorf("send faults to node %s: %w", node.Name, err)
		}
		return nil
	})
}
