package status

// Severity is the urgency of a condition. Its values are the severity labels of the alerts.
type Severity string

// The severities, in the order in which they are shown, which is alphabetical.
const (
	// Critical means that commands fail, or will after one more failure.
	Critical Severity = "critical"
	Warning  Severity = "warning"
)

// The conditions that Diagnose derives from the state of one node.
const (
	Removed          ProblemKind = "removed"
	NotBootstrapped  ProblemKind = "not_bootstrapped"
	RangesBlocked    ProblemKind = "ranges_blocked"
	MajorityLost     ProblemKind = "majority_lost"
	MajorityAtRisk   ProblemKind = "majority_at_risk"
	VoterUnreachable ProblemKind = "voter_unreachable"
	VoterReplaced    ProblemKind = "voter_replaced"
	VoterMoveBlocked ProblemKind = "voter_move_blocked"
	RoundTripTooLong ProblemKind = "round_trip_too_long"
	SlowLink         ProblemKind = "slow_link"
	SlowDisk         ProblemKind = "slow_disk"
	Overloaded       ProblemKind = "overloaded"
	Excluded         ProblemKind = "excluded"
	ClockDisputed    ProblemKind = "clock_disputed"
	NoClockSource    ProblemKind = "no_clock_source"
	ClockStepped     ProblemKind = "clock_stepped"

	UpgradeUnfinished      ProblemKind = "upgrade_unfinished"
	LeasePeriodUnconfirmed ProblemKind = "lease_period_unconfirmed"
)

// The conditions that only a comparison of nodes shows.
const (
	ClusterDown         ProblemKind = "cluster_down"
	NodeUnreachable     ProblemKind = "node_unreachable"
	VersionMismatch     ProblemKind = "version_mismatch"
	CertificateMismatch ProblemKind = "certificate_mismatch"
	SettingsMismatch    ProblemKind = "settings_mismatch"
)

// ClusterKinds lists the kinds that no single node reports.
var ClusterKinds = []ProblemKind{ClusterDown, NodeUnreachable, VersionMismatch, CertificateMismatch, SettingsMismatch}

// Description explains a kind of problem to an operator.
type Description struct {
	Severity Severity `json:"severity"`
	// Alert is the rule of deploy/alerts.yml, and the entry of docs/runbook.md, that covers the kind.
	Alert  string `json:"alert"`
	Title  string `json:"title"`
	Remedy string `json:"remedy"`
}

const longerWait = "Reads of keys being written wait longer there. "

// Descriptions has every ProblemKind.
var Descriptions = map[ProblemKind]Description{
	ClusterDown: {Critical, "LeasekvClusterDown", "Cluster down",
		"Start or reconnect the voters. If that is impossible, leasekv recover shows how the ranges can be resumed."},
	Removed: {Critical, "LeasekvNodeRemoved", "Nodes that have been removed from the cluster",
		"They refuse every command. Stop them, and move their clients."},
	NotBootstrapped: {Warning, "LeasekvNodeNotJoined", "Nodes that have not joined a cluster",
		"For a new cluster, run leasekv bootstrap. Otherwise check that they reach the peer port of a member."},
	RangesBlocked: {Critical, "LeasekvRangesBlocked", "Ranges are blocked",
		"Start every node that is down. If the ranges stay blocked, leasekv recover shows how they can be resumed."},
	MajorityLost: {Critical, "LeasekvMajorityLost", "Nodes without a majority of the voters",
		"They refuse commands. Repair their network, or send their clients to another site."},
	MajorityAtRisk: {Critical, "LeasekvMajorityAtRisk", "One more voter failure stops reads and writes",
		"Start or reconnect these voters, and restart no other until then."},
	VoterUnreachable: {Warning, "LeasekvVoterUnreachable", "Voters that some nodes cannot reach",
		"Check the voter, and TCP and UDP on its peer port."},
	VoterReplaced: {Warning, "LeasekvVoterReplaced", "Standbys that have replaced a voter site",
		"Repair that site, which then gets its role back. If it is gone, run leasekv site remove, and choose another standby."},
	VoterMoveBlocked: {Warning, "LeasekvVoterMoveBlocked", "A voter role cannot move automatically",
		"Start the sites that are down, add standbys with leasekv site set-standbys, or run leasekv site move-voter."},
	NodeUnreachable: {Warning, "LeasekvNodeDown", "Nodes that do not answer on the admin port",
		"Start them or repair the network. If a machine is gone, run leasekv node replace."},
	RoundTripTooLong: {Warning, "LeasekvRoundTripTooLong", "Round trips above a quarter of lease_period",
		"Those voters grant no leases to these nodes. Repair the path, or run leasekv config set lease_period=VALUE with over four times the longest round trip."},
	SlowLink: {Warning, "LeasekvSlowLink", "Slow links that delay writes",
		"Check the route of these sites. A write waits for the slowest site that has a lease."},
	SlowDisk: {Warning, "LeasekvSlowDisk", "Slow or stalled disks",
		"Check the device and its other users, or run leasekv node replace."},
	Overloaded: {Warning, "LeasekvOverloaded", "Nodes that are short of CPU, disk or network bandwidth",
		"Writes are paced. Reduce the load, raise the CPU limit, or add nodes to the site."},
	Excluded: {Warning, "LeasekvNodeExcluded", "Nodes that do not keep up",
		"They delay no write, and their clients should use another copy or site. They return by themselves once the cause is removed."},
	CapacityLow: {Warning, "LeasekvCapacityLow", "Nodes that are running out of capacity",
		"Add capacity or delete keys before writes that add data are refused."},
	CapacityExhausted: {Critical, "LeasekvCapacityExhausted", "Nodes that have run out of capacity",
		"Writes that add data can be refused until there is capacity again. Reads and deletes continue."},
	StoragePaused: {Critical, "LeasekvStoragePaused", "Nodes that have stopped storing writes",
		"They catch up by themselves once there is capacity again."},
	ClockDisputed: {Warning, "LeasekvClockDisputed", "Clocks that disagree with the voters",
		longerWait + "Check the time source; if that is right, the site's paths are asymmetric: set clock.asymmetry."},
	NoClockSource: {Warning, "LeasekvClockUnbounded", "Nodes whose clock source gives no error bound",
		longerWait + "Run chronyd, with clock.source = 'chrony'; if it runs, the node's log has the cause."},
	ClockStepped: {Warning, "LeasekvClockStepped", "Clocks that have stepped beyond clock.bound",
		longerWait + "Step the clock back, or restart the node once its clock is right."},
	VersionMismatch: {Warning, "LeasekvVersionMismatch", "Nodes run different releases",
		"Finish the upgrade. Releases without a common wire version refuse each other."},
	CertificateMismatch: {Warning, "LeasekvCertificateMismatch", "Nodes trust different CA certificates",
		"Copy the current ca.crt and ca.crl to every node, and do so before any node gets a certificate of a new CA."},
	SettingsMismatch: {Warning, "LeasekvSettingsMismatch", "Nodes have different settings or users",
		"Set the value with leasekv config set, or make any change with leasekv user: either replaces what the nodes' own files say."},
	UpgradeUnfinished: {Warning, "LeasekvUpgradeUnfinished", "The upgrade is unfinished",
		"Once every node runs this release, leasekv upgrade finish turns on its features. A downgrade is possible only until then."},
	LeasePeriodUnconfirmed: {Warning, "LeasekvLeasePeriodUnconfirmed", "A raised lease_period has not reached every node",
		"Leases keep their earlier maximum length until it has. Start, replace or remove the nodes that are down."},
	PeerRefused: {Warning, "LeasekvPeerRefused", "Nodes that refuse each other",
		"Correct the release, setting or certificate that the reason names."},
	DuplicateNode: {Critical, "LeasekvDuplicateNode", "Duplicate nodes",
		"Stop the copy and delete its data directory. It is refused while the original runs."},
	HalfOpenConnection: {Warning, "LeasekvHalfOpenConnection", "Half-open connections in the last two minutes",
		"If this repeats, check the firewalls, NAT and proxies between these nodes."},
	LookupFailed: {Warning, "LeasekvLookupFailed", "DNS lookups fail",
		"The nodes use the last known addresses. Repair DNS before any address changes."},
	UDPBlocked: {Warning, "LeasekvUDPBlocked", "Paths that drop UDP",
		"These nodes use TCP, which is slower under loss. Open the peer port for UDP."},
	TCPBlocked: {Warning, "LeasekvTCPBlocked", "Paths that drop TCP",
		"Open the peer port for TCP in both directions."},
	MTUBlackHole: {Warning, "LeasekvMTUBlackHole", "Paths that drop large packets",
		"These nodes send smaller ones. Correct the MTU, or let ICMP errors pass."},
}
