#!/usr/bin/env bash
# Usage: start-bench.sh CLUSTER_DIRECTORY HOST STATE_DIRECTORY RESULT_FILE START_EPOCH [BENCH_FLAG...]
# Run on every host, with equal START_EPOCH (seconds since 1970) and flags. Starts the host's share of the load in the
# background. The measurement starts at START_EPOCH, after WARM_UP_SECONDS, by default 10; run this at least 20 s before those.
# The log of its writes stays in STATE_DIRECTORY, for verify-keys.sh.
source "$(dirname "$0")/common.sh"
require_arguments 5 "$@"
directory=$1 state=$3 result=$4 warm_up_seconds=${WARM_UP_SECONDS:-10}
find_share "$directory" "$2"

mkdir -p "$state"
rm -f "$result"
nohup "$LEASEKV" bench --config "$directory/cluster.toml" --topology "$directory/topology.json" "${share_flags[@]}" \
  --no-load --warm-up "${warm_up_seconds}s" --start-at "$(date --utc --date "@$(($5 - warm_up_seconds))" +%FT%TZ)" \
  --output "$result" --write-log "$state/$5.writes" "${@:6}" </dev/null >"$state/bench.log" 2>&1 &
echo $! >"$state/bench.pid"
