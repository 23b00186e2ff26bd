package node

import (
	"cmp"
	"context"
	"time"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/engine/settingssync"
	"github.com/leasekv/leasekv/internal/redis/command"
)

const confirmationPollInterval = 10 * time.Millisecond

// confirmationErrors has the error reply for each state.
var confirmationErrors = [...]error{
	settingssync.Unconfirmed:         command.Error("CLUSTERDOWN a majority of the voters is unreachable"),
	settingssync.ConfirmationPending: command.Error("LOADING this node has not confirmed its users with the voters"),
	settingssync.Confirmed:           nil,
}

// getConfirmation keeps a node from serving a user whose removal it has missed.
func (s *server) getConfirmation() settingssync.Confirmation { return s.getEngines().GetConfirmation() }

// awaitConfirmation returns settingssync.ConfirmationPending only after the deadline.
func (s *server) awaitConfirmation(deadline time.Time) settingssync.Confirmation {
	if state := s.getConfirmation(); state != settingssync.ConfirmationPending {
		return state
	} else if !s.IsReady() {
		return settingssync.Unconfirmed
	}
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	for s.getConfirmation() == settingssync.ConfirmationPending && ctx.Err() == nil {
		select {
		case s.confirmationPoller <- struct{}{}:
			if s.getConfirmation() == settingssync.ConfirmationPending {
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
	if state := s.awaitConfirmation(deadline); state != settingssync.Unconfirmed {
		return confirmationErrors[state]
	}
	return admin.ErrNoMajority
}
