package node

import (
	"cmp"
	"context"
	"time"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/redis/command"
)

const confirmationPollInterval = 10 * time.Millisecond

// confirmationErrors has the error reply for each state.
var confirmationErrors = [...]error{
	replica.Unconfirmed:         command.Error("CLUSTERDOWN a majority of the voters is unreachable"),
	replica.ConfirmationPending: command.Error("LOADING this node has not confirmed its users with the voters"),
	replica.Confirmed:           nil,
}

// getConfirmation keeps a node from serving a user whose removal it has missed.
func (s *server) getConfirmation() replica.Confirmation { return s.getEngines().GetConfirmation() }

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
		case s.confirmationPoller <- struct{}{}:
			if s.getConfirmation() == replica.ConfirmationPending {
				time.Sleep(confirmationPollInterval)
			}
			<-s.confirmationPoller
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
