# Budgets for retries and dials

The Go client repeated every refused write about once a second until its deadline, and opened connections without a limit. Either kept an overload alive.

## Retries

Three Go clients offered 25,500 increments a second of one key for 25 s, to three voters that shared one CPU. That cluster carried 7,500 a second without a failure, and 12,000 for only 5 s.
Each row is one run on a machine with a load average of 55 to 75, so only large differences mean anything. The rate is that of the calls of the first 20 s.

| Client | Increments a second | Failed checks | Failed freezes |
|---|---|---|---|
| `ef148fdb`, with its nodes | 140 | 309 | About 400 |
| Retries take tokens, and urgent writes have their own links | About 1,000 | 0 | 0 |
| New writes of a slot also wait while its retries do | 7,000 | 0 | 1 |
| Almost the same, beside other work | 1,200 | 760 | 142 |
| **A slot's writes beyond 1,024 in progress also take tokens** | 7,400 | 0 | 0 |

- **A budget for retries alone is too little.** The first attempts were three times the capacity, and refusing them took the nodes' CPU. Admission then stayed at its minimum rate.
- **Refusals can come too late.** In the bad run, the step stalled the nodes before they refused anything, and each client had sent 50,000 writes by then.
- **Refusals must cost tokens.** At first only successes counted, and a successful retry earned two tokens. That settles where half of all attempts fail. In a load just above the capacity it kept a third of the writes failing for the whole run.
  Now a success earns one token and returns its own, and a refusal costs four.
- **Waiting, not failing.** A write without a token waits until its deadline, because after a failover every write needs a retry, and there is capacity for them.
- **Newest first.** An attempt that is unanswered at its deadline makes a refused write uncertain, as it did for a third of the failures in one run. So a waiting write gets no token once twice the recent delay would exceed its deadline, [except in the first half of its timeout](bugs/short-timeouts-get-no-retry-token.md).
  That rule [now covers every retry](bugs/late-retry-is-uncertain.md), but counts only the delays of attempts that took a token: after a failover, a slow refusal says nothing about the next attempt.

Not solved: near the capacity, admission can fall to its minimum for 5 to 10 s. At 12,000 offered a second, goodput was 1,900 a second for 5 s, and 7,700 over 20 s.
Other libraries have no such budget, and the proxy does not repeat refused writes.

## Urgent writes

A link's replies keep their order, so a freeze waited behind up to 1.5 s of queued writes. The client now reads `visibility.urgent_keys` from `CLUSTER ROUTES`, and gives matching writes their own links.
In the runs above, freezes had a median of 0.3 to 0.7 s, and ordinary writes of other keys about 2 s. The patterns only select a link, so stale ones change no result.

## Dials

Only the links whose number follows the load share a node's budget: those of watched transactions and of the proxy's sessions. The 16 shared links and the read pool have their own limits, and must not wait behind a burst of transactions.
The budget is two concurrent dials, and one more for each millisecond that a dial spends in round trips. So a distant site has a limit too, which the proxy lacked.
