package proxy

import (
	"testing"

	"github.com/leasekv/leasekv/internal/redis/script"
)

func TestScriptLoadedOnceRunsAtEveryNode(t *testing.T) {
	t.Parallel()
	c, sha := startProxy(t, withoutHedging), script.ComputeSHA([]byte("return(1)")).String()
	client := c.connectClient("HELLO 3", "EVALSHA "+sha+" 1 bar", "EVAL return(1) 1 bar")
	c.nodes[0].expectCommands("eval return(1) 1 bar").sendReplies(":1")
	client.expectReplies("*0", "-NOSCRIPT", ":1")
	client.sendCommands("EVALSHA_RO " + sha + " 1 foo")
	c.nodes[1].expectCommands("eval_ro return(1) 1 foo").sendReplies("#t")
	client.expectReplies("#t")
	client.sendCommands("ONCE {foo}id 1 EVALSHA " + sha + " 1 foo")
	c.nodes[1].expectCommands("ONCE {foo}id 1 eval return(1) 1 foo").sendReplies(",1.5")
	client.expectReplies(",1.5")
}
