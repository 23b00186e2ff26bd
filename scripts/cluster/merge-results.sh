#!/usr/bin/env bash
# Usage: merge-results.sh OUTPUT_PREFIX CLOCK_ERROR SCHEDULE_FILE RESULT_FILE...
# Run once, on the collected results. Checks their history, allowing each clock CLOCK_ERROR (such as 2ms), writes
# OUTPUT_PREFIX.txt, .json and .svg, and prints a summary. Each fault of the schedule, which may be /dev/null, is
# reported with the 15 s after its end, in which its site returns.
source "$(dirname "$0")/common.sh"
require_arguments 4 "$@"
prefix=$1 recovery_seconds=15

arguments=(bench merge --clock-error "$2" "${@:4}")
schedule=$(read_lines "$3")
while read -r start end action target && [[ $start ]]; do
  [[ $action == partition ]] && site=$target || site=${target%-*}
  arguments+=(--fault "${start}s,$((end + recovery_seconds))s,$site,$action $target")
done <<<"$schedule"
# All three fail alike for a run with a violation, whose reports are still needed.
"$LEASEKV" "${arguments[@]}" --timeline --svg "$prefix.svg" >"$prefix.txt" 2>/dev/null &
"$LEASEKV" "${arguments[@]}" --json >"$prefix.json" 2>/dev/null &
wait
"$LEASEKV" "${arguments[@]}" --summary
