# The last check of cluster version 10

Independent testers (models) wrote the checkers of the first two rows. Each row is one run.

| Check | Commit | Result |
|---|---|---|
| Recorded histories under load, with 397 faults and 107 power losses | `a012db5e` | No violation in 2,588 histories and about 2.4 million writes. The checker rejects nine kinds of planted violation |
| A loaded rolling upgrade from `ef148fdb`, with its Go client, backups and cursors; the data of all earlier releases | `d859a5bc` | None of 26,912 writes had a wrong reply, or failed at a running node. No key differed, and no cursor had a gap |
| The scripts of this release's reported bugs | `d859a5bc` | 94 of 99 pass. A reboot on the majority side of a partition [still blocks](log-quorum.md#what-no-system-can-fix), three show documented differences from Valkey, and one cannot finish its setup |
| 35,000 new seeds | `a012db5e`, `e01d0851` | Two bugs: [one is fixed](bugs/voter-ready-before-store-is-durable.md), and [one is open](bugs/former-voter-hides-conflicting-store.md) |
| 50,000 further seeds | `c0ebcfaa`, the last change of the engine | One failure, [of the check](bugs/copy-check-misses-successor.md) |
| Timing against `ef148fdb` | `e01d0851` | [One machine](cost-of-fixes.md#at-e01d0851-against-ef148fdb) |
| The same | `40651f0c` | [The peak](time-at-the-peak.md#after-the-fixes-for-overload) |

The testers did not run out of finds. The last one found two regressions in the Go client's handling of an overload, of which [one is fixed](bugs/canceled-reads-wait-in-turn.md) and [one remains as a cost](bugs/read-overload-collapses-go-client.md#the-cost-of-the-delay).
