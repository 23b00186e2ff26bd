package admin

import (
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin/status"
)

func scrapeMetrics(state status.Node) string {
	recorder := httptest.NewRecorder()
	newMetricsHandler(&fakeNode{state: state}).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	return recorder.Body.String()
}

func TestLatencyHistogramIsCumulative(t *testing.T) {
	var recorder status.LatencyRecorder
	recorder.Record(time.Microsecond, 64)
	recorder.Record(5*time.Millisecond, 1)
	recorder.Record(time.Minute, 1)
	metrics := scrapeMetrics(status.Node{ReadLatency: recorder.GetHistogram()})
	for _, expected := range []string{`le="0.0025"} 64`, `le="0.005"} 65`, `le="4"} 65`, `le="+Inf"} 66`} {
		if line := `leasekv_command_duration_seconds_bucket{kind="read",` + expected + "\n"; !strings.Contains(metrics, line) {
			t.Errorf("the metrics lack %q", line)
		}
	}
}

func TestCountFieldsHavePluralMetricNames(t *testing.T) {
	metrics := scrapeMetrics(status.Node{})
	for _, expected := range []string{"writes", "applied_entries", "recoveries", "transport_switches", "sent_datagrams", "lost_datagrams"} {
		if line := "\nleasekv_" + expected + "_total 0\n"; !strings.Contains(metrics, line) {
			t.Errorf("the metrics lack %q", line)
		}
	}
}

func TestAlertRulesAndGrafanaUseExportedMetrics(t *testing.T) {
	dashboard, err := os.ReadFile("../../deploy/grafana.json")
	require.NoError(t, err)
	rules, err := os.ReadFile("../../deploy/alerts.yml")
	require.NoError(t, err)
	metrics := scrapeMetrics(status.Node{Keyspaces: []status.Keyspace{{Name: "eu"}}, Protocol: status.Protocol{Peers: []status.Peer{{Name: "a-0"}}, Exclusion: status.Exclusion{IsExcluded: true, ExclusionCause: "cpu"}}})
	for _, name := range regexp.MustCompile(`leasekv_\w+`).FindAllString(string(rules)+string(dashboard), -1) {
		if !regexp.MustCompile(`(?m)^` + name + `[{ ]`).MatchString(metrics) {
			t.Errorf("a query uses %s, which is not exported", name)
		}
	}
}

func TestAlertsCoverProblemsAndHaveRunbookEntries(t *testing.T) {
	rules, err := os.ReadFile("../../deploy/alerts.yml")
	require.NoError(t, err)
	runbook, err := os.ReadFile("../../docs/runbook.md")
	require.NoError(t, err)
	for kind, description := range status.Descriptions {
		require.True(t, strings.Contains(string(rules), "alert: "+description.Alert+"\n"), "%s has no alert", kind)
	}
	for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(string(rules), -1) {
		require.True(t, strings.Contains(string(runbook), "| `"+match[1]+"` |"), "docs/runbook.md lacks %s", match[1])
	}
	require.Empty(t, regexp.MustCompile(`\[(\d+s|[12]m)\]`).FindAllString(string(rules), -1), "ranges too short for a scrape every minute")
}
