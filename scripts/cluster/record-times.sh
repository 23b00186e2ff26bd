#!/usr/bin/env bash
# Usage: record-times.sh CLUSTER_DIRECTORY HOST STATE_DIRECTORY START_EPOCH SECONDS OUTPUT_PREFIX
# Run for every node, after start-bench.sh and with its START_EPOCH. Saves the counters of the machine, the node and the
# generator at the start and end of the interval in OUTPUT_PREFIX.times, and a CPU profile of the node in its first
# 10 s in OUTPUT_PREFIX.pprof. 'go run ./scripts/timetable' reads both.
source "$(dirname "$0")/common.sh"
require_arguments 6 "$@"
directory=$1 host=$2 state=$3 start_epoch=$4 seconds=$5 prefix=$6

# format_process_times PID_FILE sums the time for which the threads ran, and waited for a CPU.
format_process_times() {
  if [[ -e $1 ]]; then cat "/proc/$(<"$1")"/task/*/schedstat 2>/dev/null || true; fi |
    awk '{run += $1; wait += $2} END {printf "{\"run_seconds\":%f,\"wait_seconds\":%f}", run / 1e9, wait / 1e9}'
}

# format_sample prints one JSON document. A disk is busy while it has a request; the busiest one counts.
format_sample() {
  printf '{"unix_seconds":%s,' "${EPOCHREALTIME/,/.}"
  awk -v hertz="$(getconf CLK_TCK)" '$1 == "cpu" {
    printf "\"busy_seconds\":%f,\"idle_seconds\":%f,\"steal_seconds\":%f,", ($2 + $3 + $4 + $7 + $8) / hertz, ($5 + $6) / hertz, $9 / hertz}' /proc/stat
  awk '{printf "%s\"%s\":%f", (NR == 1 ? "\"disk_busy_seconds\":{" : ","), $3, $13 / 1000} END {printf "},"}' /proc/diskstats
  printf '"node":%s,"generator":%s,"status":' "$(format_process_times "$state/node.pid")" "$(format_process_times "$state/bench.pid")"
  call_admin "$directory" "$host" /status --max-time 10
  echo '}'
}

sleep_until_epoch "$start_epoch"
format_sample >"$prefix.times"
"$(dirname "$0")/capture-profile.sh" "$directory" "$host" $((seconds < 10 ? seconds : 10)) "$prefix.pprof"
sleep_until_epoch $((start_epoch + seconds))
format_sample >>"$prefix.times"
