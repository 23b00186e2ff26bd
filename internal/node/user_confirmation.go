package node

import (
	"cmp"
	"context"
	"time"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/cluster/topology"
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
func (m *settingsManager) getConfirmation() settingssync.Confirmation {
	return m.node.getEngines().GetConfirmation()
}

func (m *settingsManager) getKeyspaceConfirmation(keyspace topology.KeyspaceID) settingssync.Confirmation {
	return m.node.getEngines().GetKeyspaceConfirmation(keyspace)
}

// awaitConfirmation returns settingssync.ConfirmationPending only after the deadline.
func (m *settingsManager) awaitConfirmation(keyspace topology.KeyspaceID, deadline time.Time) settingssync.Confirmation {
	if state := m.getKeyspaceConfirmation(keyspace); state != settingssync.ConfirmationPending {
		return state
	} else if !m.node.IsReady() {
		return settingssync.Unconfirmed
	}
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	for m.getKeyspaceConfirmation(keyspace) == settingssync.ConfirmationPending && ctx.Err() == nil {
		select {
		case m.confirmationPoller <- struct{}{}:
			if m.getKeyspaceConfirmation(keyspace) == settingssync.ConfirmationPending {
				time.Sleep(confirmationPollInterval)
			}
			<-m.confirmationPoller
		case <-ctx.Done():
		}
	}
	return m.getKeyspaceConfirmation(keyspace)
}

// checkAdminUsersConfirmed is admin.Guard.CheckUsersConfirmed.
func (m *settingsManager) checkAdminUsersConfirmed(keyspaceName string, deadline time.Time) error {
	keyspace := topology.GlobalKeyspace
	if keyspaceName != "" {
		keyspace, _ = m.node.GetCluster().FindKeyspace(keyspaceName) // An unknown name needs the global quorum, and the handler refuses it.
	}
	if state := m.awaitConfirmation(keyspace, deadline); state != settingssync.Unconfirmed {
		return confirmationErrors[state]
	}
	return admin.ErrNoMajority
}

// checkUsersConfirmed returns an error reply.
func (s *server) checkUsersConfirmed(keyspace topology.KeyspaceID, deadline time.Time) error {
	if err := confirmationErrors[s.settings.awaitConfirmation(keyspace, deadline)]; err != nil {
		return cmp.Or(s.checkServing(), err)
	}
	return nil
}

func (s *server) areSettingsConfirmed() bool {
	return s.settings.getConfirmation() == settingssync.Confirmed
}
