package resp

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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

func TestBusyConnectionIsRedirectedForOneSlotInItsNodesTurn(t *testing.T) {
	for _, test := range []struct {
		name, slowKey string
		servingNodes  nodeIDs
		mapAge        time.Duration
		expected      [2]string
	}{
		{"the node has no slots left", "other", nodeIDs{1}, 0, [2]string{"-MOVED...", "+OK"}},
		{"the key has a write in progress", "foo", nodeIDs{1}, 0, [2]string{"+OK", "-MOVED..."}},
		{"turn of this node", "other", nodeIDs{2, 1}, 2 * busyRedirectInterval, [2]string{"-MOVED...", "+OK"}},
	} {
		t.Run(test.name, func(t *testing.T) {
			site := startSite(t, Options{})
			site.holdRequests()
			waitForTimer := site.holdTimers(t)
			client := site.dialClusterPort(t, 1)
			client.sendCommands("SET slow 1", "SET "+test.slowKey+" 1")
			slow := site.takeRequests(t, 2)
			site.claimRanges(test.servingNodes)
			client.sendCommands("SET {foo}first 1")
			slow = append(slow, site.takeRequests(t, 1)...)
			site.advanceClock(minBusyDuration + test.mapAge)
			client.sendCommands("SET foo 1", "SET a 1", "GET b") // Only b is in the first half of the slots.
			waitUntil(t, func() bool { return site.servers[1].GetLocalReadCount() == 1 })
			site.completeRequests(slow...)
			site.releaseRequests()
			for _, expected := range []string{"+OK", "+OK", "+OK", test.expected[0], test.expected[1], "nil"} {
				if expected == "-MOVED..." {
					require.Equal(t, 150*time.Millisecond, waitForTimer().delay)
					client.sendCommands("GET d") // Its slot has moved too.
				}
				client.expectReplies(expected)
			}
		})
	}
}

func TestRedirectionEndsAtBusyConnection(t *testing.T) {
	site := startSite(t, Options{})
	site.claimRanges(nodeIDs{2})
	client := site.dialClusterPort(t, 0)
	client.runScript("SET foo 1 => -MOVED...")
	site.claimRanges(nodeIDs{1})
	site.holdRequests()
	client.sendCommands("SET slow 1")
	slow := site.takeRequests(t, 1)
	site.advanceClock(time.Hour)
	client.sendCommands("SET foo 2")
	time.Sleep(20 * time.Millisecond) // The server reads the command while the connection is busy.
	site.completeRequests(slow...)
	site.releaseRequests()
	client.expectReplies("+OK", "+OK")
}

// The first MOVED makes the library reload its map, so it would resend "SET foo 2" after a later write of foo.
func TestRepeatedRedirectionDoesNotWaitBehindWrite(t *testing.T) {
	site := startSite(t, Options{})
	site.claimRanges(nodeIDs{2})
	site.holdRequests()
	client := site.dialClusterPort(t, 0)
	client.sendCommands("SET foo 1", "SET slow 1", "SET foo 2", "GET foo", "GET other")
	client.expectReplies("-MOVED...")
	slow := site.takeRequests(t, 1)
	waitUntil(t, func() bool { return site.servers[0].GetLocalReadCount() == 1 })
	site.completeRequests(slow...)
	site.releaseRequests()
	client.expectReplies("+OK", "-TRYAGAIN_PIPELINED...", "-TRYAGAIN_PIPELINED...", "nil")
	client.runScript("SET foo 2 => -MOVED...")
}

// The client has reloaded an outdated map, and no refusal makes it reload again.
func TestBusySlotIsRedirectedAgainAfterItsRefusals(t *testing.T) {
	site := startSite(t, Options{})
	site.stoppedTime.Store(new(time.Now()))
	site.claimRanges(nodeIDs{2})
	site.holdRequests()
	waitForTimer, client := site.holdTimers(t), site.dialClusterPort(t, 0)
	client.sendCommands("SET foo 1", "SET slow 1")
	client.expectReplies("-MOVED...")
	slow := site.takeRequests(t, 1)
	for index := range uint64(2) {
		site.advanceClock(redirectPeriod * 3 / 4)
		client.sendCommands("SET foo 2", "GET other")
		waitUntil(t, func() bool { return site.servers[0].GetLocalReadCount() == index+1 })
	}
	site.completeRequests(slow...)
	client.expectReplies("+OK", "-TRYAGAIN_PIPELINED...", "nil")
	waitForTimer()
	client.sendCommands("GET foo")
	client.expectReplies("-MOVED 12182...", "nil")
}

// queueRedirection leaves the reply to a write of card behind three unfinished writes, and returns their completion.
func queueRedirection(t *testing.T) (site *testSite, client *testClient, completeWrites func()) {
	site = startSite(t, Options{})
	site.stoppedTime.Store(new(time.Now()))
	site.holdRequests()
	client = site.dialClusterPort(t, 0)
	client.sendCommands("SET slow 1", "SET slower 1")
	slow := site.takeRequests(t, 2)
	site.claimRanges(nodeIDs{2})
	client.sendCommands("SET slowest 1")
	slow = append(slow, site.takeRequests(t, 1)...)
	site.advanceClock(minBusyDuration)
	client.sendCommands("SET card unfrozen", "GET other")
	waitUntil(t, func() bool { return site.servers[0].GetLocalReadCount() == 1 })
	return site, client, func() {
		site.releaseRequests()
		site.completeRequests(slow...)
		client.expectReplies("+OK", "+OK", "+OK")
	}
}

type heldTimer struct {
	delay time.Duration
	fire  func()
}

func (s *testSite) startTimer(delay time.Duration, fire func()) *time.Timer {
	if timers := s.heldTimers.Load(); timers != nil {
		*timers <- heldTimer{delay, fire}
		delay = testTimeout // It ends the connection of a failed test.
	}
	return time.AfterFunc(delay, fire)
}

// holdTimers lets the test decide whether a command precedes a timeout, so that no result depends on its speed.
func (s *testSite) holdTimers(t *testing.T) (waitForTimer func() heldTimer) {
	timers := make(chan heldTimer, 16)
	s.heldTimers.Store(&timers)
	return func() heldTimer {
		waitUntil(t, func() bool { return len(timers) > 0 })
		return <-timers
	}
}

func TestQueuedRedirectionIsConfirmedOnlyUnderTheOldMapBeforeItsTimeout(t *testing.T) {
	for _, test := range []struct {
		name                   string
		isLate, hasFurtherMove bool
		expected               string
	}{
		{"confirmation", false, false, "-MOVED..."},
		{"after the timeout", true, false, "-TRYAGAIN_PIPELINED..."},
		{"further move", false, true, "-TRYAGAIN_PIPELINED..."},
	} {
		t.Run(test.name, func(t *testing.T) {
			site, client, completeWrites := queueRedirection(t)
			waitForTimer := site.holdTimers(t)
			if test.hasFurtherMove {
				site.claimRanges(nodeIDs{1, 2})
			}
			completeWrites()
			timer := waitForTimer()
			if test.isLate {
				timer.fire()
			}
			client.sendCommands("GET foo") // Its slot is moved under both maps.
			waitUntil(t, func() bool { return site.servers[0].GetLocalReadCount() == 2 || test.isLate })
			timer.fire()
			client.expectReplies(test.expected, "nil")
		})
	}
}

// A library that has reloaded its map during the wait would resend the write after a later one of card.
func TestQueuedRedirectionIsRefusedWithoutEvidenceOfOldMap(t *testing.T) {
	site, client, completeWrites := queueRedirection(t)
	completeWrites()
	client.expectReplies("-TRYAGAIN_PIPELINED...", "nil")
	site.claimRanges(nodeIDs{1})
	client.runScript("GET card => nil")
}

func TestQueuedRedirectionIsRefusedAfterFurtherMove(t *testing.T) {
	site, client, completeWrites := queueRedirection(t)
	site.claimRanges(nodeIDs{1, 2})
	completeWrites()
	client.sendCommands("GET b", "GET foo")
	client.expectReplies("-TRYAGAIN_PIPELINED...", "nil", "nil")
}

func TestConnectionWithQueuedRedirectionCloses(t *testing.T) {
	site, client, completeWrites := queueRedirection(t)
	completeWrites()
	site.closeClients(t, client)
}

// A refusal makes no library reload its map, so a client that rarely uses a moved slot, or awaits each such write,
// would get one each time.
func TestBusyConnectionIsServedAfterUnconfirmedRedirection(t *testing.T) {
	site, client, completeWrites := queueRedirection(t)
	completeWrites()
	client.expectReplies("-TRYAGAIN_PIPELINED...", "nil")
	site.holdRequests()
	var unfinished []submission
	expectServedWrites := func(count int, interval time.Duration) {
		for range count {
			site.advanceClock(interval)
			client.sendCommands(fmt.Sprintf("SET {foo}%d 1", len(unfinished)))
			unfinished = append(unfinished, site.takeRequests(t, 1)...)
		}
	}
	expectServedWrites(1, 0) // This is within redirectInterval, and makes the connection busy.
	expectServedWrites(20, 2*time.Second)
	expectServedWrites(200, redirectConfirmationTimeout/2)

	site.claimRanges(nodeIDs{1, 2}) // A further move allows another attempt.
	site.servers[0].UpdateSlotMap()
	site.advanceClock(busyRedirectInterval * 2)
	waitForTimer := site.holdTimers(t)
	client.sendCommands("SET card frozen", "GET {foo}other")
	waitUntil(t, func() bool { return site.servers[0].GetLocalReadCount() == 2 })
	site.completeRequests(unfinished...)
	client.expectReplies(slices.Repeat([]string{"+OK"}, len(unfinished))...)
	waitForTimer()
	client.sendCommands("GET foo")
	client.expectReplies("-MOVED...", "nil")
}

// The nodes get the same bytes if one client sent "old map" first, and the network delayed it. See Slot maps in docs/guarantees.md.
func TestNodeAcceptsWriteOfOldSlotMapAfterWriteAtNewNode(t *testing.T) {
	site := startSite(t, Options{})
	oldConnection := site.dialClusterPort(t, 0)
	site.claimRanges(nodeIDs{2})
	newConnection := site.dialClusterPort(t, 1)
	newConnection.runScript("SET card new-map => +OK")
	if reply := oldConnection.runCommand("SET card old-map"); reply != "+OK" {
		require.Regexp(t, "^-MOVED", reply)
		newConnection.runScript("SET card old-map => +OK") // The library's resend.
	}
	newConnection.runScript("GET card => old-map")
}
