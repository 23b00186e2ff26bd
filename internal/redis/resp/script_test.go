package resp

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/script"
)

const relaySource = "return(redis.pcall(unpack(ARGV)))"

var relayReplacer = strings.NewReplacer("SOURCE", relaySource, "DIGEST", script.ComputeSHA([]byte(relaySource)).String())

func TestScriptCommands(t *testing.T) {
	startSite(t, Options{}).dialServer(t, 0).runScript(relayReplacer.Replace(`
		EVALSHA DIGEST 1 a INCR a => -NOSCRIPT...
		EVALSHA_RO DIGEST 0 PING => -NOSCRIPT...
		EVAL SOURCE 1 a INCR a => :1
		EVALSHA DIGEST 1 a INCR a => :2
		EVALSHA_RO DIGEST 1 a GET a => 2
		EVALSHA_RO DIGEST 1 a INCR a => -ERR Write commands are not allowed...
		EVALSHA_RO DIGEST 2 a b MGET a b => -CROSSSLOT...
		EVALSHA DIGEST 0 PING => +PONG
		EVAL return(#string.rep('a',500000)) 0 => :500000
		EVAL_RO return(#string.rep('a',500000)) 1 a => :500000
		EVAL ( 1 a => -ERR Error compiling script...
		EVAL_RO SOURCE x => -ERR value is not an integer...
		SCRIPT EXISTS DIGEST 00 => [:1 :0]
		SCRIPT FLUSH ASYNC => +OK
		MULTI => +OK
		EVALSHA DIGEST 1 a INCR a => +QUEUED
		EVAL SOURCE 1 a INCR a => +QUEUED
		EVALSHA_RO DIGEST 1 a GET a => +QUEUED
		EXEC => [-NOSCRIPT No matching script. :3 3]
		SCRIPT LOAD SOURCE => DIGEST
		SCRIPT KILL => -ERR unknown subcommand...
		COMMAND GETKEYS ONCE {a}id 1 EVAL SOURCE 1 a b => [{a}id a]
		COMMAND GETKEYS EVAL SOURCE 0 => -ERR The command has no key arguments
		COMMAND INFO eval_ro => [[eval_ro :-3 [+readonly +movablekeys] :0 :0 :0...`))
}

func TestScriptHasTheRightsOfItsUser(t *testing.T) {
	authorizer := newUserEntry("authorizer", security.RoleReadWrite, "{card}:*")
	authorizer.WriteKeyPatterns = []string{"*:spent"}
	users, err := security.NewUsers([]security.UserEntry{authorizer, newUserEntry("edge", security.RoleReadOnly, "{card}:*")})
	require.NoError(t, err)
	startTLSSite(t, Options{Users: users}).dialServer(t, 0).runScript(relayReplacer.Replace(`
		EVAL SOURCE 0 PING => -NOAUTH...
		AUTH authorizer authorizer-password => +OK
		SCRIPT EXISTS DIGEST => [:0]
		EVAL SOURCE 2 {card}:freeze {card}:spent INCR {card}:spent => :1
		EVAL SOURCE 2 {card}:freeze {card}:spent INCR {card}:freeze => -NOPERM...
		EVAL SOURCE 2 {card}secret {card}:spent PING => -NOPERM...
		MULTI => +OK
		ONCE {card}:id:spent 10 EVAL SOURCE 2 {card}:spent {card}:freeze RENAME {card}:spent {card}:freeze => +QUEUED
		EXEC => [-NOPERM...
		AUTH edge edge-password => +OK
		EVAL_RO SOURCE 1 {card}:spent GET {card}:spent => 1
		EVAL_RO SOURCE 1 {card}secret PING => -NOPERM...
		EVAL SOURCE 1 {card}:spent INCR {card}:spent => -NOPERM...
		SCRIPT FLUSH => -NOPERM...`))
}

func TestLocalScriptsNeedClusterVersion9(t *testing.T) {
	var isConfirmed atomic.Bool
	site := startSite(t, Options{AreSettingsConfirmed: isConfirmed.Load})
	site.servers[0].mutex.Lock() // The server takes it for each new connection.
	site.cluster.ClusterVersion = topology.ClusterVersion8
	site.servers[0].mutex.Unlock()
	site.dialServer(t, 0).runScript("EVAL_RO return(1) 1 a => :1") // A node with an empty disk does not know the version yet.
	isConfirmed.Store(true)
	site.dialServer(t, 0).runScript(`
		EVAL return(1) 0 => -ERR the command needs cluster version 9...
		EVAL_RO return(1) 1 a => -ERR the command needs cluster version 9...
		SCRIPT LOAD return(1) => -ERR the command needs cluster version 9...`)
}
