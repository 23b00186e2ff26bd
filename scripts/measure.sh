#!/usr/bin/env bash
# Starts a dev cluster, reports its idle cost, loads it, and runs bench once for each further argument.
#
#   scripts/measure.sh 'DEV_FLAGS' 'COMMON_BENCH_FLAGS' ['BENCH_FLAGS'...]
#
# With --asymmetry-seed N in DEV_FLAGS, a tenth of the site pairs are 10% asymmetric.
# Non-voter data is on tmpfs. SERVER names the leasekv binary under test, and BENCH the one that drives it.
# shellcheck disable=SC2086 # The arguments are lists of flags.
set -euo pipefail
server=${SERVER:-leasekv}
bench=${BENCH:-$server}
dev_flags=$1 common_flags=$2
shift 2

directory=$(mktemp -d)
memory_directory=$(mktemp -d -p /dev/shm)
"$server" dev --data-dir "$directory/cluster" --non-voter-dir "$memory_directory" $dev_flags >"$directory/log" 2>&1 &
dev_pid=$!
trap 'kill $dev_pid; wait $dev_pid; rm -rf "$directory" "$memory_directory"' EXIT
until grep -q '^ready' "$directory/log"; do
  kill -0 $dev_pid 2>/dev/null || { cat "$directory/log" >&2; exit 1; }
  sleep 0.1
done
echo "== $dev_flags: $(grep -o '^ready in [0-9.]* s' "$directory/log")"

if [[ $# -eq 0 ]]; then
  sleep 25 # Leaders settle, and the logs of the start-up are compacted.
  "$bench" status --data-dir "$directory/cluster" --json >"$directory/before.json"
  sleep 10
  "$bench" status --data-dir "$directory/cluster" --json >"$directory/after.json"
  python3 - "$directory/before.json" "$directory/after.json" <<'PYTHON'
import json, statistics, sys
before, after = ([node["status"] for node in json.load(open(path))["nodes"]] for path in sys.argv[1:])
for role, is_voter in ("non-voter", False), ("voter", True):
    pairs = [pair for pair in zip(before, after) if (pair[0]["voter_range_count"] > 0) == is_voter]
    cpu, sent = (statistics.median((last[key] - first[key]) / 10 for first, last in pairs) for key in ("cpu_seconds", "wan_sent_bytes"))
    print(f"idle {role}: {100 * cpu:.2f}% of a core, {sent:.0f} B/s sent")
PYTHON
  exit
fi

load_start=$SECONDS
"$bench" bench --data-dir "$directory/cluster" $common_flags --load-only 2>&1 | sed '/^load/d'
echo "loaded in $((SECONDS - load_start)) s"
exit_status=0
for flags in "$@"; do
  echo "-- $flags"
  "$bench" bench --data-dir "$directory/cluster" --no-load --summary $common_flags $flags 2>"$directory/bench.log" | sed -n 1,14p ||
    { exit_status=1; tail -n 5 "$directory/bench.log" >&2; }
done
exit $exit_status
