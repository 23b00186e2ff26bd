package resp

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/security"
)

func buildWriterEntries(attributes ...security.Attribute) []security.UserEntry {
	entry := newUserEntry("default", security.RoleReadWrite, "*")
	entry.Attributes = attributes
	return []security.UserEntry{entry}
}

func createWriter(t testing.TB, attributes ...security.Attribute) *security.Users {
	users, err := security.NewUsers(buildWriterEntries(attributes...))
	require.NoError(t, err)
	return users
}

func TestWriteOfResendingLibraryNeedsOnceOrDeclaration(t *testing.T) {
	startSite(t, Options{Users: createWriter(t, security.AttributeRefuseResends)}).dialServer(t, 0).runScript(`
		AUTH default-password => +OK
		INCR a => :1
		CLIENT SETINFO LIB-NAME go-redis(,go1.26) => +OK
		INCR a => -NOPERM the write was not executed, because user default has refuse_resends: go-redis may resend...
		DEL a b => -NOPERM...
		MULTI => +OK
		ONCE {a}1 60 INCR a => +QUEUED
		INCR a => -NOPERM...
		EXEC => -EXECABORT...
		GET a => 1
		ONCE {a}1 60 INCR a => :2
		CLIENT SETNAME till:no-resends => +OK
		INCR a => :3
		RESET => +RESET
		AUTH default-password => +OK
		INCR a => -NOPERM...
		CLIENT SETINFO LIB-NAME valkey-py => +OK
		INCR a => -NOPERM...
		CLIENT SETINFO LIB-NAME valkey => +OK
		INCR a => :4`)
}

func TestRequiredOnceAndDeadline(t *testing.T) {
	startSite(t, Options{Users: createWriter(t, security.AttributeRequireDeadline, security.AttributeRequireOnce)}).dialServer(t, 0).runScript(`
		AUTH default-password => +OK
		CLIENT SETNAME no-resends => +OK
		GET a => nil
		MULTI => +OK
		ONCE {a}1 60 INCR a => -NOPERM the write was not executed, because user default has require_deadline...
		EXEC => -EXECABORT...
		CLIENT DEADLINE 4000000000000 => [...
		INCR a => -NOPERM the write was not executed, because user default has require_once...
		MULTI => +OK
		ONCE {a}1 60 INCR a => +QUEUED
		EXEC => [:1]
		CLIENT ORIGIN library MAYBE => -ERR option is 'MAYBE'...
		CLIENT ORIGIN library NODEADLINE => +OK
		ONCE {a}2 60 INCR a => -NOPERM...
		CLIENT ORIGIN library DEADLINE => +OK
		ONCE {a}2 60 INCR a => :2
		CLIENT DEADLINE 0 => [...
		ONCE {a}3 60 INCR a => -NOPERM...`)
}

func TestNewAttributeAppliesToOpenTransaction(t *testing.T) {
	users := createWriter(t)
	client := startSite(t, Options{Users: users}).dialServer(t, 0)
	client.runScript(`
		AUTH default-password => +OK
		CLIENT SETINFO LIB-NAME redis-py => +OK
		INCR a => :1
		MULTI => +OK
		INCR a => +QUEUED`)
	require.NoError(t, users.Replace(buildWriterEntries(security.AttributeRefuseResends)))
	client.runScript(`
		EXEC => -NOPERM...
		GET a => 1`)
}
