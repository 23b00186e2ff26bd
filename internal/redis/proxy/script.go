package proxy

import (
	"errors"
	"time"

	"github.com/leasekv/leasekv/internal/redis/command"
)

// The proxy has its own scripts, and sends a node the source with each call. So a client that has loaded a script once
// can run it whichever node answers.

// resolveScript is ScriptRegistry.ResolveScript. In a transaction, a script that is unknown or invalid is left to the node,
// where it fails only its own command. So is any script whose compilation has waited for a quarter of the answer timeout.
func (s *session) resolveScript(spec *command.Spec, arguments [][]byte) (*command.Spec, error) {
	isUnlocked, deadline := false, s.receivedAt.Add(s.proxy.options.AnswerTimeout/4)
	spec, _, err := s.proxy.scripts.ResolveScript(spec, arguments, func() time.Time {
		s.socket.LeaveLoop()
		s.sendOpenBatches()
		s.mutex.Unlock() // The connections that all sessions share need it to deliver replies.
		isUnlocked = true
		return deadline
	})
	if isUnlocked {
		s.mutex.Lock()
	}
	if s.transaction != nil || errors.Is(err, command.ErrCompilationTimeout) {
		return spec, nil
	}
	return spec, err
}

// handleScript lets a node check the user's permission and the cluster's version first.
func (s *session) handleScript(arguments [][]byte) error {
	deadline := s.receivedAt.Add(s.proxy.options.AnswerTimeout)
	check := s.forwardCommand(arguments, func([]byte) []byte { return []byte{} })
	if !s.waitForSuccess(check) {
		return nil
	}
	s.socket.LeaveLoop()
	s.mutex.Unlock() // As in resolveScript.
	reply, err := s.proxy.scripts.ExecuteSubcommand(nil, arguments, deadline)
	s.mutex.Lock()
	if err == nil {
		s.answerLocally(reply)
	}
	return err
}
