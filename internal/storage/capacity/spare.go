package capacity

// spareRatio is the disk ratio up to which dispensable files may fill the disk. It is below lowRatio, so they raise no alert.
const spareRatio = 0.6

// GetSpareDiskBytes returns the size by which dispensable files may grow. It is negative if they have to shrink.
func (l Limits) GetSpareDiskBytes(usage Usage) int64 {
	requiredBytes := int64(float64(usage.ProjectedStoreBytes+l.GetDiskReserveBytes()) / spareRatio)
	return min(usage.StoreBytes, usage.ProjectedStoreBytes) + usage.AvailableDiskBytes - usage.ReservedDiskBytes - requiredBytes
}

// GetSnapshotFloorBytes returns the available space that open snapshots must leave. With half a reserve less, DiskRatio is 1.
func (l Limits) GetSnapshotFloorBytes(usage Usage) int64 {
	return max(usage.ProjectedStoreBytes-usage.StoreBytes, 0) + l.GetDiskReserveBytes()*3/2
}
