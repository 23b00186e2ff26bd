//go:build long

package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/cluster/security"
)

// startPrometheus scrapes the nodes with the settings of docs/security.md. It also scrapes them as two other
// clusters with the same instance names: one with another job, and one with a label cluster.
func (d *deployment) startPrometheus() *admin.Client {
	var targets []string
	for _, node := range d.loadConfig().Cluster.Nodes {
		targets = append(targets, node.AdminAddress)
	}
	path, address := filepath.Join(d.directory, "prometheus.yml"), fmt.Sprint("127.0.0.1:", findFreePorts(d.t, 1))
	require.NoError(d.t, os.WriteFile(path, fmt.Appendf(nil, `scrape_configs:
- &job
  job_name: leasekv
  scrape_interval: 1s
  scheme: https
  tls_config: {ca_file: %q}
  basic_auth: {username: monitor, password_file: %q}
  static_configs: [{targets: ['%[3]s']}, {targets: ['%[3]s'], labels: {cluster: second}}]
- {<<: *job, job_name: leasekv-third}
`, security.GetBundlePath(d.directory), security.GetPasswordPath(d.directory, security.MonitorUserName), strings.Join(targets, "','")), 0o600))
	startServer(d.t, "prometheus", "--storage.tsdb.path=data --config.file="+path+" --web.listen-address="+address)
	return admin.NewClient(address)
}

func TestEveryGrafanaQueryReturnsData(t *testing.T) {
	content, err := os.ReadFile("../../../deploy/grafana.json")
	require.NoError(t, err)
	var dashboard struct {
		Panels []struct {
			Targets []struct {
				Expression string `json:"expr"`
				Legend     string `json:"legendFormat"`
			} `json:"targets"`
		} `json:"panels"`
	}
	require.NoError(t, json.Unmarshal(content, &dashboard))
	require.NotEmpty(t, dashboard.Panels)
	d := startDeployment(t, []string{"a", "b", "c"})
	prometheus, legendLabelPattern := d.startPrometheus(), regexp.MustCompile(`{{(\w+)}}`)
	checkQuery := func(expression, legend string) error {
		var reply struct {
			Data struct {
				Result []struct {
					Labels map[string]string `json:"metric"`
					Value  [2]any            `json:"value"`
				} `json:"result"`
			} `json:"data"`
		}
		query := strings.NewReplacer("$__rate_interval", "1m", "$job", "leasekv", "$cluster", "", "$site", "a|b").Replace(expression)
		require.NoError(t, prometheus.Call(t.Context(), http.MethodGet, "/api/v1/query?query="+url.QueryEscape(query), nil, &reply))
		if len(reply.Data.Result) == 0 || reply.Data.Result[0].Value[1] == "NaN" {
			return fmt.Errorf("%s returns %v", query, reply.Data.Result)
		}
		if legend == "ready" && reply.Data.Result[0].Value[1] != "2" {
			return fmt.Errorf("%s returns %v, expected the 2 nodes of one cluster", query, reply.Data.Result)
		}
		for _, series := range reply.Data.Result {
			require.NotEqual(t, "c", series.Labels["site"], query)
			for _, match := range legendLabelPattern.FindAllStringSubmatch(legend, -1) {
				require.Contains(t, series.Labels, match[1], query)
			}
		}
		return nil
	}
	d.runUnderLoad("queries", func() {
		for _, panel := range dashboard.Panels {
			for _, target := range panel.Targets {
				waitUntil(t, func() error { return checkQuery(target.Expression, target.Legend) })
			}
		}
	})
}
