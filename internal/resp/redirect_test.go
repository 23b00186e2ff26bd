package resp

import (
	"slices"
	"testing"
)

// claimRanges makes the node id serve and claim every range.
func (s *testSite) claimRanges(id nodeIDs) {
	slotMap := newSlotMap(16, nodeIDs{1, 2}, id)
	slotMap.IsClaimed = slices.Repeat([]bool{true}, 16)
	s.setSlotMap(slotMap)
}

func TestOnlyClusterClientsAreRedirectedAndOnlyToAClaimingNode(t *testing.T) {
	site := startSite(t, Options{})
	site.dialClusterPort(t, 0).runScript("SET foo 1 => +OK")
	site.claimRanges(nodeIDs{2})
	site.dialClusterPort(t, 0).runScript("GET foo => -MOVED 12182 " + site.addresses[1])
	site.dialClusterPort(t, 0).runScript("MGET foo bar => [1 nil]")
	site.dialClusterPort(t, 1).runScript("GET foo => 1")
	site.dialServer(t, 0).runScript("GET foo => 1")
	client := site.dialClusterPort(t, 0)
	for _, line := range []string{"WATCH foo => +OK", "GET foo => 1", "MULTI => +OK", "INCR foo => +QUEUED", "EXEC => [:2]"} {
		client.runScript(line)
	}
}

func TestNoCommandOvertakesARedirectedOne(t *testing.T) {
	site := startSite(t, Options{})
	site.claimRanges(nodeIDs{2})
	client, idle := site.dialClusterPort(t, 0), site.dialClusterPort(t, 0)
	idle.runScript("GET foo => -MOVED...")
	client.runScript(`SET foo 1 => -MOVED...
		SET foo 2 => -MOVED...
		DEL bar foo => -MOVED 12182...
		MULTI => +OK
		SET foo 3 => -MOVED...
		EXEC => -EXECABORT...`)

	site.claimRanges(nodeIDs{1})
	client.sendCommands("SET foo 4", "SET foo 5")
	client.expectReplies("-MOVED 12182 " + site.addresses[0])
	client.expectEOF()
	site.advanceClock(2 * redirectPeriod)
	idle.runScript("GET foo => nil")
}
