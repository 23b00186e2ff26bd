package resp

import (
	"bytes"
	"strings"
	"testing"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// BenchmarkLocalRead measures a command of a pipeline from the socket to the socket, without a store.
func BenchmarkLocalRead(b *testing.B) {
	const pipelineDepth = 100
	for _, line := range []string{"GET {a}1", "MGET {a}1 {a}2 {a}3", "HMGET {a}h status limit spent"} {
		b.Run(strings.Fields(line)[0], func(b *testing.B) {
			client := startSite(b, Options{PrefetchKeys: func([]topology.Slot, [][]byte, [][]byte) {}}).dialServer(b, 0)
			client.runScript("MSET {a}1 active {a}2 5000 {a}3 120 => +OK\nHSET {a}h status active limit 5000 spent 120 => :3")
			request, reader := bytes.Repeat(protocol.EncodePipeline(line), pipelineDepth), protocol.Reader{Source: client.socket}
			var reply protocol.Reply
			for index := 0; b.Loop(); index++ {
				if index%pipelineDepth == 0 {
					client.sendText(string(request))
				}
				if err := reader.ReadReply(&reply); err != nil || reply.Kind == protocol.KindError {
					b.Fatal(reply, err)
				}
			}
		})
	}
}
