package proxy

import (
	"context"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/residency"
	"github.com/leasekv/leasekv/internal/redis/resp"
	"github.com/leasekv/leasekv/internal/redis/routing"
)

// getKeylessSlot is noSlot for a command that has no order, but may send or return keys of keyspace.
func getKeylessSlot(keyspace topology.KeyspaceID) routing.Slot {
	return routing.NewSlot(keyspace, noSlot.GetHashSlot()+1)
}

// adoptKeyspaces precedes the location of a command. A new keyspace changes the slots of its keys, so the earlier commands end first.
func (s *session) adoptKeyspaces() {
	router := s.proxy.router
	if router.IsStarting() && !s.hasAwaitedRoutes {
		s.hasAwaitedRoutes = true
		s.runUnlocked(func() {
			ctx, cancel := context.WithTimeout(router.GetContext(), s.proxy.options.AnswerTimeout/4)
			defer cancel()
			router.WaitForConfirmation(ctx)
		})
	}
	if router.IsRenewalPending(s.receivedAt) { // The proxy does not retry, so its commands would lose the fallback sites.
		deadline := s.receivedAt.Add(s.proxy.options.AnswerTimeout / 4)
		s.runUnlocked(func() { router.WaitForRenewal(deadline) })
	}
	if version := router.GetKeyspaceVersion(); version != s.keyspaceVersion {
		s.waitUntil(func() bool { return len(s.calls.elements) == 0 })
		s.keyspaceVersion = version
		s.relocateTransaction()
	}
}

// relocateTransaction locates the queued commands again. It fails a watch, whose keys only the node knows.
func (s *session) relocateTransaction() {
	if s.watchLink != nil {
		s.endWatch()
		s.hasWatchFailed = true
	}
	if t := s.transaction; t != nil && hasKeys(t.slot) {
		locator := s.proxy.router.NewLocator()
		for arguments := range iterateCommands(t.payload) {
			command.FindSpec(arguments[0]).LocateKeys(&locator, arguments)
		}
		t.slot, t.keyspaceError = routing.NewSlot(locator.Keyspace, t.slot.GetHashSlot()), s.proxy.router.CheckKeyspace(&locator)
	}
}

// locateCommand is getSlot. It refuses a command whose keys could otherwise reach a site outside their keyspace.
func (s *session) locateCommand(spec *command.Spec, arguments [][]byte) (routing.Slot, error) {
	if spec.FirstKey != 0 {
		s.adoptKeyspaces()
	}
	locator := s.proxy.router.NewLocator()
	if locator.Cluster != nil {
		spec.LocateKeys(&locator, arguments)
	}
	return getSlot(locator.Keyspace, spec, arguments), s.proxy.router.CheckKeyspace(&locator)
}

// checkSameKeyspace returns an error if both slots have keys, of different keyspaces.
func (s *session) checkSameKeyspace(first, second routing.Slot) error {
	if !hasKeys(first) || !hasKeys(second) || first.GetKeyspace() == second.GetKeyspace() {
		return nil
	}
	return residency.NewCrossKeyspaceError(s.proxy.router.NewLocator().Cluster, first.GetKeyspace(), second.GetKeyspace())
}

// selectPermittedLink returns required, unless that is nil, and otherwise a link to the best remaining node, or nil.
// Its error is the reply to a request that may not go there.
func (s *session) selectPermittedLink(a *attempt, required *link) (*link, error) {
	if required != nil {
		err := s.proxy.router.CheckTarget(a.request.slot, required.node, s.keyspaceVersion)
		if err != nil && required == s.watchLink { // The request may be a WATCH, of which the node then knows nothing.
			s.hasWatchFailed = true
		}
		return required, err
	}
	target, err := s.proxy.router.SelectPermittedNode(a.request.slot, a.unreachableNodes, s.keyspaceVersion)
	if target == nil {
		return nil, err
	}
	return s.getLink(target), nil
}

// queryDiagnostics sends a command whose reply can name any key of the answering site.
func (s *session) queryDiagnostics(arguments [][]byte) error {
	s.adoptKeyspaces()
	keyspace, err := s.proxy.router.LocateScan(nil)
	if err == nil {
		s.submitRequest(request{call: s.addCall(1, nil), slot: getKeylessSlot(keyspace), payload: appendCommand(nil, arguments)}, nil)
	}
	return err
}

// handleCommand answers COMMAND GETKEYS, whose arguments have keys and values.
func (s *session) handleCommand(arguments [][]byte) error {
	if len(arguments) < 3 || command.NormalizeOption(arguments[1]) != "GETKEYS" {
		s.forwardCommand(arguments, nil)
		return nil
	}
	reply, err := resp.AppendCommandKeys(nil, arguments[2:])
	if err == nil {
		s.answerLocally(reply)
	}
	return err
}
