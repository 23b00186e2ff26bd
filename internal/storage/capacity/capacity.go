// Package capacity rates the resources that grow with a node's data: disk space, index memory and file descriptors.
package capacity

// Resource identifies a resource. The values are part of the wire format.
type Resource uint8

// The resources.
const (
	None Resource = iota
	Disk
	IndexMemory
	FileDescriptors
)

// NearPauseFlag is added to an exhausted Resource whose further growth would soon be Critical. Before cluster version 8,
// a leader takes the sum for an unknown resource.
const NearPauseFlag Resource = 1 << 6

// String returns the name for messages.
func (r Resource) String() string {
	switch r {
	case Disk:
		return "disk space"
	case IndexMemory:
		return "index memory"
	case FileDescriptors:
		return "file descriptors"
	default:
		return "an unknown resource"
	}
}

// GetRemedy returns what an operator does about a shortage.
func (r Resource) GetRemedy() string {
	remedies := map[Resource]string{Disk: "free or enlarge the disk", IndexMemory: "raise memory_limit", FileDescriptors: "raise LimitNOFILE"}
	return remedies[r] + ", add nodes to the site, or delete keys"
}

// Level is the severity of a shortage.
type Level uint8

const (
	// Sufficient means no shortage.
	Sufficient Level = iota
	// Low raises an alert.
	Low
	// Exhausted asks the leaders to refuse writes that add data.
	Exhausted
	// Critical means that the node stores nothing until the shortage ends.
	Critical
)

const (
	lowRatio = 0.8
	// The last fifth of the file descriptors that clients cannot take is for overwrites.
	criticalFileRatio = 1.25
	// maxInternalFileCount covers the segments of the largest store, and the peers.
	maxInternalFileCount = 1 << 16
	minDiskReserveBytes  = 128 << 20
)

// Limits is what a node may use.
type Limits struct {
	MemoryBytes, DiskBytes, FileCount int64
}

// GetDiskReserveBytes returns the space that data must leave for the Raft log and for garbage collection.
func (l Limits) GetDiskReserveBytes() int64 {
	return min(max(l.MemoryBytes/4, minDiskReserveBytes), 1<<30, l.DiskBytes/3)
}

// GetClientFileCount returns the number of file descriptors that client connections may take.
func (l Limits) GetClientFileCount() int64 { return l.FileCount - l.GetInternalFileCount() }

// GetInternalFileCount returns the number of file descriptors for everything but client connections.
func (l Limits) GetInternalFileCount() int64 { return min(l.FileCount/2, maxInternalFileCount) }

// Usage is what a node uses.
type Usage struct {
	// InitialIndexBytes is IndexBytes at the start of the process.
	IndexBytes, InitialIndexBytes int64
	// StoreBytes is the size of the store, which overwrites alone can raise to ProjectedStoreBytes.
	StoreBytes, ProjectedStoreBytes int64
	AvailableDiskBytes              int64
	// ReservedDiskBytes is what the commit of a staged snapshot has yet to write. It may exceed AvailableDiskBytes.
	ReservedDiskBytes int64
	FileCount         int64 // Without client connections.
	// CacheBytes and CacheMissCount describe the record cache, which is not rated.
	CacheBytes     int64
	CacheMissCount uint64
}

// Rating is the state of a node's resources.
type Rating struct {
	// A resource is exhausted at a ratio of 1.
	DiskRatio, IndexRatio, FileRatio float64
	// Resource has the highest Level. It is None if that is Sufficient.
	Resource Resource
	Level    Level
	// MissingSnapshotBytes is the further disk space that Usage.ReservedDiskBytes requires.
	MissingSnapshotBytes int64
	isNearPause          bool
}

// RateUsage compares usage with the limits.
func (l Limits) RateUsage(usage Usage) Rating {
	reserveBytes, margin := l.GetDiskReserveBytes(), l.GetMargin(usage)
	rating := Rating{
		DiskRatio:  float64(usage.ProjectedStoreBytes+reserveBytes) / float64(min(usage.StoreBytes, usage.ProjectedStoreBytes)+usage.AvailableDiskBytes+1),
		IndexRatio: float64(usage.IndexBytes) / float64(l.GetIndexBytes()),
		FileRatio:  criticalFileRatio * float64(usage.FileCount) / float64(l.GetInternalFileCount()),
	}
	unreservedBytes := usage.AvailableDiskBytes - usage.ReservedDiskBytes
	rating.addResource(Disk, rating.DiskRatio, unreservedBytes < margin.getStoreFloor())
	if usage.ReservedDiskBytes > 0 {
		rating.MissingSnapshotBytes = max(margin.getStoreFloor()-unreservedBytes, 0)
	}
	// After memory_limit was lowered, the node must still store the deletes that make the index fit.
	rating.addResource(IndexMemory, rating.IndexRatio, rating.IndexRatio >= l.getCriticalIndexRatio() && usage.IndexBytes > usage.InitialIndexBytes*21/20)
	rating.addResource(FileDescriptors, rating.FileRatio, rating.FileRatio >= criticalFileRatio)
	rating.isNearPause = unreservedBytes < margin.getWriteFloor() || rating.IndexRatio >= (1+l.getCriticalIndexRatio())/2 || rating.FileRatio >= (1+criticalFileRatio)/2
	return rating
}

func (r *Rating) addResource(resource Resource, ratio float64, isCritical bool) {
	level := Sufficient
	switch {
	case isCritical:
		level = Critical
	case ratio >= 1:
		level = Exhausted
	case ratio >= lowRatio:
		level = Low
	}
	if level > r.Level {
		r.Resource, r.Level = resource, level
	}
}

// GetExhaustedResource returns None below Exhausted. The result may have NearPauseFlag.
func (r *Rating) GetExhaustedResource() Resource {
	if r.Level < Exhausted {
		return None
	}
	if r.isNearPause {
		return r.Resource | NearPauseFlag
	}
	return r.Resource
}
