#!/usr/bin/env bash
# Measures each placement that leasekv advise lists for a topology, below its prediction.
#
#   scripts/compare-placements.sh TOPOLOGY 'DEV_FLAGS' 'BENCH_FLAGS'
#
# KINDS selects placements by a regular expression, such as 'current|leaders'. SERVER is as in measure.sh.
# The prediction is for writes that are all scheduled, and spread over the ranges. To check it, pass
# '--set visibility.urgent_keys=[]' and '--distribution uniform'.
set -euo pipefail
topology=$1 dev_flags=$2 bench_flags=$3

"${SERVER:-leasekv}" advise --topology "$topology" --json |
  jq -r --arg kinds "${KINDS:-.}" '.options[] | select(.kind | test($kinds)) |
    "\(.kind) \(.p50_ms) \(.p99_ms) \(.voters | join(",")) \(.leader_sites | join(","))"' |
  while read -r kind p50_ms p99_ms voters leaders; do
    echo "## $kind: predicted write p50 $p50_ms ms, p99 $p99_ms ms"
    "$(dirname "$0")/measure.sh" "--topology $topology --voters $voters ${leaders:+--leaders $leaders} $dev_flags" "$bench_flags" '' </dev/null
  done
