package replica

const (
	// maxUncommittedCount bounds the entries of a range that await their commit. Each is an intent at every holder, which gives
	// up its lease at maxIntentCount. With a commit in 200 ms it allows 120,000 writes a second.
	maxUncommittedCount = 24 << 10
	// maxAdmittedCount bounds the proposals that wait for those commits. They drain well within writeTimeout.
	maxAdmittedCount = 2 * maxUncommittedCount
)

// getEntryCapacity returns the number of entries that the leader may append before further commits.
func (v *voter) getEntryCapacity() int {
	committedIndex := max(v.replica.state.Log.GetLastIndex(), v.log.HardState.Commit)
	return maxUncommittedCount - int(v.log.GetLastIndex()-min(committedIndex, v.log.GetLastIndex()))
}
