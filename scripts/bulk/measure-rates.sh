#!/usr/bin/env bash
# Usage: measure-rates.sh KEY_COUNT [READ_RATE SECONDS]
# Prints the rates of an import, a backup and a restore of KEY_COUNT keys of 2 KB, in new local clusters of TOPOLOGY.
# Without READ_RATE, the clusters are idle, and the "bench" lines are their capacity: as many SETs, sent from all sites.
# With it, the purchase workload is measured for SECONDS from the start of each job. The backup is repeated throughout them.
source "$(dirname "$0")/common.sh"
require_arguments $(($# > 1 ? 3 : 1)) "$@"
key_count=$1 read_rate=${2:-0} duration_seconds=${3:-0} config=$directory/cluster/cluster.toml

replace_cluster() {
  if [[ ${cluster_process_id:-} ]]; then
    kill "$cluster_process_id"
    wait "$cluster_process_id"
    rm -r "$directory/cluster"
  fi
  start_cluster cluster
  cluster_process_id=$!
}

# run_job NAME ARGUMENT...
run_job() {
  local start_time=$EPOCHREALTIME
  "$LEASEKV" "$@" --config "$config" >/dev/null
  awk -v name="$1" -v count="$key_count" -v start="$start_time" -v end="$EPOCHREALTIME" \
    'BEGIN {printf "%-8s %6.1f s %7.0f keys/s\n", name, end - start, count / (end - start)}'
}

# run_beside_workload COMMAND... sets end_seconds for it.
run_beside_workload() {
  end_seconds=0
  if ((read_rate == 0)); then
    "$@"
    return
  fi
  "$LEASEKV" bench --config "$config" --keys 9000 --load-only 2>/dev/null
  "$LEASEKV" bench --config "$config" --keys 9000 --no-load --direct --control 0 --reads "$read_rate" --warm-up 2s --duration "${duration_seconds}s" --json \
    2>/dev/null >"$directory/bench.json" &
  sleep 2
  end_seconds=$((SECONDS + duration_seconds))
  "$@"
  wait $!
  jq --raw-output '"  worst site: check p99 \(.worst_site.checks.p99_ms) ms; write p99 \(.total.writes.p99_ms) ms; "
    + "failed: \(.total.checks.failure_count) checks, \(.total.writes.failure_count) writes"' "$directory/bench.json"
}

create_backups() {
  run_job backup create --to "$directory/backup"
  while ((SECONDS < end_seconds)); do
    rm -r "$directory/backup"
    run_job backup create --to "$directory/backup" >/dev/null
  done
}

start_valkey
"$KEYSET" fill "$local_valkey_address" "$key_count"
if ((read_rate == 0)); then
  for write_rate in ${WRITE_RATES-1000 100000}; do # bench has the writes of 450 ms in flight, and at least 4,096.
    replace_cluster
    run_job bench --load-only --keys $((key_count * 30 / 29)) --writes "$write_rate" # It leaves one key in 30 absent.
  done
else
  replace_cluster
  run_beside_workload echo "no job"
fi
replace_cluster
run_beside_workload run_job import "redis://$local_valkey_address"
run_beside_workload create_backups
replace_cluster
run_beside_workload run_job restore --from "$directory/backup" --match '{card:*'
