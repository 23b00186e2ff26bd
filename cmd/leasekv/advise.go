package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/cluster/advice"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/wan"
)

const (
	defaultAdviceLeasePeriod = 2 * time.Second
	defaultAdviceClockBound  = time.Millisecond
)

type adviseCommand struct {
	ConfigPath    string        `name:"config" xor:"source" placeholder:"FILE" help:"Configuration of a running cluster, whose nodes then measure their round trips (default: cluster.toml)."`
	Topology      string        `xor:"source" placeholder:"world8|world40|FILE" help:"Take the sites and round trips from this topology instead."`
	VoterSites    []string      `name:"voters" placeholder:"SITE" help:"With --topology, the voter sites to start from (default: those of the topology)."`
	LeaderSites   []string      `name:"leaders" placeholder:"SITE" help:"With --topology, the leader sites to start from."`
	LeaderCount   int           `default:"2" help:"Number of leader sites to propose."`
	ExcludedSites []string      `name:"exclude" placeholder:"SITE" help:"Sites that must not become voters."`
	LeasePeriod   time.Duration `placeholder:"D" help:"Predict for this lease_period (default: the cluster's, or 2s)."`
	ClockBound    time.Duration `placeholder:"D" help:"Predict for this error bound of the clocks (default: the cluster's highest, or 1ms)."`
	IsJSON        bool          `name:"json" help:"Print JSON."`
}

// adviceInput is a cluster or a topology, as advise sees it.
type adviceInput struct {
	network     wan.Topology
	leaderSites []string
	leasePeriod time.Duration
	clockBound  time.Duration
	// nodeCounts is by site, and nil for a topology.
	nodeCounts map[string]int
	// limitation says why the prediction does not apply to the cluster as it is.
	limitation string
}

func (c *adviseCommand) Run(ctx context.Context, output io.Writer) error {
	if c.LeasePeriod != 0 && (c.LeasePeriod < config.MinLeasePeriod || c.LeasePeriod > config.MaxLeasePeriod) {
		return fmt.Errorf("--lease-period is %v, expected %v to %v", c.LeasePeriod, config.MinLeasePeriod, config.MaxLeasePeriod)
	}
	if c.ClockBound < 0 || c.ClockBound > time.Second {
		return fmt.Errorf("--clock-bound is %v, expected at most 1s", c.ClockBound)
	}
	load := c.measureCluster
	if c.Topology != "" {
		load = c.loadTopology
	}
	input, err := load(ctx)
	if err != nil {
		return err
	}
	report, err := advice.BuildReport(c.buildRequest(input))
	if err != nil {
		return err
	}
	document := c.buildDocument(input, report)
	if c.IsJSON {
		return json.NewEncoder(output).Encode(document)
	}
	_, err = io.WriteString(output, document.formatText())
	return err
}

func (c *adviseCommand) buildRequest(input *adviceInput) advice.Request {
	request := advice.Request{
		Model: advice.Model{
			Delays: advice.ConvertRoundTrips(input.network.RoundTripMilliseconds), ProcessDelay: advice.ProcessDelay,
			LeasePeriod: cmp.Or(c.LeasePeriod, input.leasePeriod, defaultAdviceLeasePeriod), ClockBound: cmp.Or(c.ClockBound, input.clockBound, defaultAdviceClockBound),
		},
		Voters: c.VoterSites, LeaderSites: input.leaderSites, ExcludedSites: c.ExcludedSites, MaxLeaderCount: c.LeaderCount,
	}
	for _, site := range input.network.Sites {
		if request.SiteNames = append(request.SiteNames, site.Name); site.IsVoter && len(c.VoterSites) == 0 {
			request.Voters = append(request.Voters, site.Name)
		}
	}
	if len(request.Voters) == 0 {
		request.Voters = topology.SelectVoterSites(input.network.Sites) // As init does.
	}
	return request
}

func (c *adviseCommand) loadTopology(context.Context) (*adviceInput, error) {
	network, err := wan.LoadTopology(c.Topology)
	if err != nil {
		return nil, err
	}
	return &adviceInput{network: *network, leaderSites: c.LeaderSites}, nil
}

func (c *adviseCommand) measureCluster(ctx context.Context) (*adviceInput, error) {
	if len(c.VoterSites)+len(c.LeaderSites) > 0 {
		return nil, errors.New("--voters and --leaders need --topology; the key topology of advise --json has that of a cluster")
	}
	configuration, err := config.Load(cmp.Or(c.ConfigPath, "cluster.toml"))
	if err != nil {
		return nil, fmt.Errorf("%w; without a cluster, pass --topology", err)
	}
	client := connectToSettings(ctx, configuration)
	view, err := client.getView(ctx)
	if err != nil {
		return nil, err
	}
	report := admin.CollectReport(ctx, client.cluster, client.connector, settingsQueryTimeout)
	input := &adviceInput{network: wan.Topology{Sites: report.Cluster.Sites}, nodeCounts: map[string]int{}}
	if input.leasePeriod, err = time.ParseDuration(settings.FormatValue(view.Values["lease_period"])); err != nil {
		return nil, fmt.Errorf("the cluster's lease_period: %w", err)
	}
	leaderSites, _ := view.Values[settings.LeaderSitesKey].([]any)
	for _, site := range report.Sites {
		if site.ReplacedSite != "" {
			return nil, fmt.Errorf("standby %s votes instead of %s; wait until that has its role back, or see leasekv site set-standbys", site.Name, site.ReplacedSite)
		}
		if site.IsVoter && slices.Contains(leaderSites, any(site.Name)) {
			input.leaderSites = append(input.leaderSites, site.Name)
		}
		if site.ClockBoundMs < 0 {
			input.limitation = fmt.Sprintf("a clock of site %s has no error bound", site.Name)
		}
		input.nodeCounts[site.Name], input.clockBound = site.NodeCount, max(input.clockBound, time.Duration(site.ClockBoundMs*float64(time.Millisecond)))
	}
	if view.Values["visibility.mode"] != string(config.VisibilityAll) || view.Values["visibility.lead_covers_expiry"] != false {
		input.limitation = "visibility.mode or visibility.lead_covers_expiry is not the default"
	}
	input.network.RoundTripMilliseconds, err = report.MeasureRoundTrips(ctx, client.connector)
	return input, err
}
