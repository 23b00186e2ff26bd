package resp

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/security"
)

// newUserEntry returns a user whose password is its name followed by "-password".
func newUserEntry(name string, role security.Role, keyPatterns ...string) security.UserEntry {
	return security.UserEntry{
		Name: name, Role: role, KeyPatterns: keyPatterns, PasswordHashes: []security.PasswordHash{security.HashPassword(name + "-password")},
	}
}

func createUsers(t testing.TB) *security.Users {
	users, err := security.NewUsers([]security.UserEntry{
		newUserEntry("default", security.RoleReadWrite, "*"), newUserEntry("edge", security.RoleReadOnly, "{card}*"),
		newUserEntry("debit", security.RoleReadWrite, "*:limit"), newUserEntry("operator", security.RoleAdmin),
	})
	require.NoError(t, err)
	return users
}

func TestPermissions(t *testing.T) {
	site := startTLSSite(t, Options{Users: createUsers(t)})
	site.setSlotMap(newSlotMap(16, nodeIDs{1}, nodeIDs{1})) // A page of SCAN covers one primary.
	site.dialServer(t, 0).runScript(`
		GET a => -NOAUTH Authentication required.
		PING => -NOAUTH...
		MULTI => -NOAUTH...
		HELLO 3 => -NOAUTH HELLO must be called...
		AUTH wrong => -WRONGPASS invalid username-password pair or user is disabled.
		HELLO 3 AUTH edge default-password => -WRONGPASS...
		HELLO 3 AUTH edge => -ERR Syntax error...
		AUTH default-password => +OK
		MSET {card}:freeze 1 {card}:limit 2 => +OK
		SET secret 3 => +OK
		DBSIZE => :...
		AUTH edge wrong => -WRONGPASS...
		GET secret => 3
		HELLO 3 AUTH edge edge-password SETNAME till => [server leasekv version 8.8.0 proto :3...
		MGET {card}:freeze {card}:limit => [1 2]
		DEL {card}:freeze => -NOPERM User edge has no permissions to run the 'del' command
		MGET {card}:freeze secret => -NOPERM No permissions to access a key
		SCAN 0 => [0 [{card}:freeze {card}:limit]]
		DBSIZE => -NOPERM...
		MULTI => +OK
		GETDEL {card}:freeze => -NOPERM...
		EXEC => -EXECABORT...
		AUTH debit debit-password => +OK
		MSET {card}:limit 5 {card}:freeze 0 => -NOPERM No permissions to access a key
		DEL {card}:limit secret => -NOPERM...
		WATCH {card}:freeze => -NOPERM...
		MULTI => +OK
		INCR {card}:limit => +QUEUED
		EXEC => nil
		INCR {card}:limit => :3
		ONCE {card}:1:limit 9 DEL {card}:freeze => -NOPERM...
		ONCE {card}:freeze 9 INCR {card}:limit => -NOPERM...
		ONCE {card}:1:limit 9 INCR {card}:limit => :4
		MULTI => +OK
		ONCE {card}:1:limit 9 INCR {card}:limit => +QUEUED
		EXEC => [:4]
		AUTH operator operator-password => +OK
		GET {card}:limit => -NOPERM...
		SCAN 0 => [0 []]
		RESET => +RESET
		GET {card}:limit => -NOAUTH...`)
}

func TestReloadChangesOpenConnections(t *testing.T) {
	users := createUsers(t)
	site := startSite(t, Options{Users: users})
	reader, writer := site.dialServer(t, 0), site.dialServer(t, 0)
	reader.runScript("AUTH edge edge-password => +OK\nGET {card} => nil")
	writer.runScript("AUTH default-password => +OK\nMULTI => +OK\nSET a 1 => +QUEUED")
	require.NoError(t, users.Replace([]security.UserEntry{newUserEntry("default", security.RoleReadOnly, "*")}))
	writer.runScript("EXEC => -NOPERM...\nGET a => nil")
	reader.runScript("GET {card} => -NOAUTH...")
	reader.expectEOF()
}

func TestLimitsBeforeAuthentication(t *testing.T) {
	site := startTLSSite(t, Options{Users: createUsers(t)})
	client := site.dialServer(t, 0)
	client.runScript("AUTH " + strings.Repeat("p", inputBufferSize) + " => -ERR Protocol error: unauthenticated request size...")
	client.expectEOF()

	client = site.dialServer(t, 0)
	client.sendCommands(slices.Repeat([]string{"AUTH wrong", "RESET"}, MaxUnauthenticatedCount)...)
	client.expectReplies(slices.Repeat([]string{"-WRONGPASS...", "+RESET"}, MaxUnauthenticatedCount/2)...)
	client.expectEOF()
}

func TestAuthenticationTimeout(t *testing.T) {
	for index, start := range siteStarters {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			site := start(t, Options{Users: createUsers(t), AuthenticationTimeout: time.Millisecond})
			site.clientTLS = nil // The client does not even start the handshake.
			site.dialServer(t, 0).expectEOF()
		})
	}
}
