package resp

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/audit"
	"github.com/leasekv/leasekv/internal/cluster/security"
)

func (s *testSite) dialAsUser(t *testing.T, name string) *testClient {
	client := s.dialServer(t, 0)
	client.runScript("AUTH " + name + " " + name + "-password => +OK")
	return client
}

func TestClientListAndKillRespectUsers(t *testing.T) {
	site := startSite(t, Options{Users: createUsers(t), AnswerTimeout: testTimeout})
	edge, debit, operator := site.dialAsUser(t, "edge"), site.dialAsUser(t, "debit"), site.dialAsUser(t, "operator")
	debit.runScript("CLIENT SETNAME till => +OK")
	require.Regexp(t, `^id=1 .* user=edge .*\n$`, edge.runCommand("CLIENT LIST"))
	require.Regexp(t, `^id=1 .*\nid=2 .* name=till .* user=debit .*\nid=3 .*\n$`, operator.runCommand("CLIENT LIST TYPE NORMAL"))
	edge.runScript(`
		CLIENT KILL ID 2 => :0
		CLIENT KILL ` + debit.socket.LocalAddr().String() + ` => -ERR No such client
		CLIENT KILL USER edge => :0
		CLIENT KILL COLOR red => -ERR syntax error
		CLIENT KILL USER edge SKIPME no => :1`)
	edge.expectEOF()

	site.holdRequests()
	debit.sendCommands("INCR a:limit")
	writes := site.takeRequests(t, 1)
	operator.runScript("CLIENT KILL USER debit NAME till => :1")
	site.completeRequests(writes...)
	debit.expectReplies(":1")
	debit.expectEOF()
}

func TestSlowLogShowsOnlyReadableKeys(t *testing.T) {
	site := startSite(t, Options{Users: createUsers(t), SlowReadThreshold: time.Nanosecond, SlowWriteThreshold: time.Nanosecond})
	site.update(func() { site.hasNoLease = true })
	writer, edge, operator := site.dialAsUser(t, "default"), site.dialAsUser(t, "edge"), site.dialAsUser(t, "operator")
	writer.runScript("SET secret value => +OK")
	edge.runScript("GET {card}:freeze => nil")

	client := redis.NewClient(&redis.Options{Addr: site.addresses[0], Password: "default-password"})
	defer client.Close()
	entries, err := client.SlowLogGet(t.Context(), -1).Result()
	require.NoError(t, err)
	require.Len(t, entries, 2)
	require.Equal(t, []string{"get", "{card}:freeze", "(waited for a write in progress, or another node of this site)"}, entries[0].Args)
	require.Equal(t, []string{"set", "secret", "(waited for admission, commit and release of the write)"}, entries[1].Args)
	require.Equal(t, writer.socket.LocalAddr().String(), entries[1].ClientAddr)
	require.NoError(t, client.ClientInfo(t.Context()).Err())

	edge.runScript("SLOWLOG LEN => :1\nSLOWLOG RESET => -NOPERM...")
	require.NotContains(t, edge.runCommand("SLOWLOG GET"), "secret")
	require.Regexp(t, `\[get \(redacted\) \(waited.*\[set \(redacted\) \(waited`, operator.runCommand("SLOWLOG GET"))
	operator.runScript("SLOWLOG GET -2 => -ERR count...\nSLOWLOG RESET => +OK\nSLOWLOG GET => []")
}

func TestAuditRecordsOmitSecrets(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer file.Close()
	site := startSite(t, Options{Users: createUsers(t), Logger: slog.New(slog.NewTextHandler(file, nil))})
	client := site.dialServer(t, 0)
	client.runScript(`
		AUTH secret edge => -WRONGPASS...
		AUTH edge secret => -WRONGPASS...
		AUTH edge edge-password => +OK
		SET secret secret => -NOPERM...`)
	content, err := os.ReadFile(file.Name())
	require.NoError(t, err)
	require.Regexp(t, `(?s)login failed" user=\(unknown\).*login failed" user=edge.*login" user=edge.*denied" user=edge .* command=set`, string(content))
	require.Equal(t, 4, strings.Count(string(content), "address="+client.socket.LocalAddr().String()))
	require.NotRegexp(t, "secret|edge-password", string(content))
	counts := site.servers[0].GetStatistics()
	require.Equal(t, []uint64{1, 2, 1, 4}, []uint64{counts.LoginCount, counts.FailedLoginCount, counts.DeniedCommandCount, counts.ClientCommandCount})
}

func TestRecordLimiterReportsOmittedRecords(t *testing.T) {
	var limiter audit.Limiter
	now := time.Now()
	for index := range audit.MaxRecordRate + 7 {
		_, isAdmitted := limiter.AdmitRecord(now)
		require.Equal(t, index < audit.MaxRecordRate, isAdmitted)
	}
	omittedCount, isAdmitted := limiter.AdmitRecord(now.Add(time.Second))
	require.True(t, isAdmitted)
	require.Equal(t, 7, omittedCount)
}

func TestWriteKeysLimitOnlyWrites(t *testing.T) {
	entry := newUserEntry("purchase", security.RoleReadWrite, "{card}:*")
	entry.WriteKeyPatterns = []string{"*:spent"}
	users, err := security.NewUsers([]security.UserEntry{entry})
	require.NoError(t, err)
	startSite(t, Options{Users: users}).dialAsUser(t, "purchase").runScript(`
		INCR {card}:spent => :1
		MGET {card}:freeze {card}:spent => [nil 1]
		DEL {card}:freeze => -NOPERM...
		ONCE {card}:1:spent 9 DEL {card}:freeze => -NOPERM...
		INCR other:spent => -NOPERM...`)
}
