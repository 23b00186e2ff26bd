package node

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"leasekv/internal/admin"
	"leasekv/internal/command"
)

const (
	// maxConfirmationWait bounds the time after the node has joined for which commands wait instead of failing.
	maxConfirmationWait      = 2 * time.Second
	confirmationPollInterval = 20 * time.Millisecond
)

// userConfirmation keeps a node that has started from serving keys to a user that was removed while it was down.
type userConfirmation struct {
	isConfirmed atomic.Bool
	waitEnded   chan struct{}
}

// startUserConfirmation precedes serveClients.
func (s *server) startUserConfirmation() (func() error, error) {
	if s.credentials == nil {
		return nil, nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.users.waitEnded = make(chan struct{})
	endWait := sync.OnceFunc(func() { close(s.users.waitEnded) })
	var group sync.WaitGroup
	group.Go(func() {
		defer endWait()
		for !s.IsReady() && ctx.Err() == nil {
			time.Sleep(confirmationPollInterval)
		}
		defer time.AfterFunc(maxConfirmationWait, endWait).Stop()
		s.users.isConfirmed.Store(s.waitForCurrentUsers(ctx))
	})
	return func() error { cancel(); group.Wait(); return nil }, nil
}

// waitForCurrentUsers reports false if ctx ends first. The other ranges must not depend on that of the record, so
// leases count too, once the voters have had the time to repeat their offer of the settings.
func (s *server) waitForCurrentUsers(ctx context.Context) bool {
	unleasedAt := time.Now()
	return admin.WaitUntil(ctx, func() error {
		_, _, err := s.readMembership(ctx) // This is linearizable, and adopts the record's settings.
		if err != nil && s.GetStatus().LeasedRangeCount == 0 {
			unleasedAt = time.Now()
		} else if time.Since(unleasedAt) > maxConfirmationWait {
			return nil
		}
		return err
	}) == nil
}

// checkUsersConfirmed returns an error reply. It blocks only just after the node has started or joined.
func (s *server) checkUsersConfirmed() error {
	if s.users.isConfirmed.Load() {
		return nil
	}
	if s.IsReady() {
		if <-s.users.waitEnded; s.users.isConfirmed.Load() {
			return nil
		}
	}
	return cmp.Or[error](s.checkServing(), command.Error("LOADING this node has not confirmed its users with the voters"))
}
