package routing

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/residency"
	"github.com/leasekv/leasekv/internal/redis/slotmap"
)

// A request's keyspace is determined when it starts, but the keyspaces, their sites and the home site can change before any attempt.
// CheckTarget therefore precedes each attempt.

// KeylessSlot is the slot of a command that has no key and returns none, so that any site may get it.
const KeylessSlot Slot = topology.SlotCount

// confirmationLifetime is the time for which a node's answer shows that the Router knows the current keyspaces.
const confirmationLifetime = 4 * probeInterval

const renewalPollInterval = 5 * time.Millisecond

const (
	errUnconfirmedRoutes protocol.Error = "LOADING no node has confirmed which sites may get the command's keys"
	errKeyspacesChanged  protocol.Error = "TRYAGAIN the keyspaces have changed since the start of the command"
)

// KeyspaceVersion is an instant. A request with that version was located with the keyspaces that the Router knew then.
type KeyspaceVersion instant

// GetKeyspaceVersion returns a value that changes whenever the Router learns of a further keyspace.
func (r *Router) GetKeyspaceVersion() KeyspaceVersion {
	if table := r.keyspaces.Load(); table != nil {
		return table.addedAt[len(table.addedAt)-1]
	}
	return 0
}

// recordConfirmation follows the publication of the keyspaces in routes, which were requested at requestedAt. It requires the mutex.
// A node that serves has leases, and so the current configuration. Any other may be partitioned, and confirms only the role of its own site.
func (r *Router) recordConfirmation(source *site, routes slotmap.Routes, requestedAt instant) {
	if !routes.HasConfirmedConfiguration() || r.rankedSites.Load() == nil {
		return
	}
	until := int64(requestedAt + confirmationLifetime)
	if source.confirmedUntil.Store(max(source.confirmedUntil.Load(), until)); routes.CanServeAnyKeyspace() {
		r.confirmedUntil.Store(max(r.confirmedUntil.Load(), until))
	}
	if r.firstConfirmedAt.CompareAndSwap(0, int64(readClock())) {
		close(r.hasConfirmation)
	}
}

func (r *Router) isSiteConfirmed(s *site) bool {
	return int64(readClock()) < max(r.confirmedUntil.Load(), s.confirmedUntil.Load())
}

// IsStarting reports whether WaitForConfirmation would block.
func (r *Router) IsStarting() bool {
	if r.firstConfirmedAt.Load() != 0 {
		return false
	}
	select {
	case <-r.hasSurvey:
		return false
	default:
		return true
	}
}

// WaitForConfirmation returns once a node with a confirmed configuration has answered, every site was asked, or ctx has ended.
func (r *Router) WaitForConfirmation(ctx context.Context) {
	select {
	case <-r.hasConfirmation:
	case <-r.hasSurvey:
	case <-ctx.Done():
	}
}

// IsRenewalPending reports whether the confirmation had lapsed at time t although no probe has failed, as after a pause of this process.
func (r *Router) IsRenewalPending(t time.Time) bool {
	if int64(t.Sub(clockOrigin)) < r.confirmedUntil.Load() {
		return false
	}
	return slices.ContainsFunc(r.listSitesInUse(), func(s *site) bool {
		return slices.ContainsFunc(s.table.Load().nodes, func(n *Node) bool { return n.probe.isConfirming.Load() })
	})
}

// WaitForRenewal returns once IsRenewalPending is false for the current time, or at deadline.
func (r *Router) WaitForRenewal(deadline time.Time) {
	for now := time.Now(); now.Before(deadline) && r.ctx.Err() == nil && r.IsRenewalPending(now); now = time.Now() {
		time.Sleep(renewalPollInterval)
	}
}

// confirmRoutes asks for the routes on a new connection for requests, if the probes have no user that the nodes accept.
func (r *Router) confirmRoutes(ctx context.Context, c *connection, n *Node) error {
	if r.options.GetProbeIdentity != nil || r.isSiteConfirmed(n.site) {
		return nil
	}
	defer context.AfterFunc(ctx, c.closeSocket)()
	routes, roundTrip, err := r.queryRoutes(c, n)
	if err == nil {
		r.recordAnswer(routes, roundTrip)
	} else if _, isReply := errors.AsType[protocol.Error](err); !isReply {
		return err
	}
	return c.SetDeadline(time.Time{})
}

// CheckTarget returns an error reply unless target may get a request for slot now. After WRONGSITE, no other node may get it either.
func (r *Router) CheckTarget(slot Slot, target *Node, version KeyspaceVersion) error {
	if slot == KeylessSlot {
		return nil
	}
	// The confirmation is read before the keyspaces that it covers.
	isHome, firstConfirmedAt := target.site == r.getSites()[0], KeyspaceVersion(r.firstConfirmedAt.Load())
	isLocal := isHome && r.options.Site != "" // The request leaves no site.
	isConfirmed := isLocal || isHome && firstConfirmedAt != 0 || r.isSiteConfirmed(target.site)
	if table := r.keyspaces.Load(); table != nil {
		switch id := slot.GetKeyspace(); id {
		case topology.GlobalKeyspace:
			// The keys may belong to any later keyspace. Those of one that was created after the first confirmation were global for the home site.
			for index, addedAt := range table.addedAt {
				if addedAt > version && !isLocal && (!isHome || addedAt <= firstConfirmedAt) && !table.cluster.Keyspaces[index].IsServedAt(target.site.name) {
					return errKeyspacesChanged
				}
			}
		case scannedKeyspaces:
			if !slices.Contains(table.scanSites, target.site) {
				return errKeyspacesChanged
			}
		default:
			if err := r.CheckKeyspace(&residency.Locator{Cluster: &table.cluster, Keyspace: id}); err != nil {
				return err
			} else if !table.cluster.GetKeyspace(id).IsServedAt(target.site.name) {
				return errKeyspacesChanged
			}
		}
	}
	if !isConfirmed {
		return errUnconfirmedRoutes
	}
	return nil
}

// isWrongSite takes a result of CheckTarget.
func isWrongSite(err error) bool {
	return err != nil && !errors.Is(err, errKeyspacesChanged) && !errors.Is(err, errUnconfirmedRoutes)
}

// selectPermittedNode is selectNodeWith among the nodes that CheckTarget accepts. Without one, it returns the first error of that, if any.
func (r *Router) selectPermittedNode(selectAmong nodeSelector, slot Slot, tried []*Node, version KeyspaceVersion) (_ *Node, firstErr error) {
	for tried = slices.Clip(tried); ; {
		target := r.selectNodeWith(selectAmong, slot, tried)
		if target == nil {
			return nil, firstErr
		}
		err := r.CheckTarget(slot, target, version)
		if err == nil {
			return target, nil
		}
		tried, firstErr = append(tried, target), cmp.Or(firstErr, err)
	}
}

// SelectPermittedNode is SelectOrderedNode among the nodes that CheckTarget accepts. Without one, it returns the first error of that, if any.
func (r *Router) SelectPermittedNode(slot Slot, tried []*Node, version KeyspaceVersion) (*Node, error) {
	return r.selectPermittedNode(selectAvailableNode, slot, tried, version)
}

func (read *Read) getKeyspaceVersion() KeyspaceVersion {
	if read.Relay != nil {
		return read.KeyspaceVersion
	}
	return KeyspaceVersion(read.startedAt)
}

// selectTarget returns the node for the next attempt of read, or nil.
func (r *Reader) selectTarget(read *Read) (*Node, error) {
	return r.router.selectPermittedNode(selectResponsiveNode, read.Slot, read.triedNodes, read.getKeyspaceVersion())
}

// permitAttempt reports whether the awaited attempt of write may be sent to target. Otherwise that attempt fails, without effect.
func (w *Writer) permitAttempt(write *Write, target *Node, now instant) bool {
	err := w.router.CheckTarget(write.Slot, target, KeyspaceVersion(write.startedAt))
	if err == nil {
		return true
	}
	if isWrongSite(err) {
		write.stopAttempts(err)
	}
	write.abandonAttempt(cmp.Or(write.lastFailure, err))
	w.advanceWrite(write, now)
	return false
}
