package proxy

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A link stays in session.links after its requests have timed out, so it can outlast an AUTH.
func TestLinkOfPreviousIdentityTakesNoRequest(t *testing.T) {
	t.Parallel()
	c := startProxy(t, withoutHedging)
	s := newSession(c.proxy, nil, 1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := linkKey{s.selectOrderedNode(0, nil), true}
	defer s.getLink(key).close()
	s.identity.hasCredentials = true
	next := s.getLink(key)
	defer next.close()
	require.Equal(t, s.identity, next.identity)
}
