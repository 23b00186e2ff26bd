#!/usr/bin/env bash
# Compares the highest rate of 2 KB writes of three leasekv voters and three etcd members, without delay and on tmpfs.
#
# Usage: scripts/compare-writes.sh [leasekv|etcd]...
#
# Needs Linux, Go, etcd and more than 3 x NODE_CPUS CPUs: the generator gets the rest. The variables below can be set in
# the environment. LEASEKV replaces the binary of this checkout. LEASEKV_OPTIONS are passed to leasekv init, such as "--ranges=4096 --set=shard_count=2".
set -euo pipefail
cd "$(dirname "$0")/.."

: "${NODE_CPUS:=8}" "${IN_FLIGHT:=1500}" "${WARM_UP_SECONDS:=10}" "${MEASURED_SECONDS:=10}" "${BASE_PORT:=12000}"
: "${NODES_PER_MACHINE:=1}" "${LEASEKV:=}" "${LEASEKV_OPTIONS:=}" "${FIRST_CPU:=0}" "${CPU_COUNT:=$(nproc)}"

directory=$(mktemp -d) data_directory=$(mktemp -d -p /dev/shm) process_ids=()
stop_servers() {
  if ((${#process_ids[@]} > 0)); then kill -KILL "${process_ids[@]}" || true; fi
  wait
  process_ids=()
  rm -rf "${data_directory:?}"/*
} 2>/dev/null
trap 'stop_servers; rm -rf "$directory" "$data_directory"' EXIT

# start_server MACHINE COMMAND... runs the command on the CPUs of machine 0, 1 or 2.
start_server() {
  local first_cpu=$((FIRST_CPU + $1 * NODE_CPUS))
  taskset -c "$first_cpu-$((first_cpu + NODE_CPUS - 1))" "${@:2}" >>"$directory/servers.log" 2>&1 &
  process_ids+=($!)
}

start_leasekv() {
  local config=--config=$data_directory/cluster.toml hosts
  hosts=$(seq "$NODES_PER_MACHINE" | sed 's/.*/127.0.0.1/' | paste -sd,)
  # shellcheck disable=SC2086
  "$directory/leasekv" init "$config" --site={s0:r0,s1:r1,s2:r2}:"$hosts" --voters=s0,s1,s2 --insecure --base-port="$BASE_PORT" \
    --clock=stated --set=clock.bound=1ms --set=memory_limit=4GiB $LEASEKV_OPTIONS >/dev/null
  for machine in 0 1 2; do
    for ((index = 0; index < NODES_PER_MACHINE; index++)); do
      start_server "$machine" "$directory/leasekv" serve "$config" --node="s$machine-$index" \
        --data-dir="$data_directory/data-$machine-$index" --runtime-dir="$data_directory/run-$machine-$index"
    done
  done
  "$directory/leasekv" bootstrap "$config" >/dev/null
  protocol=resp
}

start_etcd() {
  local members=s0=http://127.0.0.1:$((BASE_PORT + 10)),s1=http://127.0.0.1:$((BASE_PORT + 11)),s2=http://127.0.0.1:$((BASE_PORT + 12))
  for machine in 0 1 2; do
    start_server "$machine" etcd --name="s$machine" --data-dir="$data_directory/$machine" --initial-cluster="$members" \
      --{listen,advertise}-client-urls="http://127.0.0.1:$((BASE_PORT + machine))" \
      --{listen,initial-advertise}-peer-urls="http://127.0.0.1:$((BASE_PORT + 10 + machine))" \
      --quota-backend-bytes=$((8 << 30)) --log-level=error
  done
  protocol=etcd
}

get_cpu_ticks() {
  for process_id in "${process_ids[@]}"; do cat "/proc/$process_id/stat"; done | awk '{sum += $14 + $15} END {print sum}'
}

if [[ -n $LEASEKV ]]; then cp "$LEASEKV" "$directory/leasekv"; else go build -buildvcs=false -o "$directory/leasekv" ./cmd/leasekv; fi
go build -C scripts/etcdload -buildvcs=false -o "$directory/writes" ./writes
if (($# == 0)); then set -- leasekv etcd; fi
for server in "$@"; do
  "start_$server"
  taskset -c "$((FIRST_CPU + 3 * NODE_CPUS))-$((FIRST_CPU + CPU_COUNT - 1))" "$directory/writes" -protocol="$protocol" \
    -addresses="$(seq -s, -f '127.0.0.1:%g' "$BASE_PORT" $((BASE_PORT + ${#process_ids[@]} - 1)))" -in-flight="$IN_FLIGHT" \
    -warm-up="${WARM_UP_SECONDS}s" -duration="${MEASURED_SECONDS}s" >"$directory/rates" &
  generator_id=$!
  sleep "$WARM_UP_SECONDS"
  initial_ticks=$(get_cpu_ticks)
  wait "$generator_id"
  awk -v name="$server" -v ticks=$(($(get_cpu_ticks) - initial_ticks)) -v ticks_per_core=$(($(getconf CLK_TCK) * MEASURED_SECONDS)) '{
    cores = ticks / ticks_per_core / 3
    printf "%s: %d writes/s, %d failed/s, %.1f cores and %.0f us per write at each machine\n", name, $1, $2, cores, cores * 1e6 / ($1 ? $1 : 1)
  }' "$directory/rates"
  stop_servers
done
