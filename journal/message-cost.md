# The cost of a message in a large cluster

**Problem.** At [40 sites](all-the-sites.md) the nodes took 36 cores when idle and 134 at a tenth of the peak, where the writes and reads themselves need under 30.

## Counting

The simulator ran that cluster: eight nodes at each of five voter sites, two at each of 35 others, and 3,000 writes a second for one shard. These are its messages a second:

| Kind | Messages | For each pair of nodes |
|---|---|---|
| Lease requests from edge nodes, with acknowledgements | 192,000 | 68, of which 20 are renewals |
| Lease replies to them, with intents and releases | 165,000 | 59, of which 20 are renewals |
| Both between voters | 55,000 | |
| Feed, of which half is relayed within a site | 20,000 | |
| Raft | 13,000 | |
| Proposals | 7,000 | |

So two shards send 910,000 messages a second, and the renewals of an idle cluster are 280,000. That gives 130 µs for a message when idle and 150 µs under load: the CPU time followed the number of messages, not their content.

**Roofline.** A small message needs one `sendmsg`, which took 14 µs on the loopback of a busy virtual machine, with the receiving half of the kernel. A share of a `recvmmsg` and the encryption make that about 20 µs, and each engine adds a few.
The rest was wake-ups, and the cold caches after each:

- `Send` woke the goroutine of its link, so a flush woke one for each peer.
- The runtime's poller waits for a socket to become writable too, so every packet that was sent woke a thread.
- Every packet that arrived woke a thread. With emulation, the end of its delay did so again.

## Changes

`scripts/peerload` has one node with 40 peers and 4,500 small messages a second in each direction, and no engine. Three alternating runs on a busy machine:

| Cumulative | Share of a core | Context switches a second |
|---|---|---|
| Before | 36, 41, 38% | 4,500 to 5,400 |
| One goroutine sends for all links | 32, 36, 38% | 4,400 to 5,600 |
| The sockets leave the runtime's poller, and are polled every millisecond while packets are frequent | 20, 21, 21% | 1,200 to 1,350 |

The simulator counted the next three, with two shards, 8 or 10 edge sites, and the same write latency within 3 ms:

| Change | Gain |
|---|---|
| A deadline flushes the acknowledgements only for the voters that share ranges | With four nodes at each voter site, 16% fewer requests from edge nodes, and 6% fewer messages |
| Shards tick and flush at the same times, and the transport waits up to 2 ms for all of them | 91,000 packets for 162,000 messages. Ten real nodes sent 11,600 datagrams a second before, 9,800 with the alignment, and 8,700 with the wait |
| No early flush of an acknowledgement whose release has slack | 7% fewer packets; with 25 ms of jitter 18%, in four seeds. As few reads waited over 10 ms: 3 against 3 of 24,000 |

The last one came from the counters of the 110 machines, where Auckland and Seoul sent three times the packets of Chicago. A distant holder answered each late intent at once, to five voters, and slow machines make more intents late.

**The emulator** now lets its packets wait in the socket for up to half of the shortest delay, and takes their arrival times from the kernel. That is no gain for the product: it removes the wake-up that a real network does not cause.
With three voters and nine non-voters at 2,500 writes a second, two pairs of runs had 4 and 7% less CPU time at a voter, and 2 and 8% at a non-voter. What remains of the emulator is a copy of each packet, 1 to 3% of a node.

**All together,** on an idle machine with 32 cores: five voter sites of four nodes and six edge sites of two, two shards, TLS, card records, 3,000 writes and 6,000 reads a second.

| | Cores of all nodes | Context switches a second: voter; edge node | `sendmsg` calls a second | Write p50; p99 in ms | A freeze's last old value, p50 |
|---|---|---|---|---|---|
| Before | 23.2, 22.9, 22.9 | 9,200; 7,500 | 126,000 | 520; 606 to 614 | 242 to 244 |
| After | 15.4, 15.0, 16.0 | 5,700; 4,500 | 76,000 | 520; 606 to 614 | 236 to 238 |

On 110 machines at the peak, an edge node then sent 2,000 to 4,700 datagrams a second instead of 3,500 to 15,700. Sending was 4% of its profile instead of 7%, and 16% of a voter's instead of 22%.
Those two runs also differ in other changes, and in their steal.

With few peers and one shard, as in `scripts/measure-fan-out.sh` with nine non-voters, the changes other than the emulator's gained nothing: 232 and 241 µs for a write at a voter before, 233 and 239 after.

## Costs

- On a real network, a busy node's packet waits half a millisecond on average for a poll. The emulator's timer always had that delay, so no emulated run shows it.
- The [clock's witness](clock-witness.md) sees that as jitter, and its minimum filter removes most of it. For that, the period of the aligned ticks is no multiple of a millisecond. The effect on real paths was not measured.
- Polls need a receive buffer that holds a burst, so they are off where the kernel grants under 2 MiB.

## Tried or considered

| Option | Result |
|---|---|
| A flush interval of 16.7 ms instead of 10 | 4% more packets without jitter, 5% fewer with it. I expected a third fewer, but more acknowledgements then miss their deadline and are sent early |
| No early flush at all | 14% fewer packets, and writes 5 ms longer. [That trade](visibility-grid.md) was left as it is |
| An early flush only if the actual next flush is too late | 4% fewer packets without jitter, 1% with it |
| Polls every 2 ms | Not resolved: three pairs of runs on a busy machine differed more among themselves. It would double the jitter of the clock exchanges |
| Polls from the first two wake-ups in one interval | The first version. An idle non-voter had up to 14% more context switches than without polls, for the empty ones. A moving average decides now, and it has 2 to 7% fewer |
| `sendmmsg` for many peers | Not built. The entry into the kernel is a thirtieth of a `sendmsg`; the rest is per packet |
| Fewer copies, and no zeroing of payloads | Not built. All copies of a voter at the peak are 7% of it, with those of the store and the log, and allocating payloads is 0.8% of an edge node |
| Fewer duplicate entries at sites with two copies | Not built. On 110 machines about an eighth of the entries arrived twice, mostly because one shard of one copy kept its [relay](relays.md) suspended: a single late entry extends a suspension, even if the voter's feed was as late. I estimate 1% of all CPU time, and the rule protects the reads. [Built later](bugs/suspended-relay-duplicates-entries.md) |

## What stands in the way

After the changes, the profile of `peerload` is 30% `sendmsg` and 13% Go's scheduler, and the rest is spread over cache misses in the state of 40 peers. In the cluster, the runtime's monitor thread causes a third of the remaining context switches; each write to the disk wakes it.
The protocol still needs about 55 lease messages a second in each direction for each pair and shard, against 20 when idle: five leaders propose in each step of the grid, at different times, and the farthest holders have no time to wait.
