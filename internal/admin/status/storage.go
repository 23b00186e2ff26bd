package status

// The shortages of disk space, index memory or file descriptors, in ascending order of severity.
const (
	CapacityLow       ProblemKind = "capacity_low"
	CapacityExhausted ProblemKind = "capacity_exhausted"
	StoragePaused     ProblemKind = "storage_paused"
)

// Storage is the capacity of a node for data.
type Storage struct {
	// Shortage is nil while every resource is sufficient.
	Shortage *Problem `json:"shortage,omitempty"`
	// A resource is low at a ratio of 0.8, and exhausted at 1.
	DiskUsageRatio  float64 `json:"disk_usage_ratio"`
	IndexUsageRatio float64 `json:"index_usage_ratio"`
	FileUsageRatio  float64 `json:"file_usage_ratio"`
	// MemoryLimitBytes is memory_limit, or the cgroup's limit if that is lower.
	MemoryLimitBytes   int64 `json:"memory_limit_bytes"`
	IndexBytes         int64 `json:"index_bytes"`
	StoreBytes         int64 `json:"store_bytes"`
	DiskAvailableBytes int64 `json:"disk_available_bytes"`
	// StoredKeyCount covers every copy that the node has, with the reserved keys and the expired keys that are not deleted yet.
	StoredKeyCount int64 `json:"stored_key_count"`
	// CacheBytes is the capacity of the record cache. A miss reads the page cache or the disk.
	CacheBytes     int64  `json:"cache_bytes"`
	CacheMissCount uint64 `json:"cache_miss_count"`
	// LogAppendLatency includes the fsync.
	LogAppendLatency Histogram `json:"log_append_latency"`
}
