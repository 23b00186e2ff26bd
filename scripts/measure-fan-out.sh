#!/usr/bin/env bash
# Prints the CPU time per 2 KB write at three voters and at the non-voters that they feed, with TLS, emulated delay and tmpfs.
#
# Usage: scripts/measure-fan-out.sh [BINARY...]
#   The default is this checkout. The binaries take turns in each round.
#
# With the defaults a voter feeds seven sites on average, which needs Linux, Go, 12 CPUs and 30 GB of memory. The variables below
# can be set in the environment.
set -euo pipefail

: "${NON_VOTER_COUNT:=21}" "${WRITE_RATE:=7500}" "${CARD_COUNT:=10000}" "${VALUES:=random}" "${MEMORY_LIMIT:=4GiB}" "${NODE_GOMAXPROCS:=3}"
: "${ROUND_COUNT:=3}" "${WARM_UP_SECONDS:=40}" "${MEASURED_SECONDS:=15}" "${BASE_PORT:=14000}" "${SHARD_COUNT:=1}"

binaries=$(mktemp -d) directory=$(mktemp -d -p /dev/shm)
stop_nodes() {
  # shellcheck disable=SC2046 # The result is a list of process IDs.
  { kill -KILL $(jobs -p) || true; wait; } 2>/dev/null
  rm -rf "${directory:?}"/*
}
trap 'stop_nodes; rm -rf "$directory" "$binaries"' EXIT

# Non-voter i is 40 ms from voter i mod 3.
print_topology() {
  local round_trips=(0 68 103 68 0 147 103 147 0) site_count=$((3 + NON_VOTER_COUNT)) booleans=(false true) sites=() rows=() row from to IFS=,
  for ((from = 0; from < site_count; from++)); do
    sites+=("{\"name\": \"s$from\", \"region\": \"r$from\", \"voter\": ${booleans[from < 3]}}") row=()
    for ((to = 0; to < site_count; to++)); do row+=($((from == to ? 0 : round_trips[from % 3 * 3 + to % 3] + 40 * (from > 2 || to > 2)))); done
    rows+=("[${row[*]}]")
  done
  echo "{\"sites\": [${sites[*]}], \"rtt_ms\": [${rows[*]}]}"
}

# Prints the mean CPU time of the given processes, in microseconds.
get_mean_cpu_time() {
  local process_id
  for process_id in "$@"; do cat "/proc/$process_id/stat"; done | awk -v hertz="$(getconf CLK_TCK)" '{ sum += $14 + $15 } END { printf "%.0f", sum * 1e6 / hertz / NR }'
}

measure_binary() {
  local node_ids=() index before after
  print_topology >topology.json
  "$1" init --topology=topology.json --base-port="$BASE_PORT" --clock=stated --set=clock.bound=1ms --set=memory_limit="$MEMORY_LIMIT" \
    --set=shard_count="$SHARD_COUNT" >/dev/null
  for ((index = 0; index < 3 + NON_VOTER_COUNT; index++)); do
    GOMAXPROCS=$NODE_GOMAXPROCS "$1" serve --emulate-wan=topology.json --node="s$index-0" --data-dir="s$index" --runtime-dir="$PWD/run-$index" &>"s$index.log" &
    node_ids+=($!)
  done
  "$1" bootstrap >/dev/null
  GOMAXPROCS=2 "$binaries/edgeload" --credentials=. --card-count="$CARD_COUNT" --values="$VALUES" write --rate="$WRITE_RATE" --warm-up="${WARM_UP_SECONDS}s" \
    --addresses="$(seq -s, -f '127.0.0.1:%g' "$BASE_PORT" $((BASE_PORT + 2)))" >writes.txt &
  sleep "$WARM_UP_SECONDS"
  before="$(get_mean_cpu_time "${node_ids[@]:0:3}") $(get_mean_cpu_time "${node_ids[@]:3}")"
  sleep "$MEASURED_SECONDS"
  after="$(get_mean_cpu_time "${node_ids[@]:0:3}") $(get_mean_cpu_time "${node_ids[@]:3}")"
  kill $!
  wait $!
  echo "$before $after $(<writes.txt)" | awk -v name="${1##*/}" -v writes=$((WRITE_RATE * MEASURED_SECONDS)) '{
    printf "%-18s us per write: voter %.1f, non-voter %.1f; write p50/p99 %.0f/%.0f ms\n", name, ($3 - $1) / writes, ($4 - $2) / writes, $6, $7 }'
}

CGO_ENABLED=0 go build -C "$(dirname "$0")/.." -o "$binaries/" ./cmd/leasekv ./scripts/edgeload
paths=()
for binary in "${@:-$binaries/leasekv}"; do paths+=("$(realpath "$(command -v "$binary")")"); done
cd "$directory"
for _ in $(seq "$ROUND_COUNT"); do
  for path in "${paths[@]}"; do
    measure_binary "$path"
    stop_nodes
  done
done
