#!/usr/bin/env bash
# Compares one edge node with a Valkey replica under half of a site's peak: TLS checks of three 2 KB values, and the world's writes.
# leasekv runs as three voters and a non-voter, 68 to 184 ms apart. Valkey runs as a primary and a replica, without delay or persistence.
#
# Usage: scripts/compare-edge.sh [SERVER...]
#   A SERVER is "valkey" or a leasekv binary. The default is this checkout and valkey. They take turns in each round.
#
# Each turn measures the edge's CPU time for checks alone and for writes alone, and then latency and cores with both.
# Needs Linux, Go, valkey-server, 12 CPUs, and 10 GB in DATA_PARENT. The variables below can be set in the environment.
# VALUES is random, or cards for JSON records that leasekv compresses.
set -euo pipefail

: "${SOURCE_CPUS:=5-$(($(nproc --all) - 1))}" "${EDGE_CPUS:=1-4}" "${CHECKER_CPU:=0}" "${BASE_PORT:=14000}" "${DATA_PARENT:=/dev/shm}"
: "${CHECK_RATE:=12500}" "${WRITE_RATE:=30000}" "${CARD_COUNT:=50000}" "${ZIPF_EXPONENT:=0.99}" "${VALUES:=random}"
: "${ROUND_COUNT:=3}" "${WARM_UP_SECONDS:=20}" "${COST_SECONDS:=5}" "${ROUND_SECONDS:=15}"
: "${CLOCK_BOUND:=1ms}" "${MEMORY_LIMIT:=4GiB}" "${VOTER_GOMAXPROCS:=4}"
readonly edge_address=127.0.0.1:$((BASE_PORT + 3))

binaries=$(mktemp -d) directory=$(mktemp -d -p "$DATA_PARENT")
stop_servers() {
  local job_ids
  mapfile -t job_ids < <(jobs -p)
  { if ((${#job_ids[@]} > 0)); then kill -KILL "${job_ids[@]}" || true; fi && wait; } 2>/dev/null
  rm -rf "${directory:?}"/*
}
trap '(($? == 0)) || tail -n 5 "$directory"/*.log >&2 || true; stop_servers; rm -rf "$directory" "$binaries"' EXIT

create_config() {
  cat >topology.json <<EOF
{"sites": [{"name": "ashburn", "region": "east", "voter": true}, {"name": "san-jose", "region": "west", "voter": true},
           {"name": "london", "region": "europe", "voter": true}, {"name": "tokyo", "region": "asia", "voter": false}],
 "rtt_ms": [[0, 68, 103, 184], [68, 0, 147, 143], [103, 147, 0, 163], [184, 143, 163, 0]]}
EOF
  "$1" init --topology=topology.json --base-port="$BASE_PORT" --clock=stated --set=clock.bound="$CLOCK_BOUND" --set=memory_limit="$MEMORY_LIMIT" >/dev/null
}

start_leasekv() {
  local name serve=("$server" serve --emulate-wan=topology.json)
  create_config "$server"
  for name in ashburn-0 san-jose-0 london-0; do
    GOMAXPROCS=$VOTER_GOMAXPROCS taskset -c "$SOURCE_CPUS" "${serve[@]}" --node=$name --data-dir=$name --runtime-dir="$PWD/run-$name" &>$name.log &
  done
  source_id=$!
  taskset -c "$EDGE_CPUS" "${serve[@]}" --node=tokyo-0 --data-dir=tokyo-0 --runtime-dir="$PWD/run-tokyo-0" &>tokyo-0.log &
  edge_id=$!
  "$server" bootstrap >/dev/null
  timeout 60 sh -c 'until "$0" status | grep -q "^4 of 4 nodes are ready"; do sleep 0.5; done' "$server"
  write_addresses=$edge_address # One site of 40 originates a fortieth of the writes.
  for index in {0..38}; do write_addresses+=,127.0.0.1:$((BASE_PORT + index % 3)); done
}

start_valkey() {
  local serve=(valkey-server --port 0 --bind 127.0.0.1 --save '' --tls-cert-file nodes/tokyo-0.pem --tls-key-file nodes/tokyo-0.pem --tls-ca-cert-file ca.crt
    --tls-auth-clients no --tls-replication yes --repl-diskless-sync-delay 0 --client-output-buffer-limit 'replica 0 0 0')
  create_config "$binaries/leasekv"
  taskset -c "$SOURCE_CPUS" "${serve[@]}" --tls-port "$BASE_PORT" &>primary.log &
  source_id=$!
  taskset -c "$EDGE_CPUS" "${serve[@]}" --tls-port "${edge_address#*:}" --replicaof 127.0.0.1 "$BASE_PORT" &>replica.log &
  edge_id=$! write_addresses=127.0.0.1:$BASE_PORT generator+=(--valkey)
  timeout 30 sh -c 'until grep -qs "Finished with success" replica.log; do sleep 0.1; done'
}

get_cpu_microseconds() { awk -v hertz="$(getconf CLK_TCK)" '{ printf "%.0f", ($14 + $15) * 1e6 / hertz }' "/proc/$1/stat"; }

send_checks() { taskset -c "$CHECKER_CPU" "${generator[@]}" check --addresses="$edge_address" --rate="$CHECK_RATE" --duration="$1s" --server-id="$edge_id"; }

measure_server() {
  local source_id edge_id write_addresses checks_alone checks edge_time source_time
  local generator=("$binaries/edgeload" --credentials=. --card-count="$CARD_COUNT" --zipf-exponent="$ZIPF_EXPONENT" --values="$VALUES")
  if [[ $server == valkey ]]; then start_valkey; else start_leasekv; fi
  taskset -c "$SOURCE_CPUS" "${generator[@]}" load --addresses="$write_addresses"
  # The values of the first load precede the ranges' dictionaries.
  if [[ $VALUES == cards ]]; then taskset -c "$SOURCE_CPUS" "${generator[@]}" load --addresses="$write_addresses"; fi
  send_checks "$COST_SECONDS" >/dev/null # Fills the cache.
  checks_alone=$(send_checks "$COST_SECONDS")
  GOMAXPROCS=2 taskset -c "$SOURCE_CPUS" "${generator[@]}" write --addresses="$write_addresses" --rate="$WRITE_RATE" --warm-up="${WARM_UP_SECONDS}s" >writes.txt &
  sleep "$WARM_UP_SECONDS"
  edge_time=$(get_cpu_microseconds "$edge_id") source_time=$(get_cpu_microseconds "$source_id")
  sleep "$COST_SECONDS"
  edge_time=$(($(get_cpu_microseconds "$edge_id") - edge_time)) source_time=$(($(get_cpu_microseconds "$source_id") - source_time))
  checks=$(send_checks "$ROUND_SECONDS")
  kill $!
  wait $!
  echo "$checks_alone $checks $(<writes.txt) $edge_time $source_time" | awk -v name="${server##*/}" -v seconds="$ROUND_SECONDS" -v writes=$((WRITE_RATE * COST_SECONDS)) '{
    printf "%-18s check p50/p99/p99.9 %s/%s/%s ms, %.2f cores; us per check %.1f, per write %.1f (source %.1f); write p50/p99 %.0f/%.0f ms\n",
      name, $7, $8, $9, $10 / 1e6 / seconds, $5 / $1, $15 / writes, $16 / writes, $12, $13 }'
}

CGO_ENABLED=0 go build -C "$(dirname "$0")/.." -o "$binaries/" ./cmd/leasekv ./scripts/edgeload
if (($# == 0)); then set -- "$binaries/leasekv" valkey; fi
servers=()
for server in "$@"; do
  if [[ $server != valkey ]]; then server=$(realpath "$(command -v "$server")"); fi
  servers+=("$server")
done
cd "$directory"
for _ in $(seq "$ROUND_COUNT"); do
  for server in "${servers[@]}"; do
    measure_server
    stop_servers
  done
done
