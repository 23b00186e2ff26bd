package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
	"github.com/leasekv/leasekv/internal/dev/wan"
	"github.com/leasekv/leasekv/internal/dev/workload"
)

type benchCommand struct {
	Measure benchRunCommand    `cmd:"" name:"run" default:"withargs" help:"Run the workload (the default). 'leasekv bench run --help' lists its flags."`
	Merge   benchMergeCommand  `cmd:"" help:"Merge and check the results of several processes."`
	Verify  benchVerifyCommand `cmd:"" help:"Read every key back, and check its value."`
}

// benchTargetFlags select a cluster, and the share of its load or keys that one process takes.
type benchTargetFlags struct {
	DataDirectory string `name:"data-dir" group:"Cluster" xor:"cluster" required:"" placeholder:"DIR" help:"Directory of a dev cluster."`
	ConfigPath    string `name:"config" group:"Cluster" xor:"cluster" required:"" placeholder:"FILE" help:"cluster.toml of any cluster."`

	NodeName string    `name:"node" group:"Separate machines" xor:"share" placeholder:"NAME" help:"Take only this node's share."`
	SiteName string    `name:"site" group:"Separate machines" xor:"share" placeholder:"NAME" help:"Take only this site's share, on any machine of the site."`
	Part     *partFlag `group:"Separate machines" placeholder:"I/N" help:"With --site: take part I, from 1, of N equal parts (default: 1/1)."`
}

type partFlag struct{ number, count int }

// UnmarshalText parses I/N.
func (f *partFlag) UnmarshalText(text []byte) error {
	if _, err := fmt.Sscanf(string(text), "%d/%d\n", &f.number, &f.count); err != nil {
		return fmt.Errorf("part is %q, expected I/N, such as 1/4", text)
	}
	return nil
}

type benchRunCommand struct {
	benchTargetFlags
	Topology string `group:"Cluster" placeholder:"world8|world40|FILE" help:"With --config: round-trip times, so that the freeze probe reads at the farthest site instead of at each in turn."`

	Proxies map[string]string `name:"proxy" group:"Cluster" placeholder:"SITE=ADDRESS" help:"Send the requests of SITE through the leasekv proxy at ADDRESS. Repeatable."`

	profileFlags   `group:"Workload"`
	SkipsLoad      bool   `name:"no-load" group:"Workload" xor:"load,checkpoint" help:"Reuse the keys that an earlier run loaded. Replies are still checked."`
	IsLoadOnly     bool   `name:"load-only" group:"Workload" xor:"load,log" help:"Load the keys and exit. With --writes, load that many keys per second, as ordinary writes."`
	CheckpointPath string `name:"checkpoint" group:"Workload" xor:"checkpoint" placeholder:"FILE" help:"Save the progress of the preload here, and resume from it."`
	WriteLogPath   string `name:"write-log" group:"Workload" xor:"log" placeholder:"FILE" help:"Save every write and its outcome here, for 'bench verify'."`

	StartAt         time.Time `group:"Separate machines" placeholder:"RFC3339" help:"Start of the warm-up, equal in all processes and after their preloads, such as 2030-01-02T15:04:05Z."`
	OutputPath      string    `name:"output" group:"Separate machines" placeholder:"FILE" help:"Write the result for 'bench merge' here."`
	ProbePortOffset int       `group:"Separate machines" default:"3000" help:"With --node, a process listens for heartbeats (UDP) and the freeze probe (TCP) on its node's client port plus this."`

	MinSuccessRatio float64 `name:"min-success" default:"0.5" help:"Fail if a smaller share of the checks, or of the writes, succeeds."`
	reportFlags
}

type profileFlags struct {
	Size            string                `default:"small" enum:"small,stripe,full" help:"small: 60,000 reads/s on 300,000 keys. stripe: 120,000 on 150,000. full: 3 million on 300 million."`
	Scale           float64               `default:"1" help:"Multiply the rates of --size by this."`
	ReadRate        *float64              `name:"reads" placeholder:"N" help:"Reads per second; a check is three."`
	WriteRate       *float64              `name:"writes" placeholder:"N" help:"Writes per second (default: one for 50 reads)."`
	KeyCount        *int                  `name:"keys" placeholder:"N" help:"Number of keys; a card has three."`
	Duration        time.Duration         `default:"30s" help:"Length of the measurement (default: ${default})."`
	WarmUp          time.Duration         `default:"5s" help:"Load before the measurement (default: ${default})."`
	Seed            uint64                `default:"1" help:"Seed of the arrival times and of the choice of keys."`
	Distribution    workload.Distribution `default:"zipf" enum:"zipf,uniform" help:"Choice of cards: zipf or uniform."`
	Locality        float64               `placeholder:"SHARE" help:"Share of requests, 0 to 1, for cards whose home is the sending site."`
	BusySite        string                `placeholder:"SITE" help:"This site sends five times the mean load."`
	ValueSizes      workload.ValueSizes   `name:"values" default:"standard" enum:"standard,small,mixed,cards,encrypted-cards" help:"Random bytes: standard (2 KiB), small (64 bytes) or mixed (64 bytes to 16 KiB). JSON records of about 2 KiB: cards, or encrypted-cards with 40% ciphertext."`
	HotWriteRate    *float64              `name:"hot-writes" placeholder:"N" help:"Writes per second to one much-read key, from all sites (default: 300, at most half of all writes; 0 with uniform)."`
	HotCommand      string                `default:"set" enum:"set,incrby" help:"Command of the hot writes: set or incrby."`
	IsMultiplexed   bool                  `name:"multiplex" help:"Send all reads of a node on one connection. Implies --direct."`
	IsDirect        bool                  `name:"direct" help:"Send each request to one node, once, without the hedging, retries and fallback of the Go client."`
	ControlShare    float64               `name:"control" default:"0.1" placeholder:"SHARE" help:"ECHOs on the path of the checks, as a share of the checks (default: ${default})."`
	TimedFreezeRate float64               `name:"timed-freezes" default:"1" placeholder:"N" help:"Freezes per second for which all sites are polled, to time the last old value (default: ${default})."`
	BucketWidth     time.Duration         `name:"bucket" default:"1s" help:"Resolution of the timeline (default: ${default})."`

	OverloadFactor   float64       `name:"overload" xor:"overload" placeholder:"FACTOR" help:"During the overload, offer this multiple of the write rate. The excess is reported apart."`
	FreezeCount      int           `name:"mass-freeze" xor:"overload" placeholder:"N" help:"As the overload, freeze N cards as fast as the cluster accepts it."`
	OverloadStart    time.Duration `default:"10s" help:"Start of the overload in the measurement (default: ${default})."`
	OverloadDuration time.Duration `default:"10s" help:"Length of --overload (default: ${default})."`
}

func (f *profileFlags) buildProfile() (workload.Profile, error) {
	profile, err := workload.NewProfile(f.Size, f.Scale)
	if err != nil {
		return profile, err
	}
	profile.Duration, profile.WarmUp, profile.BucketWidth, profile.Seed = f.Duration, f.WarmUp, f.BucketWidth, f.Seed
	profile.Distribution, profile.Locality, profile.BusySite, profile.ValueSizes = f.Distribution, f.Locality, f.BusySite, f.ValueSizes
	profile.IsHotCounter, profile.IsMultiplexed = f.HotCommand == "incrby", f.IsMultiplexed
	profile.IsRouted, profile.ControlShare = !f.IsDirect && !f.IsMultiplexed, f.ControlShare
	profile.TimedFreezeRate = f.TimedFreezeRate
	profile.KeyCount = getOverride(f.KeyCount, profile.KeyCount)
	profile.ReadRate = getOverride(f.ReadRate, profile.ReadRate)
	profile.WriteRate = getOverride(f.WriteRate, profile.ReadRate/workload.ReadsPerWrite)
	profile.HotWriteRate = getOverride(f.HotWriteRate, profile.GetDefaultHotWriteRate())
	if f.OverloadFactor != 0 || f.FreezeCount != 0 {
		profile.Overload = workload.Overload{
			Start: f.OverloadStart, Duration: f.OverloadDuration, WriteFactor: f.OverloadFactor, FreezeCount: f.FreezeCount,
		}
	}
	return profile, nil
}

func getOverride[T any](override *T, defaultValue T) T {
	if override != nil {
		return *override
	}
	return defaultValue
}

func (c *benchTargetFlags) isShare() bool { return c.NodeName != "" || c.SiteName != "" }

func (c *benchTargetFlags) buildOptions(profile workload.Profile, topology string, startAt time.Time) (workload.Options, error) {
	if c.Part != nil && c.SiteName == "" {
		return workload.Options{}, errors.New("--part needs --site")
	}
	options, err := c.loadCluster(profile, topology)
	options.Progress = os.Stderr
	if c.NodeName != "" {
		options.Share = &workload.Share{NodeName: c.NodeName, StartAt: startAt}
	} else if c.SiteName != "" {
		part := getOverride(c.Part, partFlag{1, 1})
		options.Share = &workload.Share{SiteName: c.SiteName, PartIndex: part.number - 1, PartCount: part.count, StartAt: startAt}
	}
	return options, err
}

func (c *benchTargetFlags) loadCluster(profile workload.Profile, topology string) (workload.Options, error) {
	if c.DataDirectory != "" {
		manifest, err := devcluster.LoadManifest(c.DataDirectory)
		if err != nil {
			return workload.Options{}, err
		}
		return workload.NewDevOptions(manifest, profile)
	}
	configuration, err := config.Load(c.ConfigPath)
	if err != nil {
		return workload.Options{}, err
	}
	var network *wan.Topology
	if topology != "" {
		if network, err = wan.LoadTopology(topology); err != nil {
			return workload.Options{}, err
		}
	}
	return workload.NewOptions(configuration, network, profile)
}

func (c *benchRunCommand) Run(ctx context.Context, output io.Writer) error {
	if !c.IsLoadOnly && (c.isShare() == c.StartAt.IsZero() || c.isShare() != (c.OutputPath != "")) {
		return errors.New("--site or --node, --start-at and --output must be used together")
	}
	profile, err := c.buildProfile()
	if err != nil {
		return err
	}
	options, err := c.buildOptions(profile, c.Topology, c.StartAt)
	if err != nil {
		return err
	}
	if err := options.SetProxies(c.Proxies); err != nil {
		return err
	}
	options.SkipLoad, options.MinSuccessRatio = c.SkipsLoad, c.MinSuccessRatio
	options.CheckpointPath, options.WriteLogPath = c.CheckpointPath, c.WriteLogPath
	if c.NodeName != "" {
		if err := options.SetProbePorts(c.ProbePortOffset); err != nil {
			return err
		}
	}
	if c.IsLoadOnly {
		options.LoadRate = getOverride(c.WriteRate, 0)
		return workload.Load(ctx, options)
	}
	// A collection delays sends. This untouched memory makes them rare, without multiplying a long history as GOGC would.
	const minHeapSize = 128 << 20
	defer runtime.KeepAlive(make([]byte, minHeapSize))
	result, err := workload.Measure(ctx, options)
	if err != nil {
		return err
	}
	if c.OutputPath != "" {
		return errors.Join(result.WriteFile(c.OutputPath), result.Err())
	}
	return c.printReport(output, []*workload.Result{result}, 0)
}

type benchMergeCommand struct {
	Paths      []string      `arg:"" name:"file" help:"The --output of each process."`
	ClockError time.Duration `required:"" placeholder:"DURATION" help:"Largest error of any machine's wall clock, such as 1ms."`
	reportFlags
}

func (c *benchMergeCommand) Run(output io.Writer) error {
	var results []*workload.Result
	for _, path := range c.Paths {
		result, err := workload.ReadResult(path)
		if err != nil {
			return err
		}
		results = append(results, result)
	}
	return c.printReport(output, results, c.ClockError)
}

type reportFlags struct {
	IsJSON        bool        `name:"json" xor:"format" help:"Print the report as JSON, with a timeline for each site."`
	IsSummary     bool        `name:"summary" xor:"format" help:"Print only the main figures."`
	ShowsTimeline bool        `name:"timeline" help:"Add the timeline to the text report."`
	PlotPath      string      `name:"svg" placeholder:"FILE" help:"Write a plot of the timeline here."`
	Faults        []faultFlag `name:"fault" sep:"none" placeholder:"START,END,SITES,LABEL" help:"Report an interval apart, such as 30s,45s,tokyo+lima,partition. Repeatable."`
}

type faultFlag workload.Fault

// UnmarshalText parses START,END,SITES,LABEL, with "+" between the sites.
func (f *faultFlag) UnmarshalText(text []byte) error {
	fields := strings.SplitN(string(text), ",", 4)
	if len(fields) != 4 {
		return fmt.Errorf("fault %q is not START,END,SITES,LABEL", text)
	}
	start, startErr := time.ParseDuration(fields[0])
	end, endErr := time.ParseDuration(fields[1])
	*f = faultFlag{Label: fields[3], Start: start, End: end, Sites: strings.FieldsFunc(fields[2], func(r rune) bool { return r == '+' })}
	return errors.Join(startErr, endErr)
}

// printReport fails, after printing, if the run found a violation or is not evidence.
func (f *reportFlags) printReport(output io.Writer, results []*workload.Result, clockError time.Duration) error {
	report, err := workload.Merge(results, clockError)
	if err != nil {
		return err
	}
	for _, fault := range f.Faults {
		if err := report.AddFault(workload.Fault(fault)); err != nil {
			return err
		}
	}
	if f.PlotPath != "" {
		if err := os.WriteFile(f.PlotPath, []byte(report.FormatSVG()), 0o644); err != nil {
			return err
		}
	}
	if f.IsJSON {
		return errors.Join(json.NewEncoder(output).Encode(report), report.Err())
	}
	text := report.FormatText()
	if f.IsSummary {
		text = report.FormatSummary()
	}
	if f.ShowsTimeline {
		text = report.FormatTimeline() + "\n" + text
	}
	_, err = io.WriteString(output, text)
	return errors.Join(err, report.Err())
}
