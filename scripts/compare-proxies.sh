#!/usr/bin/env bash
# Compares the proxies of several leasekv binaries, alternately and with default flags, at one site with two copies.
# The checks read three values of 2 KB over TLS, beside 600 writes a second. journal/proxy-routing.md has results.
#
# Usage: scripts/compare-proxies.sh BINARY...
# A scenario is a rate of checks per second. With the suffix ":paused", one copy is stopped for 16% of the time.
#
# Needs Linux, Go and, with the default CPU lists, 16 CPUs. The variables below can be set in the environment.
set -euo pipefail
mapfile -t binaries < <(realpath "$@")
cd "$(dirname "$0")/.."

: "${SCENARIOS:=5000 5000:paused 12500 25000}" "${ROUND_COUNT:=3}" "${ROUND_SECONDS:=5}"
: "${PROXY_CPUS:=0-1}" "${CLUSTER_CPUS:=2-9}" "${READER_CPUS:=10-14}" "${WRITER_CPUS:=15}"
readonly warmup_seconds=1

directory=$(mktemp -d)
stop_processes() {
  jobs -p | xargs --no-run-if-empty kill || true
  wait
  rm -rf "$directory"
}
trap stop_processes EXIT

wait_until_ready() { timeout 60 sh -c 'until grep -qs ^ready "$0"; do sleep 0.1; done' "$1"; }

run_clientbench() {
  GOGC=2000 taskset -c "$1" "$directory/clientbench" "${@:2}" --data-dir "$directory/data" --node london-0
}

measure_proxy() {
  local binary=$1 scenario=$2 rate=${2%:*} seconds=$((warmup_seconds + ROUND_SECONDS)) proxy_id background_ids result
  rm -f "$directory/proxy.log"
  taskset -c "$PROXY_CPUS" "$binary" proxy --config "$directory/data/cluster.toml" --site london --listen 127.0.0.1:0 >"$directory/proxy.log" 2>&1 &
  proxy_id=$!
  wait_until_ready "$directory/proxy.log"
  run_clientbench "$WRITER_CPUS" write --rate 600 --duration "${seconds}s" >/dev/null &
  background_ids=($!)
  if [[ $scenario == *:paused ]]; then
    run_clientbench "$WRITER_CPUS" pause --duration "${seconds}s" &
    background_ids+=($!)
  fi
  result=$(run_clientbench "$READER_CPUS" go-redis --proxy "$(awk '/^ready/ {print $NF}' "$directory/proxy.log")" \
    --rate "$rate" --warmup "${warmup_seconds}s" --duration "${ROUND_SECONDS}s" 2>&1) || true
  result=${result#go-redis: }
  awk -v label="$scenario ${binary##*/}: ${result%;*}" -v checks=$((rate * seconds)) -v ticks="$(getconf CLK_TCK)" \
    '{printf "%s; proxy %.1f µs\n", label, ($14 + $15) * 1e6 / ticks / checks}' "/proc/$proxy_id/stat"
  kill "$proxy_id"
  wait "$proxy_id" "${background_ids[@]}"
}

go build -o "$directory" ./cmd/leasekv ./scripts/clientbench
cat >"$directory/sites.json" <<'END'
{"sites": [{"name": "paris", "region": "france", "voter": true}, {"name": "london", "region": "britain"}], "rtt_ms": [[0, 20], [20, 0]]}
END
taskset -c "$CLUSTER_CPUS" "$directory/leasekv" dev --topology "$directory/sites.json" --data-dir "$directory/data" --tls \
  --base-port 0 --nodes-per-site 2 --ranges 64 --set copies_per_site=2 --set memory_limit=2GiB >"$directory/cluster.log" 2>&1 &
wait_until_ready "$directory/cluster.log"
run_clientbench "$READER_CPUS" load
for scenario in $SCENARIOS; do
  for _ in $(seq "$ROUND_COUNT"); do
    for binary in "${binaries[@]}"; do measure_proxy "$binary" "$scenario"; done
  done
done
