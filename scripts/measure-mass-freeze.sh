#!/usr/bin/env bash
# Usage: measure-mass-freeze.sh bench|example|none [DEV_FLAG...]
# Freezes 100,000 cards on world8, beside 30,000 reads and 600 writes a second, and prints the checks' latency in those seconds.
# "bench" freezes the cards that it reads, in the process that times the checks. "example" freezes as many others, with
# examples/purchase in a process of its own. "none" is the baseline. It needs Go and jq.
source "$(dirname "$0")/cluster/common.sh"
require_arguments 1 "$@"
mode=$1 card_count=100000 base_port=${PORT:-17000} directory=$(mktemp -d -p /dev/shm)
go build -C "$(dirname "$0")" -o "$directory/purchase" ../examples/purchase
seq $card_count >"$directory/cards.txt"

"$LEASEKV" dev --topology world8 --base-port "$base_port" --data-dir "$directory/cluster" "${@:2}" &>"$directory/log" &
dev_process_id=$!
trap 'kill $dev_process_id; wait $dev_process_id; rm -rf "$directory"' EXIT
until grep -q '^ready' "$directory/log"; do
  kill -0 $dev_process_id || { cat "$directory/log" >&2; exit 1; }
  sleep 0.1
done

bench=("$LEASEKV" bench --data-dir "$directory/cluster" --direct --size stripe --keys $((3 * card_count)) --values small)
"${bench[@]}" --load-only 2>/dev/null
bench+=(--no-load --scale 0.25 --timed-freezes 0 --warm-up 10s --duration 6s --json)
if [[ $mode == bench ]]; then
  bench+=(--mass-freeze "$card_count" --overload-start 1s)
fi
"${bench[@]}" >"$directory/bench.json" 2>"$directory/bench.log" &
bench_process_id=$!
if [[ $mode == example ]]; then
  sleep 11
  "$directory/purchase" -issuer "127.0.0.1:$((base_port + 7))" -freeze-file "$directory/cards.txt"
fi
wait $bench_process_id || { cat "$directory/bench.log" >&2; exit 1; }

jq --raw-output '(.overload // empty | "\(.accepted.count) cards are frozen after \(.seconds) s"),
  "check p99 in each second, all sites: \([.total.timeline[].check_p99_ms])",
  "p99 of each site: checks \([.sites[].checks.p99_ms]), control \([.sites[].control.p99_ms]); generator \(.generator_lateness.p99_ms)",
  "failed: \(.total.checks.failure_count) checks, \(.total.writes.failure_count) writes"' "$directory/bench.json"
