// Package workload drives the purchase workload through the Redis protocol, open loop, and checks every reply.
package workload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// Node is one server that the workload sends to.
type Node struct {
	Name          string
	ClientAddress string
	AdminAddress  string
	IsVoter       bool
	// ClusterClientAddress is the address in the slot map. It defaults to ClientAddress.
	ClusterClientAddress string
	// HeartbeatAddress is the UDP address of the node's Share. If empty, no other process takes over that Share.
	HeartbeatAddress string
}

// Site is one origin of load, and the nodes that serve it.
type Site struct {
	Name  string
	Nodes []Node
	// FarthestSite is where the freeze probe reads this site's writes. If empty, the probe reads at every site in turn.
	FarthestSite string
	// ProbeAddress is where the Share of the site's first node listens for the freeze probe.
	ProbeAddress string
	// ProxyAddress, if set, is a standalone server without TLS that gets all requests of the site.
	ProxyAddress string
	// GetHolderIndexes, if not nil, returns the holders of a slot, by index in Nodes. Unlike the slot map, it ignores health.
	// The Share of the first one owns the slot.
	GetHolderIndexes func(topology.Slot) []int
}

// Distribution selects how cards are chosen.
type Distribution string

// The distributions of cards.
const (
	Zipf    Distribution = "zipf" // Exponent 0.99, with one ranking for reads and writes.
	Uniform Distribution = "uniform"
)

// ValueSizes selects the sizes and the content of values.
type ValueSizes string

// The first three are random bytes, the worst case for compression.
const (
	StandardValues ValueSizes = "standard" // 2 KiB.
	SmallValues    ValueSizes = "small"    // 64 bytes.
	MixedValues    ValueSizes = "mixed"    // By key: 50% 64 bytes, 45% 2 KiB and 5% 16 KiB.

	CardValues          ValueSizes = "cards"           // JSON card records of about 2 KiB.
	EncryptedCardValues ValueSizes = "encrypted-cards" // The same, of which 40% is ciphertext.
)

// Profile defines the load. Rates are per second, for the whole cluster.
type Profile struct {
	ReadRate     float64      `json:"read_rate"` // A check is three reads.
	WriteRate    float64      `json:"write_rate"`
	KeyCount     int          `json:"key_count"` // A card has three keys.
	Distribution Distribution `json:"distribution"`
	ValueSizes   ValueSizes   `json:"value_sizes"`
	// Locality is the share of operations that go to cards whose home is the site that sends them.
	Locality float64 `json:"locality"`
	// BusySite, if set, sends five times the mean load of a site.
	BusySite string `json:"busy_site,omitempty"`
	// HotWriteRate is the rate of writes to one key of the most read card. It is part of WriteRate up to half
	// of WriteRate, and additional beyond that.
	HotWriteRate float64 `json:"hot_write_rate"`
	// IsHotCounter makes the hot writes INCRBY of a counter that the card's checks read too, instead of SET.
	IsHotCounter bool `json:"is_hot_counter"`
	// TimedFreezeRate is the rate of freezes for which every site is polled until it no longer returns the old value.
	TimedFreezeRate float64 `json:"timed_freeze_rate"`
	// IsRouted sends checks and writes as the Go client does, with hedging, retries and fallback to other sites. Otherwise
	// each goes to one node, once, so that every failure and every reply of a node shows.
	IsRouted bool `json:"is_routed"`
	// ControlShare is the rate of controls, which are ECHOs on the path of the checks, as a share of the rate of checks.
	ControlShare float64 `json:"control_share"`
	// IsMultiplexed puts all reads of a node on one connection.
	IsMultiplexed bool          `json:"is_multiplexed"`
	Seed          uint64        `json:"seed"`
	WarmUp        time.Duration `json:"warm_up_ns"` // Replies during the warm-up are checked but not measured.
	Duration      time.Duration `json:"duration_ns"`
	BucketWidth   time.Duration `json:"bucket_width_ns"` // The resolution of the timeline.
	Overload      Overload      `json:"overload,omitzero"`
}

const maxRate, maxBucketCount = 1e8, 100_000

// maxKeyCount keeps the product of two card numbers within 64 bits.
const maxKeyCount = 10_000_000_000

// ReadsPerWrite is the ratio of the purchase workload.
const ReadsPerWrite = 50

// NewProfile returns the purchase workload of size "small", "stripe" or "full", with its rates multiplied by scale.
func NewProfile(size string, scale float64) (Profile, error) {
	profile := Profile{
		Distribution: Zipf, ValueSizes: StandardValues, Seed: 1,
		WarmUp: 5 * time.Second, Duration: 30 * time.Second, BucketWidth: time.Second,
	}
	switch size {
	case "small":
		profile.ReadRate, profile.KeyCount = 60_000, 300_000
	case "stripe":
		profile.ReadRate, profile.KeyCount = 120_000, 150_000
	case "full":
		profile.ReadRate, profile.KeyCount = 3_000_000, 300_000_000
	default:
		return Profile{}, fmt.Errorf("size %q is not small, stripe or full", size)
	}
	profile.ReadRate *= scale
	profile.WriteRate = profile.ReadRate / ReadsPerWrite
	profile.HotWriteRate = profile.GetDefaultHotWriteRate()
	return profile, nil
}

// GetDefaultHotWriteRate returns 300, or half of WriteRate if that is less. Uniform keys have no hot key.
func (p Profile) GetDefaultHotWriteRate() float64 {
	if p.Distribution == Uniform {
		return 0
	}
	return min(300, p.WriteRate/2)
}

// DialFunc opens a connection.
type DialFunc func(ctx context.Context, address string) (net.Conn, error)

// DialTCP is the DialFunc for a cluster without TLS or authentication.
func DialTCP(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// Options configures a run. Sites and Profile are required.
type Options struct {
	Sites []Site
	Profile
	// SkipLoad reuses the keys that an earlier run loaded.
	SkipLoad bool
	// CheckpointPath, if set, names the file in which the preload saves its progress, and from which it resumes.
	CheckpointPath string
	// LoadRate, if not zero, limits the keys per second that all processes together preload. The preload then needs no
	// backpressure, and so sends ordinary writes, which no slow non-voter delays.
	LoadRate float64
	// WriteLogPath, if set, names a file that gets every write of the process, for Verify.
	WriteLogPath string
	// OmitsOnce is for a cluster without a clock bound, which cannot run ONCE.
	OmitsOnce bool
	// RequestTimeout ends the wait for a reply. The default, 5 s, exceeds the server's own limit.
	RequestTimeout time.Duration
	// RetryTimeout limits the retries of one request during the preload and the read-back. The default is 60 s.
	RetryTimeout time.Duration
	// MinSuccessRatio is the share of checks, and of writes, that must succeed for the run to count as evidence.
	// The default is 0.5.
	MinSuccessRatio float64
	// Dial opens the TCP connections, which must implement syscall.Conn. It defaults to DialTCP.
	Dial DialFunc
	// Access holds the TLS configuration and the password, if the cluster needs them.
	Access security.ClientAccess
	// GetStatus, if set, supplies the counters for resource use and for the share of local reads.
	GetStatus func(ctx context.Context, node Node) (*status.Node, error)
	// Progress, if set, receives a line every few seconds.
	Progress io.Writer
	// During, if set, is called when the measurement starts, at time zero of the timeline, and may inject faults.
	// The read-back waits for it to return, and needs every site to answer. An error ends the run.
	During func(ctx context.Context) error
	// EndsWithDuring ends the load as soon as During returns. Duration is then an upper limit, and the report's rates
	// and resource use are not valid.
	EndsWithDuring bool
	// SlotsRefreshInterval is the time between two reloads of each site's slot map. The default is 30 s.
	SlotsRefreshInterval time.Duration
	// Observe, if set, receives each measured check and write. Calls are concurrent and must not block.
	Observe func(Observation)
	// Share, if set, restricts the run to the load of one node, or to a part of that of one site.
	Share *Share
}

// Share identifies one of the processes that together generate the load. Each site has one for each of its nodes, or
// PartCount that belong to no node. Each owns some slots of its site.
type Share struct {
	NodeName string
	// SiteName, PartIndex and PartCount replace NodeName.
	SiteName             string
	PartIndex, PartCount int
	// StartAt is when the warm-up starts. It must be equal in all processes, and after the end of their preloads.
	StartAt time.Time
}

func (o *Options) applyDefaults() {
	if o.RequestTimeout == 0 {
		o.RequestTimeout = 5 * time.Second
	}
	if o.RetryTimeout == 0 {
		o.RetryTimeout = time.Minute
	}
	if o.MinSuccessRatio == 0 {
		o.MinSuccessRatio = defaultMinSuccessRatio
	}
	if o.Progress == nil {
		o.Progress = io.Discard
	}
}

func (o *Options) findSite(name string) int {
	return slices.IndexFunc(o.Sites, func(site Site) bool { return site.Name == name })
}

func (o *Options) validate() error {
	switch {
	case len(o.Sites) == 0:
		return errors.New("the cluster has no sites")
	case !(o.ReadRate > 0 && o.ReadRate <= maxRate):
		return fmt.Errorf("read rate %v is not in (0, %v]", o.ReadRate, maxRate)
	case !(o.WriteRate >= 0 && o.WriteRate <= maxRate && o.HotWriteRate >= 0 && o.HotWriteRate <= maxRate):
		return fmt.Errorf("write rate %v or hot write rate %v is not in [0, %v]", o.WriteRate, o.HotWriteRate, maxRate)
	case o.KeyCount < keysPerCard*len(o.Sites):
		return fmt.Errorf("key count %d is less than %d, one card per site", o.KeyCount, keysPerCard*len(o.Sites))
	case o.KeyCount > maxKeyCount:
		return fmt.Errorf("key count %d exceeds %d", o.KeyCount, maxKeyCount)
	case !(o.ControlShare >= 0 && o.ControlShare <= 1):
		return fmt.Errorf("control share %v is not in [0, 1]", o.ControlShare)
	case !(o.TimedFreezeRate >= 0 && o.TimedFreezeRate <= maxTimedFreezeRate):
		return fmt.Errorf("timed freeze rate %v is not in [0, %v]", o.TimedFreezeRate, maxTimedFreezeRate)
	case o.Distribution != Zipf && o.Distribution != Uniform:
		return fmt.Errorf("distribution %q is not zipf or uniform", o.Distribution)
	case !slices.Contains([]ValueSizes{StandardValues, SmallValues, MixedValues, CardValues, EncryptedCardValues}, o.ValueSizes):
		return fmt.Errorf("values %q are not standard, small, mixed, cards or encrypted-cards", o.ValueSizes)
	case !(o.Locality >= 0 && o.Locality <= 1):
		return fmt.Errorf("locality %v is not in [0, 1]", o.Locality)
	case !(o.MinSuccessRatio > 0 && o.MinSuccessRatio <= 1):
		return fmt.Errorf("minimum success ratio %v is not in (0, 1]", o.MinSuccessRatio)
	case o.BusySite != "" && o.findSite(o.BusySite) < 0:
		return fmt.Errorf("busy site %q is not in the cluster", o.BusySite)
	case o.BusySite != "" && len(o.Sites) <= busySiteFactor:
		return fmt.Errorf("a busy site needs more than %d sites, and the cluster has %d", busySiteFactor, len(o.Sites))
	case o.Duration <= 0 || o.WarmUp < 0:
		return fmt.Errorf("duration %v must be positive and warm-up %v must not be negative", o.Duration, o.WarmUp)
	case o.BucketWidth <= 0 || o.Duration/o.BucketWidth > maxBucketCount:
		return fmt.Errorf("bucket width %v must be positive and give at most %d buckets", o.BucketWidth, maxBucketCount)
	}
	for _, site := range o.Sites {
		if len(site.Nodes) == 0 {
			return fmt.Errorf("site %q has no nodes", site.Name)
		}
	}
	return o.Overload.validate(&o.Profile)
}
