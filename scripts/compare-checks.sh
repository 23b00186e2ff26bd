#!/usr/bin/env bash
# Prints a node's CPU time for a check of three values by MGET, HMGET and EVALSHA_RO, and the latency of checks during
# floods of endless scripts. Needs jq, valkey-cli and valkey-benchmark 9.
set -euo pipefail
cd "$(dirname "$0")/.."

: "${SERVER_CPUS:=0-1}" "${CLIENT_CPUS:=2}" "${VALUE_SIZE:=2048}"
directory=$(mktemp -d)
trap 'kill $(jobs -pr); wait; rm -rf "$directory"' EXIT

go build -o "$directory/leasekv" ./cmd/leasekv
taskset -c "$SERVER_CPUS" "$directory/leasekv" dev --topology test/clients/testdata/one-site.json --data-dir "$directory/data" \
  --base-port 0 --gomaxprocs "$(taskset -c "$SERVER_CPUS" nproc)" >"$directory/log" &
until grep -qs '^ready' "$directory/log"; do
  kill -0 $!
  sleep 0.1
done
process_id=$(jq '.nodes[0].pid' "$directory/data/cluster.json")
port=$(jq -r '.nodes[0].client_addr | split(":")[1]' "$directory/data/cluster.json")

# Prints the rate, and the mean, minimum, p50, p95, p99 and maximum of the latency in ms.
run_client() { taskset -c "$CLIENT_CPUS" valkey-benchmark -p "$port" -d "$VALUE_SIZE" -r 5000 --csv "$@" 2>/dev/null | tail -n 1 | cut -d , -f 2- | tr '",' ' '; }
get_cpu_nanoseconds() { awk '{ sum += $1 } END { printf "%.0f", sum }' /proc/"$process_id"/task/*/schedstat; }

keys='{__rand_1st__}a {__rand_1st__}b {__rand_1st__}c'
# shellcheck disable=SC2086
{
  run_client -n 5000 --sequential -c 10 MSET ${keys// / __data__ } __data__
  run_client -n 5000 --sequential -c 10 HSET '{__rand_1st__}' a __data__ b __data__ c __data__
} >/dev/null
[[ $(valkey-cli -p "$port" DBSIZE) == 20000 ]]
sha=$(valkey-cli -p "$port" SCRIPT LOAD "return {redis.call('GET', KEYS[1]), redis.call('GET', KEYS[2]), redis.call('GET', KEYS[3])}")

for pipeline_depth in 1 16; do
  for round in warm-up 1 2 3; do
    printf 'P%-2s %-7s' "$pipeline_depth" "$round"
    for command in "MGET $keys" 'HMGET {__rand_1st__} a b c' "EVALSHA_RO $sha 3 $keys"; do
      start=$(get_cpu_nanoseconds)
      # shellcheck disable=SC2086
      run_client -n 100000 -P "$pipeline_depth" $command >/dev/null
      printf '  %s %.2f us' "${command%% *}" "$(($(get_cpu_nanoseconds) - start))e-8"
    done
    echo
  done
done

# Each of 16 connections waits for its reply, and sends the next command. SET is a control.
loop='repeat--[[]]until(nil)'
for flood in '' 'SET key value' "EVAL $loop 1 key" "EVAL_RO $loop 1 key" "EVAL $loop 0"; do
  flood_ids=()
  for index in ${flood:+$(seq 16)}; do
    # shellcheck disable=SC2086
    taskset -c "$CLIENT_CPUS" valkey-cli -p "$port" -r -1 ${flood/key/flood:$index} >/dev/null &
    flood_ids+=($!)
  done
  # shellcheck disable=SC2086
  run_client --duration 5 --rps 2000 -c 10 MGET $keys | awk -v flood="${flood:-none}" '{ printf "flood %-36s  check p50 %s ms, p99 %s ms, maximum %s ms\n", flood, $4, $6, $7 }'
  if [[ $flood ]]; then kill "${flood_ids[@]}" && wait "${flood_ids[@]}" || true; fi
done
