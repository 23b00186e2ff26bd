package node

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/redis/command"
)

const (
	// settingsOfferPeriod is the time in which voters of an earlier release repeat their offer of the settings.
	settingsOfferPeriod      = 2 * time.Second
	confirmationPollInterval = 10 * time.Millisecond
)

// confirmationErrors has the error reply for each state.
var confirmationErrors = [...]error{
	replica.Unconfirmed:         command.Error("CLUSTERDOWN a majority of the voters is unreachable"),
	replica.ConfirmationPending: command.Error("LOADING this node has not confirmed its users with the voters"),
	replica.Confirmed:           nil,
}

// userConfirmation keeps a node from serving a user whose removal it has missed.
type userConfirmation struct {
	recordRead recordRead
	// poller is a semaphore, so that one of the waiting connections polls for all.
	poller chan struct{}
}

// recordRead is a read of the membership record. It counts until the node pauses or loses its confirmation.
type recordRead struct{ validUntil atomic.Int64 }

func (r *recordRead) isValid(now clock.Instant) bool { return int64(now) < r.validUntil.Load() }

func (r *recordRead) markValid(now clock.Instant) {
	r.validUntil.Store(int64(now.Add(settings.ConfirmationLifetime)))
}

func (r *recordRead) extendValidity(now clock.Instant, isConfirmed bool) (isValid bool) {
	if isValid = isConfirmed && r.isValid(now); isValid {
		r.markValid(now)
	} else {
		r.validUntil.Store(0)
	}
	return isValid
}

// startUserConfirmation precedes serveAdmin and serveClients.
func (s *server) startUserConfirmation() (func() error, error) {
	if s.credentials == nil {
		return nil, nil
	}
	s.users.poller = make(chan struct{}, 1)
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		for !s.IsReady() && ctx.Err() == nil {
			time.Sleep(confirmationPollInterval)
		}
		for ; ctx.Err() == nil && !s.GetCluster().HasClusterVersion(topology.ClusterVersion8); time.Sleep(slotMapInterval) {
			isConfirmed := s.getEngines().GetConfirmation() == replica.Confirmed
			if !s.users.recordRead.extendValidity(s.clock.ReadFast().Elapsed, isConfirmed) && s.waitForCurrentUsers(ctx) {
				s.users.recordRead.markValid(s.clock.ReadFast().Elapsed)
			}
		}
	})
	return func() error { cancel(); group.Wait(); return nil }, nil
}

// waitForCurrentUsers reports false if ctx ends first. The other ranges must not depend on that of the record, so
// the answers of their voters count too, after settingsOfferPeriod.
func (s *server) waitForCurrentUsers(ctx context.Context) bool {
	unconfirmedAt := time.Now()
	return admin.WaitUntil(ctx, func() error {
		_, _, err := s.readMembership(ctx) // This is linearizable, and adopts the record's settings.
		if err != nil && s.getEngines().GetConfirmation() != replica.Confirmed {
			unconfirmedAt = time.Now()
		} else if time.Since(unconfirmedAt) > settingsOfferPeriod {
			return nil
		}
		return err
	}) == nil
}

// getConfirmation also needs a read of the record before cluster version 8, because earlier voters announce no settings.
func (s *server) getConfirmation() replica.Confirmation {
	state := s.getEngines().GetConfirmation()
	if s.credentials != nil && !s.GetCluster().HasClusterVersion(topology.ClusterVersion8) && !s.users.recordRead.isValid(s.clock.ReadFast().Elapsed) {
		return min(state, replica.ConfirmationPending)
	}
	return state
}

// awaitConfirmation returns replica.ConfirmationPending only after the deadline.
func (s *server) awaitConfirmation(deadline time.Time) replica.Confirmation {
	if state := s.getConfirmation(); state != replica.ConfirmationPending {
		return state
	} else if !s.IsReady() {
		return replica.Unconfirmed
	}
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	for s.getConfirmation() == replica.ConfirmationPending && ctx.Err() == nil {
		select {
		case s.users.poller <- struct{}{}:
			if s.getConfirmation() == replica.ConfirmationPending {
				time.Sleep(confirmationPollInterval)
			}
			<-s.users.poller
		case <-ctx.Done():
		}
	}
	return s.getConfirmation()
}

// checkUsersConfirmed returns an error reply.
func (s *server) checkUsersConfirmed(deadline time.Time) error {
	if err := confirmationErrors[s.awaitConfirmation(deadline)]; err != nil {
		return cmp.Or(s.checkServing(), err)
	}
	return nil
}

// checkAdminUsersConfirmed is admin.Guard.CheckUsersConfirmed.
func (s *server) checkAdminUsersConfirmed(deadline time.Time) error {
	if state := s.awaitConfirmation(deadline); state != replica.Unconfirmed {
		return confirmationErrors[state]
	}
	return admin.ErrNoMajority
}
