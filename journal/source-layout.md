# Source layout

**Problem.** `internal/` had 52 sibling directories. `replica.Engine` had 202 fields in 23 embedded structs, so a field showed neither its component
nor who may write it. "Deadline" meant a key's expiration, a request's timeout and a flush time; "slot" was also a segment of the store.

## Options

| Option | Result |
|---|---|
| A package for each of feed, lease, origin, leader and recovery | Not built. Each shares over 100 fields and functions with the rest of `replica`, which would all become an interface |
| Grouped directories, file prefixes, and named fields instead of embedding | Chosen. Selectors are longer (`r.state.Log`), and name their owner |
| Packages for the small owners of state | Chosen: `clockquorum`, `expiryscan`, `logwriter`, `settingssync`, `runner`, `keyscan`, `slotmonitor`, and the store's `record`, `index` and `cache` |

The choice of the voters that confirm the settings stayed in `replica`, because it reads peers and ranges. `settingsManager` stayed in `node`: it needs
12 methods of the server. The store's counters and cursors of a range stayed outside `index.Table`, because cursors refer to the store.

The simulator's fingerprints were equal in all 844 runs across the renames and the engine's extractions. They do not cover `node` or `logstore`.

## The store's packages

A call across packages could have lost its inlining on the read path. `storebench -keys 300000 -overwrites 1 -paced 2s` ran three times
for each version, alternately, on four CPUs of a loaded machine. Figures are microseconds of CPU time.

| Operation | Before | After |
|---|---|---|
| Read among 1,000 keys | 0.25, 0.24, 0.24 | 0.24, 0.24, 0.25 |
| Read among 300,000 keys | 1.26, 1.18, 1.11 | 1.03, 1.27, 1.00 |
| Load | 10.8, 10.7, 5.5 | 10.4, 10.8, 5.3 |
| Overwrite | 5.3, 4.9, 5.3 | 4.7, 5.0, 5.0 |

## One Porcupine model

The simulator and the fault suite each had a model, so each new command would have been specified twice. The simulator's was the more general, and became
`testing/model`. Both checked 60,090 random histories of the fault suite's operations, half of them with one value altered.

- Both accepted every unaltered history, and the shared model rejected every history that the old one rejected.
- It rejected six more, all with expiring keys. It forbids an operation that returned before a key's earliest expiration to follow that expiration; the old one did not.
- It takes 4.4 times as long: 12.5 ms for a history of 300 operations, where the fault suite allows two minutes.

## Not merged

`resp.StallMonitor` and the slot monitor each still measure pauses of the process. The first must be current before its own goroutine has run again, and the second
also counts a slow update of the slot map. One record for both would change when a node gives up its slots. The engine measures its pauses once, in `runTick`.
