#!/usr/bin/env bash
# Compares clusters of several leasekv binaries, alternately, at a non-voter site with two copies. It prints the bytes that
# the site receives over the WAN, in copies of the written values, and the latency of 5,000 checks a second through the Go client.
# In the second measurement one copy, which is the relay of half of the ranges, is stopped for 16% of the time.
#
# With REGIONAL=1 the cluster has regional_relays, and the stopped node is at a third site, which relays to the measured one.
#
# Usage: scripts/compare-relays.sh BINARY...
# The voter is ROUND_TRIP_MS away. Needs Linux, Go and jq. The variables below can be set in the environment.
set -euo pipefail
mapfile -t binaries < <(realpath "$@")
cd "$(dirname "$0")/.."

: "${ROUND_COUNT:=3}" "${ROUND_SECONDS:=5}" "${ROUND_TRIP_MS:=20}" "${WRITE_RATE:=600}"
: "${CLUSTER_CPUS:=0-5}" "${READER_CPUS:=6-8}" "${WRITER_CPUS:=9}"
paused_node=london-0 settings=()
if [[ ${REGIONAL:-} ]]; then
  paused_node=lille-0 settings=(--set regional_relays=true)
fi
readonly value_bytes=2048 total_seconds=$((ROUND_SECONDS + 1))

directory=$(mktemp -d)
stop_jobs() {
  jobs -p | xargs --no-run-if-empty kill || true
  wait
}
trap 'stop_jobs; rm -rf "$directory"' EXIT

run_clientbench() {
  GOGC=2000 taskset -c "$1" "$directory/clientbench" "${@:2}" --data-dir "$directory/data" --node "${node:-london-0}"
}

# Prints the site's received WAN bytes, writes and relay suspensions.
read_counters() {
  "$1" status --json --data-dir "$directory/data" | jq -r '[.nodes[] | select(.site == "london") | .status] |
    [map(.wan_received_bytes), map(.write_count), map(.relay_suspension_count // 0)] | map(add) | @tsv'
}

measure_checks() {
  local binary=$1 scenario=$2 background_ids before latency
  before=$(read_counters "$binary")
  run_clientbench "$WRITER_CPUS" write --rate "$WRITE_RATE" --duration "${total_seconds}s" >/dev/null &
  background_ids=($!)
  if [[ $scenario == paused ]]; then
    node=$paused_node run_clientbench "$WRITER_CPUS" pause --duration "${total_seconds}s" &
    background_ids+=($!)
  fi
  latency=$(run_clientbench "$READER_CPUS" client --warmup 1s --duration "${ROUND_SECONDS}s" | sed -n 's/^client: //; s/;.*//p')
  wait "${background_ids[@]}"
  echo "$before $(read_counters "$binary")" | awk -v label="${binary##*/} $scenario: $latency" -v size="$value_bytes" \
    '{printf "%s; %.2f copies; %d suspensions\n", label, ($4 - $1) / ($5 - $2) / size, $6 - $3}'
}

go build -o "$directory" ./scripts/clientbench
jq --null-input --argjson whole "$ROUND_TRIP_MS" --argjson count $((2 + ${REGIONAL:-0})) '($whole / 2 | ceil) as $half | {
  sites: [{name: "paris", region: "france", voter: true}, {name: "london", region: "britain"}, {name: "lille", region: "france"}][:$count],
  rtt_ms: [[0, $whole, $half], [$whole, 0, $half], [$half, $half, 0]][:$count] | map(.[:$count])}' >"$directory/sites.json"
for _ in $(seq "$ROUND_COUNT"); do
  for binary in "${binaries[@]}"; do
    rm -rf "$directory/data" "$directory/cluster.log"
    taskset -c "$CLUSTER_CPUS" "$binary" dev --topology "$directory/sites.json" --data-dir "$directory/data" --tls \
      --base-port 0 --nodes-per-site 2 --ranges 64 --set copies_per_site=2 --set memory_limit=2GiB "${settings[@]}" >"$directory/cluster.log" 2>&1 &
    timeout 60 sh -c 'until grep -qs ^ready "$0"; do sleep 0.1; done' "$directory/cluster.log"
    run_clientbench "$READER_CPUS" load
    sleep "${SETTLE_SECONDS:-10}" # The bulk load can suspend the relays.
    measure_checks "$binary" steady
    measure_checks "$binary" paused
    stop_jobs
  done
done
