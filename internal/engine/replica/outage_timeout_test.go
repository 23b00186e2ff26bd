package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/network/transport"
)

// A longer timeout would delay the election after the voter's next failure.
func TestStaleReplyAfterOutageDoesNotLengthenTimeout(t *testing.T) {
	c := newFiveVoterCluster(t)
	voter, holder := c.nodes[:1], c.nodes[5:]
	e := holder[0].engine
	c.setLinks(linkDelayed, transport.LeaseChannel, voter, holder)
	c.runFor(100 * time.Millisecond)
	c.setLinks(linkDelayed, transport.LeaseChannel, holder, voter)
	c.runFor(2 * time.Second)
	c.setLinks(linkOpen, transport.LeaseChannel, voter, holder)
	c.runFor(400 * time.Millisecond)
	c.setLinks(linkOpen, transport.LeaseChannel, holder, voter)
	c.runFor(3 * time.Second)
	require.Equal(t, e.timing.GetSilenceTimeout(), e.getSilenceTimeout(e.getPeer(voter[0].id)))
}
