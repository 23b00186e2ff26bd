//go:build long

package e2e

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
	"github.com/leasekv/leasekv/internal/dev/diskfault"
)

// browser drives one page of Chromium through the DevTools protocol, on a pair of pipes.
type browser struct {
	t         *testing.T
	requests  io.Writer
	replies   *bufio.Reader
	lastID    int
	sessionID string
}

func openPage(t *testing.T, address string) *browser {
	requestReader, requestWriter, requestErr := os.Pipe()
	replyReader, replyWriter, replyErr := os.Pipe()
	require.NoError(t, errors.Join(requestErr, replyErr))
	// The test's CA is not in the browser's store.
	command := exec.Command("chromium", "--headless", "--ignore-certificate-errors", "--remote-debugging-pipe", "--no-first-run",
		"--disable-background-networking", "--disable-component-update", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--user-data-dir="+t.TempDir())
	if os.Geteuid() == 0 {
		command.Args = append(command.Args, "--no-sandbox") // Chromium does not start as root otherwise.
	}
	command.ExtraFiles = []*os.File{requestReader, replyWriter}
	require.NoError(t, errors.Join(command.Start(), requestReader.Close(), replyWriter.Close()))
	// Chromium exits when its pipe closes.
	t.Cleanup(func() { require.NoError(t, errors.Join(requestWriter.Close(), command.Wait(), replyReader.Close())) })
	b := &browser{t: t, requests: requestWriter, replies: bufio.NewReader(replyReader)}
	target := b.callMethod("Target.createTarget", map[string]any{"url": address})
	b.sessionID = fmt.Sprint(b.callMethod("Target.attachToTarget", map[string]any{"targetId": target["targetId"], "flatten": true})["sessionId"])
	return b
}

func (b *browser) callMethod(method string, parameters map[string]any) map[string]any {
	b.lastID++
	request, err := json.Marshal(map[string]any{"id": b.lastID, "sessionId": b.sessionID, "method": method, "params": parameters})
	require.NoError(b.t, err)
	_, err = b.requests.Write(append(request, 0))
	require.NoError(b.t, err)
	for {
		message, err := b.replies.ReadBytes(0)
		require.NoError(b.t, err)
		var reply struct {
			ID     int
			Result map[string]any
		}
		if require.NoError(b.t, json.Unmarshal(message[:len(message)-1], &reply)); reply.ID == b.lastID {
			return reply.Result
		}
	}
}

func (b *browser) evaluateScript(expression string) string {
	result, _ := b.callMethod("Runtime.evaluate", map[string]any{"expression": expression})["result"].(map[string]any)
	return fmt.Sprint(result["value"])
}

func (b *browser) matchText(pattern string) error {
	if text := b.evaluateScript("document.body.innerText"); !regexp.MustCompile(pattern).MatchString(text) {
		return fmt.Errorf("the page does not match %q: %s", pattern, text)
	}
	return nil
}

func (b *browser) waitForText(pattern string) {
	b.t.Helper()
	waitUntil(b.t, func() error { return b.matchText(pattern) })
}

func TestDashboardInChromium(t *testing.T) {
	d := startDeployment(t, []string{"a", "b", "c", "c"})
	configuration := d.loadConfig()
	access, err := security.LoadClientAccess(configuration.CredentialsDirectory, security.MonitorUserName)
	require.NoError(t, err)
	address := url.URL{Scheme: "https", User: url.UserPassword(access.UserName, access.Password), Host: configuration.Cluster.FindNode("a-0").AdminAddress}
	page := openPage(t, address.String())
	page.waitForText(`3 of 3 sites are ready`)
	page.waitForText(`<b>c</b> · voter, leads \d+\s+Ready[^<]*2/2\s+32/32`)
	page.evaluateScript(`getSelection().selectAllChildren(document.querySelector("#sites td:nth-child(2)"))`)
	d.runUnderLoad("dashboard", func() { page.waitForText(`Read p99\s+≤ [\d.]+ ms\s+Writes/s\s+[1-9]\d*\s+Write p50\s+≤`) })
	require.Equal(t, "Ready", page.evaluateScript("getSelection().toString()"))
	d.stopNode("c-0", syscall.SIGKILL)
	page.waitForText(`(?s)2 of 3 sites are ready.*One more voter failure.*c-0: unreachable.*1/2\s+16/32`)
	d.stopNode("c-1", syscall.SIGKILL)
	d.stopNode("b-0", syscall.SIGKILL)
	page.requirePhoneLayout(`(?s)Cluster down: 0 of 3 sites.*voters are unreachable at b, c.*process is probably not running`)
	client := d.connectToNode("a-0")
	waitUntil(t, func() error {
		require.Error(t, client.Set(t.Context(), "key", "value", 0).Err())
		require.Error(t, client.Get(t.Context(), "key").Err())
		return page.matchText(`Failed/s\s+[1-9]\d*\s+Reads/s\s+0\s[^W]*Writes/s\s+0\s+Write p50\s+–`)
	})
	d.stopNode("a-0", syscall.SIGKILL)
	page.waitForText(`This node does not answer.*The figures are \d+ s old`)
}

func TestDashboardNamesFaultsOfNodesThatRun(t *testing.T) {
	cluster, ctx := startFourSites(t), t.Context()
	page := openPage(t, "http://"+cluster.Nodes[0].AdminAddress)
	page.waitForText(`4 of 4 sites are ready`)
	require.NoError(t, errors.Join(cluster.SetClockOffset(ctx, "b-0", 500), cluster.SetDiskFault(ctx, "c-0", diskfault.Stalled), cluster.SlowSite(ctx, "d", 400)))
	page.waitForText(`(?s)b-0: [\d.]+ms ahead.*c-0: a sync of the disk takes.*d-0: the round trip to every voter is \d+ ms longer`)
	require.NoError(t, errors.Join(cluster.SetDiskFault(ctx, "c-0", diskfault.None), cluster.PauseNode(ctx, "d-0")))
	page.waitForText(`d-0: unreachable: no answer in time`)
	page.waitForText(`\nd\s+unreachable\s+[\d:]+\s+(\d\d s|\d+ min \d+ s), ongoing`)
	require.NoError(t, cluster.ResumeNode(ctx, "d-0"))
}

func TestDashboardShowsEarlierFaultsAndKeyspaces(t *testing.T) {
	t.Parallel()
	cluster, ctx := startRegions(t, devcluster.Options{}), t.Context()
	const secret = "4111111111111111"
	require.NoError(t, connectToNode(t, cluster, "mumbai-0").Set(ctx, "in:"+secret, secret, 0).Err())
	page := openPage(t, "http://"+cluster.Nodes[0].AdminAddress)
	page.waitForText(`(?s)6 of 6 sites are ready.*india\s+Ready\s+in:.*3/3`)
	require.NoError(t, errors.Join(cluster.KillNode(ctx, "chennai-0"), cluster.KillNode(ctx, "delhi-0")))
	page.waitForText(`(?s)Keyspace india down.*only in keyspace india.*india\s+4 ranges are down`)
	page.waitForText(`delhi\s+unreachable\s+[\d:]+\s+(\d\d s|\d+ min \d+ s), ongoing`)
	require.Contains(t, indiaSites, page.evaluateScript(`document.querySelector("#sites button").innerText`), "a failed site sorts first")
	require.NoError(t, errors.Join(cluster.StartNode(ctx, "chennai-0"), cluster.StartNode(ctx, "delhi-0")))

	// This node has served no page so far.
	page.callMethod("Page.navigate", map[string]any{"url": "http://" + cluster.Nodes[1].AdminAddress})
	page.waitForText(`(?s)seen from paris-0.*delhi\s+unreachable\s+[\d:]+\s+(\d\d s|\d+ min \d+ s)\t`)
	require.NotEmpty(t, page.evaluateScript(`document.querySelector("figure:nth-child(4) path.primary").getAttribute("d")`))
	require.NotContains(t, page.evaluateScript("document.documentElement.outerHTML"), secret)
}

// Only one of the sites has a process.
func TestDashboardOf40SitesFitsPhoneWidth(t *testing.T) {
	d, basePort := newDeployment(t), findFreePorts(t, 40)
	d.runTool("init", "--topology=world40", "--host=127.0.0.1", "--voters=london", "--ranges=4", "--insecure", "--clock=none", fmt.Sprint("--base-port=", basePort))
	cluster, arguments := d.loadConfig().Cluster, []string{"bootstrap"}
	for _, site := range cluster.Sites {
		if !site.IsVoter {
			arguments = append(arguments, "--not-installed="+site.Name)
		}
	}
	d.startNode("london-0")
	d.runTool(arguments...)
	page := openPage(t, "http://"+cluster.FindNode("london-0").AdminAddress)
	page.requirePhoneLayout(`(?s)1 of 40 sites are ready.*and 34 more: unreachable`)
	require.Equal(t, "true", page.evaluateScript(`{
		const container = document.getElementById("sites").closest("div"), getBox = (element) => element.getBoundingClientRect();
		container.scrollTo(300, 600);
		container.scrollTop == 600 && getBox(container.querySelector("th")).top >= getBox(container).top && getBox(container.querySelector("td")).left >= getBox(container).left
	}`), "the headings and the site names stay in view")
}

// requirePhoneLayout waits for pattern at a width of 390 px, and requires the first finding on the screen.
func (b *browser) requirePhoneLayout(pattern string) {
	b.t.Helper()
	b.callMethod("Emulation.setDeviceMetricsOverride", map[string]any{"width": 390, "height": 700, "deviceScaleFactor": 1, "mobile": true})
	b.waitForText(pattern)
	require.Equal(b.t, "true", b.evaluateScript(
		`document.documentElement.scrollWidth <= 390 && document.querySelector("article").getBoundingClientRect().bottom < 700`))
}
