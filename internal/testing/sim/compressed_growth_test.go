package sim

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage/capacity"
)

func TestOverwriteThatCompressesWorseCountsAsGrowth(t *testing.T) {
	chosen := getScenarioSettings(3, 1)
	useDocuments(&chosen)
	result := runScript(1, getTraceOutput(), chosen, func(s *simulation) {
		s.waitUntilServing()
		s.setDocumentsUntilAdoption(1)
		key, randomValue := string(s.getDocument(0).key)+":other", make([]byte, 4000)
		for index := range randomValue {
			randomValue[index] = byte(s.random.Uint32())
		}
		s.awaitReply(4, "SET", key, strings.Repeat("a", len(randomValue)))
		s.awaitReply(4, "SET", key+":random", string(randomValue))
		// The leader leaves some of this many computed values plain, to bound its work.
		transaction := [][][]byte{}
		for index := range 8 {
			s.awaitReply(4, "SET", fmt.Sprint("{", key, "}", index), strings.Repeat("a", 30_000))
			transaction = append(transaction, bytes.Fields(fmt.Append(nil, "EXPIRE {", key, "}", index, " 1000")))
		}
		for _, p := range s.listProcesses() {
			p.callEngine(localSource, func() { p.engine.GetEngine(0).SetCapacity(capacity.Disk, 1<<20) })
		}
		s.runFor(s.leasePeriod)
		require.Regexp(t, `^-OOM `, s.awaitReply(4, "SET", key+":new", "1"))
		for range 2 {
			require.Regexp(t, `^-OOM .* after compression`, s.awaitReply(4, "SET", key, string(randomValue)))
			require.Equal(t, command.ReplyOK, s.awaitReply(4, "SET", key, strings.Repeat("b", len(randomValue))))
		}
		require.Equal(t, ":4000\r\n", s.awaitReply(4, "SETRANGE", key, "100", string(randomValue[:64])))
		require.Equal(t, ":1\r\n", s.awaitReply(4, "EXPIRE", key, "1000"))
		require.Equal(t, command.ReplyOK, s.awaitReply(4, "SET", key+":random", string(randomValue)))
		request, err := command.ParseTransaction(2, nil, transaction)
		require.NoError(t, err)
		reply := s.submitRequest(4, request, command.UnpipelinedPriority)
		s.runUntil(func() bool { return *reply != "" })
		require.Equal(t, "*8\r\n"+strings.Repeat(":1\r\n", 8), *reply)
	})
	require.Nil(t, result.Violation)
}
