#!/usr/bin/env bash
# Compares the proxies of several leasekv binaries, alternately and with default flags, at one site with two copies.
# The checks read three values of 2 KB over TLS, beside 600 writes a second. journal/proxy-routing.md has results.
#
# Usage: scripts/compare-proxies.sh BINARY...
# The BINARY "client" stands for the Go client of this checkout, without a proxy.
# A scenario is a rate of checks per second. With the suffix ":paused", one copy is stopped for 16% of the time.
# GENERATOR is go-redis, or edgeload, which polls on one CPU and so adds no wake-ups of its own.
#
# Needs Linux, Go and, with the default CPU lists, 16 CPUs. The variables below can be set in the environment.
set -euo pipefail
mapfile -t binaries < <(realpath "$@")
cd "$(dirname "$0")/.."

: "${SCENARIOS:=5000 5000:paused 12500 25000}" "${ROUND_COUNT:=3}" "${ROUND_SECONDS:=5}" "${GENERATOR:=go-redis}"
: "${PROXY_CPUS:=0-1}" "${CLUSTER_CPUS:=2-9}" "${READER_CPUS:=10-14}" "${WRITER_CPUS:=15}"
readonly warmup_seconds=1
readonly total_seconds=$((warmup_seconds + ROUND_SECONDS))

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

run_edgeload() {
  taskset -c "$READER_CPUS" "$directory/edgeload" check --proxy --credentials "$directory/data" --card-count 20000 "$@"
}

send_checks() {
  local address=$1 rate=$2 proxy_id=$3
  if [[ $GENERATOR == edgeload ]]; then
    run_edgeload --server-id "$proxy_id" --addresses "$address" --rate "$rate" --duration "${warmup_seconds}s" >/dev/null
    run_edgeload --server-id "$proxy_id" --addresses "$address" --rate "$rate" --duration "${ROUND_SECONDS}s" | awk '{printf "p50 %s, p99 %s, p99.9 %s ms", $2, $3, $4}'
  else
    run_clientbench "$READER_CPUS" go-redis --proxy "$address" --rate "$rate" --warmup "${warmup_seconds}s" --duration "${ROUND_SECONDS}s" |
      sed 's/^go-redis: //; s/;.*//'
  fi
}

measure_proxy() {
  local binary=$1 rate=$2 proxy_id result
  rm -f "$directory/proxy.log"
  taskset -c "$PROXY_CPUS" "$binary" proxy --config "$directory/data/proxy.toml" --site london --listen 127.0.0.1:0 >"$directory/proxy.log" 2>&1 &
  proxy_id=$!
  wait_until_ready "$directory/proxy.log"
  result=$(send_checks "$(awk '/^ready/ {print $NF}' "$directory/proxy.log")" "$rate" "$proxy_id" 2>&1) || true
  awk -v result="$result" -v checks=$((rate * total_seconds)) -v ticks="$(getconf CLK_TCK)" \
    '{printf "%s; proxy %.1f µs\n", result, ($14 + $15) * 1e6 / ticks / checks}' "/proc/$proxy_id/stat"
  kill "$proxy_id"
  wait "$proxy_id"
}

run_scenario() {
  local binary=$1 scenario=$2 rate=${2%:*} background_ids
  run_clientbench "$WRITER_CPUS" write --rate 600 --duration "${total_seconds}s" >/dev/null &
  background_ids=($!)
  if [[ $scenario == *:paused ]]; then
    run_clientbench "$WRITER_CPUS" pause --duration "${total_seconds}s" &
    background_ids+=($!)
  fi
  printf '%s: ' "$scenario ${binary##*/}"
  if [[ $binary == */client ]]; then
    run_clientbench "$READER_CPUS" client --rate "$rate" --warmup "${warmup_seconds}s" --duration "${ROUND_SECONDS}s" 2>&1 | sed 's/^client: //' | paste -s || true
  else
    measure_proxy "$binary" "$rate"
  fi
  wait "${background_ids[@]}"
}

go build -o "$directory" ./cmd/leasekv ./scripts/clientbench ./scripts/edgeload
cat >"$directory/sites.json" <<'END'
{"sites": [{"name": "paris", "region": "france", "voter": true}, {"name": "london", "region": "britain"}], "rtt_ms": [[0, 20], [20, 0]]}
END
taskset -c "$CLUSTER_CPUS" "$directory/leasekv" dev --topology "$directory/sites.json" --data-dir "$directory/data" --tls \
  --base-port 0 --nodes-per-site 2 --ranges 64 --set copies_per_site=2 --set memory_limit=2GiB >"$directory/cluster.log" 2>&1 &
wait_until_ready "$directory/cluster.log"
grep -v '^urgent_keys' "$directory/data/cluster.toml" >"$directory/data/proxy.toml" # Earlier releases refuse that key.
run_clientbench "$READER_CPUS" load
for scenario in $SCENARIOS; do
  for _ in $(seq "$ROUND_COUNT"); do
    for binary in "${binaries[@]}"; do run_scenario "$binary" "$scenario"; done
  done
done
