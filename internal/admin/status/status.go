// Package status defines the JSON document that the admin port serves at /status.
package status

import "github.com/leasekv/leasekv/internal/cluster/topology"

// Node is the state of one node. Counters start at zero with the process.
type Node struct {
	Name          string `json:"name"`
	Site          string `json:"site"`
	Version       string `json:"version"`
	ClusterID     string `json:"cluster_id"` // Empty until the node is bootstrapped or has joined.
	ProcessID     string `json:"process_id"` // Random, new at every start.
	ConfigVersion uint64 `json:"config_version"`
	ShardCount    int    `json:"shard_count"`
	CPUCount      int    `json:"cpu_count"` // GOMAXPROCS.
	// ConfigurationID is equal at two nodes only if they have the same configuration.
	ConfigurationID topology.ConfigurationID `json:"config_id"`
	// MinWireVersion and MaxWireVersion bound the wire versions that the node supports.
	MinWireVersion int `json:"min_wire_version"`
	MaxWireVersion int `json:"max_wire_version"`
	// LowestPeerWireVersion is the lowest version that a connection of the node uses, or zero without connections.
	LowestPeerWireVersion int `json:"lowest_peer_wire_version"`
	// IsRemoved is set once a peer has proved that the node is no longer a member.
	IsRemoved bool `json:"is_removed"`
	// IsUnconfirmed is set unless a quorum has recently confirmed the node's settings and users.
	IsUnconfirmed bool `json:"is_unconfirmed"`
	// IsFaultInjectionEnabled is set if the node runs with --emulate-wan.
	IsFaultInjectionEnabled bool `json:"is_fault_injection_enabled"`
	// CertificateExpirySeconds is a Unix time, or zero without TLS.
	CertificateExpirySeconds int64     `json:"certificate_expiry_timestamp_seconds"`
	ClockStepCount           uint64    `json:"clock_step_count"`
	ReadLatency              Histogram `json:"read_latency"`
	WriteLatency             Histogram `json:"write_latency"`
	// ClientPortCertificateExpirySeconds is a Unix time, or zero without a separate certificate for the client ports.
	ClientPortCertificateExpirySeconds int64 `json:"client_port_certificate_expiry_timestamp_seconds"`
	// AuthorityDigest identifies the CA certificates that the node trusts, and the revocations that it knows. It is empty without TLS.
	AuthorityDigest string `json:"ca_digest,omitempty"`
	// Build has the commit, toolchain and platform of the binary.
	Build       string `json:"build"`
	ClockSource string `json:"clock_source"`
	// ClockTimeSeconds is the node's own Unix time, or zero from a release that does not report it.
	ClockTimeSeconds float64 `json:"clock_timestamp_seconds"`
	// PauseDetection is a clock.PauseDetection, or empty from a release that does not report it.
	PauseDetection string `json:"pause_detection"`
	// DiskProbeMs is the shorter of the last two probes of the disk, or the age of one that is stalled.
	DiskProbeMs        float64   `json:"disk_probe_ms"`
	ConnectionProblems []Problem `json:"connection_problems,omitempty"`
	// Keyspaces is empty without regional keyspaces. Otherwise it has the global one too.
	Keyspaces []Keyspace `json:"keyspaces,omitempty"`
	// GlobalProtocol is Protocol without the regional keyspaces, or nil if there are none.
	GlobalProtocol *Protocol `json:"global_protocol,omitempty"`
	Protocol
	Resources
	Storage
	Clients
	Settings
	Standbys
	AdminCounts
}

// Protocol is the state of replication and leases at one node.
type Protocol struct {
	// IsReady is set when the node holds a lease on, and knows the leader of, each of its ranges, and is not excluded.
	IsReady    bool `json:"is_ready"`
	IsDraining bool `json:"is_draining"`
	// IsCongested is set while work queues for the node's CPUs, disk or network, which makes the leaders pace writes.
	IsCongested bool `json:"is_congested"`
	// IsPausing is set while the machine pauses or starves the process so often that it may lose its leaderships or leases.
	IsPausing bool `json:"is_pausing"`
	// QueueingLevel is the recent wait for a CPU or the engine, as a multiple of the wait that counts as congestion.
	QueueingLevel float64 `json:"queueing_level"`
	// Utilization is the share of its CPUs or CPU quota that the process uses, or of the time that the engine runs, if that is higher.
	Utilization float64 `json:"utilization"`
	// WriteRateLimit is the number of ordinary writes of 2 KiB that a leader admits in a second, or zero if it sets no limit.
	WriteRateLimit float64 `json:"write_rate_limit"`

	RangeCount           int `json:"range_count"`
	LeasedRangeCount     int `json:"leased_range_count"`
	VoterRangeCount      int `json:"voter_range_count"`
	LeaderRangeCount     int `json:"leader_range_count"`
	LeaderlessRangeCount int `json:"leaderless_range_count"`
	RecoveringRangeCount int `json:"recovering_range_count"`
	// RelayedRangeCount counts the ranges whose entries come from a relay, and from no voter.
	RelayedRangeCount int `json:"relayed_range_count"`
	// UnavailableRangeCount counts the ranges of the node whose reachable voters that are not blocked are no majority.
	UnavailableRangeCount int `json:"unavailable_range_count"`
	// AtRiskRangeCount counts those that have lost a voter, and would be unavailable after the loss of one more.
	AtRiskRangeCount int `json:"at_risk_range_count"`
	// MovingRangeCount counts the ranges whose copy or voter set does not match the configuration yet.
	MovingRangeCount int `json:"moving_range_count"`
	// BlockedRangeCount counts the ranges in which this node, or a majority of the voters, cannot finish its recovery.
	BlockedRangeCount int        `json:"blocked_range_count"`
	Blockages         []Blockage `json:"blockages,omitempty"`

	// MaxRoundTripMs is the longest round trip over which a voter grants leases.
	MaxRoundTripMs  float64 `json:"max_round_trip_ms"`
	GrantDurationMs float64 `json:"grant_duration_ms"`
	LeadMs          float64 `json:"lead_ms"`
	FeedLagMs       float64 `json:"feed_lag_ms"`
	// TransitDelayMs is the longest time for which a leader's entries queue on their way to this node.
	TransitDelayMs float64 `json:"transit_delay_ms"`
	ClockBoundMs   float64 `json:"clock_bound_ms"` // Negative if the clock is unbounded.
	// ClockOffsetMs is by how much the node's own time is ahead of the voters', or zero if that is unknown.
	ClockOffsetMs float64 `json:"clock_offset_ms"`
	// MaxClockOffsetMs is the most by which the voters' time may differ from the node's own, or zero if that is unknown.
	MaxClockOffsetMs float64 `json:"max_clock_offset_ms"`
	// IsClockDisputed is set while the error bounds do not explain ClockOffsetMs.
	IsClockDisputed bool `json:"is_clock_disputed"`
	// HasClockSource is set while the node's clock source reports an error bound.
	HasClockSource bool `json:"has_clock_source"`

	Peers []Peer `json:"peers"`
	Exclusion
	CopyProgress
	Counters
}

// Counters counts protocol events.
type Counters struct {
	WaitTimes
	WaitedReadCount     uint64 `json:"waited_read_count"` // Answered here after a wait.
	SiteReadCount       uint64 `json:"site_read_count"`   // Answered by another node of this site.
	RemoteReadCount     uint64 `json:"remote_read_count"` // Answered by another site, or through the log.
	RefusedReadCount    uint64 `json:"refused_read_count"`
	SlowReadCount       uint64 `json:"slow_read_count"`    // Took over 20 ms. The log has the causes.
	PostponementCount   uint64 `json:"postponement_count"` // Promises that postponed the late writes of a range.
	FeedStallCount      uint64 `json:"feed_stall_count"`   // Ranges that left a source because it withheld released entries.
	WriteCount          uint64 `json:"write_count"`
	RefusedWriteCount   uint64 `json:"refused_write_count"`
	UncertainWriteCount uint64 `json:"uncertain_write_count"`
	// ColdUrgentWriteCount counts the urgent writes that this leader did not schedule.
	ColdUrgentWriteCount uint64 `json:"cold_urgent_write_count"`
	AppliedEntryCount    uint64 `json:"applied_entry_count"`
	ElectionCount        uint64 `json:"election_count"`
	RosterChangeCount    uint64 `json:"roster_change_count"`
	SnapshotCount        uint64 `json:"snapshot_count"`
	RecoveryCount        uint64 `json:"recovery_count"`
	// ExclusionCount counts the times that the voters have excluded this node.
	ExclusionCount uint64 `json:"exclusion_count"`
	// GrowthRefusalCount counts the writes that this node, as their leader, answered with OOM.
	GrowthRefusalCount uint64 `json:"growth_refusal_count"`
	// DuplicateEntryCount counts the entries that a feed delivered although the log had them.
	DuplicateEntryCount uint64 `json:"duplicate_entry_count"`
	DivergenceCount     uint64 `json:"divergence_count"`
	// RelayedEntryCount counts the entries that this node has forwarded as a relay, once for each follower.
	RelayedEntryCount uint64 `json:"relayed_entry_count"`
	// RelaySuspensionCount counts the times that this node followed voters because an entry from its relay was overdue.
	RelaySuspensionCount uint64 `json:"relay_suspension_count"`
	// ClockPauseCount counts the suspends and hypervisor pauses that the platform reported or a voter's time revealed.
	ClockPauseCount uint64 `json:"clock_pause_count"`
	// LostLogCount counts the Raft logs that seemed intact, until another node proved them superseded or old.
	LostLogCount uint64 `json:"lost_log_count"`
	// InvalidLogCount counts the stored Raft logs that were inconsistent at the start, and so count as lost.
	InvalidLogCount uint64 `json:"invalid_log_count"`
	// RejectedMessageCount counts the peer messages that were dropped as malformed or inconsistent.
	RejectedMessageCount uint64 `json:"rejected_message_count"`
	// HistoryConflictCount counts the ranges that this voter stopped because a holder had another history.
	HistoryConflictCount uint64 `json:"history_conflict_count"`
	// PlainValueBytes and StoredValueBytes are the sizes of the values that this node wrote as a leader, before and after compression.
	PlainValueBytes  uint64 `json:"plain_value_bytes"`
	StoredValueBytes uint64 `json:"stored_value_bytes"`
	// AddedDictionaryCount and DeletedDictionaryCount count a dictionary once for each range that this node led.
	AddedDictionaryCount   uint64 `json:"added_dictionary_count"`
	DeletedDictionaryCount uint64 `json:"deleted_dictionary_count"`
	// ResumedRangeCount counts the epochs that leasekv recover began from this node's copies.
	ResumedRangeCount uint64 `json:"resumed_range_count"`
}

// Blockage says why some ranges are blocked.
type Blockage struct {
	Cause      string `json:"cause"`
	RangeCount int    `json:"range_count"`
}

// Peer is one node's view of another.
type Peer struct {
	Name        string  `json:"name"`
	Site        string  `json:"site"`
	IsLive      bool    `json:"is_live"`
	RoundTripMs float64 `json:"round_trip_ms"`
	// BaselineRoundTripMs is the lowest RoundTripMs of the last hours.
	BaselineRoundTripMs float64 `json:"baseline_round_trip_ms"`
	// IsAnswering is set if the peer has replied to this holder within a lease period, however late.
	IsAnswering bool `json:"is_answering"`
	// IsVoter is set if the peer is a voter of one of this node's ranges.
	IsVoter bool `json:"is_voter"`
	// IsGranted is set while this node, as a voter, renews the peer's leases.
	IsGranted bool `json:"is_granted"`
	// BlockingMs is how long the oldest unreleased write has been waiting for the peer.
	BlockingMs float64 `json:"blocking_ms"`
	// SourceRangeCount counts the ranges whose entries this node gets from the peer, as their voter or relay.
	SourceRangeCount int `json:"source_range_count"`
	// Exclusion is the decision of this node, as a voter, on the peer.
	Exclusion
}

// Resources is what the process has consumed.
type Resources struct {
	MachineTimes
	LocalReadCount    uint64  `json:"local_read_count"` // Read commands answered without a wait.
	CPUSeconds        float64 `json:"cpu_seconds"`
	ResidentBytes     uint64  `json:"resident_bytes"`
	WANSentBytes      uint64  `json:"wan_sent_bytes"` // Socket payload to other sites.
	WANReceivedBytes  uint64  `json:"wan_received_bytes"`
	SiteSentBytes     uint64  `json:"site_sent_bytes"` // Socket payload to nodes of this site.
	SiteReceivedBytes uint64  `json:"site_received_bytes"`
	PeerConnections   int     `json:"peer_connections"`
	// DroppedLogLineCount counts the lines that were lost because the log's reader was blocked or gone.
	DroppedLogLineCount uint64 `json:"dropped_log_line_count"`
	// DatagramStreams is the current number of outbound streams that use UDP.
	DatagramStreams      int    `json:"datagram_streams"`
	TransportSwitchCount uint64 `json:"transport_switch_count"`
	DatagramSentCount    uint64 `json:"datagram_sent_count"`
	DatagramLostCount    uint64 `json:"datagram_lost_count"`
	// DatagramDropCount counts the datagrams that found this node's receive buffer full.
	DatagramDropCount uint64 `json:"datagram_drop_count"`
}
