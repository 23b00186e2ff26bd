#!/usr/bin/env bash
# Compares the reads of leasekv (one site, one node), Valkey and etcd on the same CPUs, with 2 KB values in memory.
#
# Usage: scripts/compare-reads.sh [SCENARIO...]
#   one-core     reads per CPU-second at saturation, without and with a pipeline of 16
#   eight-cores  reads per second on 8 cores; Valkey gets 8 I/O threads
#   low-rate     CPU time per MGET of three keys at 1,000 a second, on up to 4 cores
#
# Needs Linux, Go, jq, valkey-server, valkey-cli, valkey-benchmark (9.0 or later) and etcd. Half of the cores, and at
# most 8, are for the servers, so eight-cores needs 16.
# The variables below can be set in the environment. Each line of output has the result of every round.
set -euo pipefail
cd "$(dirname "$0")/.."

: "${SERVERS:=leasekv valkey etcd}" "${TRANSPORTS:=plain tls}" "${ROUND_COUNT:=3}" "${ROUND_SECONDS:=3}" "${KEY_COUNT:=100000}"
: "${VALKEY_PORT:=16379}" "${ETCD_PORT:=12379}" "${LEASEKV:=}" "${LEASEKV_SETTINGS:=--set=memory_limit=8GiB}"
: "${FIRST_CPU:=0}" "${CPU_COUNT:=$(nproc)}"
readonly value_size=2048 server_cpu_count=$((CPU_COUNT < 16 ? CPU_COUNT / 2 : 8))

directory=$(mktemp -d)
declare -A process_ids client_arguments
stop_servers() {
  local job_ids
  mapfile -t job_ids < <(jobs -p)
  if ((${#job_ids[@]} > 0)); then
    kill -CONT "${job_ids[@]}" || true
    kill "${job_ids[@]}" || true
  fi
  wait || true
  rm -rf "$directory/data"
}
trap 'stop_servers; rm -rf "$directory"' EXIT

wait_until() {
  for _ in {1..300}; do
    if "$@" &>/dev/null; then return; fi
    sleep 0.1
  done
  echo "timeout while waiting for: $*" >&2
  tail "$directory"/*.log >&2
  return 1
}

# The other servers use the certificate that leasekv's own CA issues, so all have the same key type.
start_leasekv() {
  local manifest=$directory/data/leasekv/cluster.json options=()
  if [[ $transport == tls ]]; then options=(--tls); fi
  echo '{"sites": [{"name": "london", "region": "europe", "voter": true}], "rtt_ms": [[0]]}' >"$directory/site.json"
  rm -f "$directory/leasekv.log"
  # shellcheck disable=SC2086
  taskset -c "$server_cpus" "$LEASEKV" dev --topology "$directory/site.json" --data-dir "$directory/data/leasekv" \
    --base-port 0 --gomaxprocs "$core_count" "${options[@]}" $LEASEKV_SETTINGS >"$directory/leasekv.log" 2>&1 &
  wait_until grep -q '^ready' "$directory/leasekv.log"
  process_ids[leasekv]=$(jq '.nodes[0].pid' "$manifest")
  client_arguments[leasekv]="-p $(jq -r '.nodes[0].client_addr | split(":")[1]' "$manifest")"
  if [[ $transport == tls ]]; then
    bundle=$(jq -r .tls.ca_file "$manifest")
    certificate=$(jq -r .tls.credentials_dir "$manifest")/nodes/london-0.pem
    client_arguments[leasekv]+=" --tls --cacert $bundle --user app -a $(cat "$(jq -r .tls.password_files.app "$manifest")")"
  fi
}

start_valkey() {
  local options=(--port "$VALKEY_PORT")
  client_arguments[valkey]="-p $VALKEY_PORT"
  if [[ $transport == tls ]]; then
    options=(--port 0 --tls-port "$VALKEY_PORT" --tls-cert-file "$certificate" --tls-key-file "$certificate" --tls-auth-clients no)
    client_arguments[valkey]+=" --tls --cacert $bundle"
  fi
  taskset -c "$server_cpus" valkey-server --bind 127.0.0.1 --dir "$directory/data" --save '' --io-threads "$valkey_thread_count" \
    "${options[@]}" >"$directory/valkey.log" 2>&1 &
  process_ids[valkey]=$!
  wait_until grep -q 'Ready to accept' "$directory/valkey.log"
}

start_etcd() {
  local scheme=http options=()
  client_arguments[etcd]="-address 127.0.0.1:$ETCD_PORT -keys $KEY_COUNT -value-size $value_size"
  if [[ $transport == tls ]]; then
    scheme=https options=(--cert-file "$certificate" --key-file "$certificate")
    client_arguments[etcd]+=" -ca $bundle"
  fi
  taskset -c "$server_cpus" etcd --data-dir "$directory/data/etcd" --listen-peer-urls "http://127.0.0.1:$((ETCD_PORT + 1))" \
    --listen-client-urls "$scheme://127.0.0.1:$ETCD_PORT" --advertise-client-urls "$scheme://127.0.0.1:$ETCD_PORT" \
    "${options[@]}" >"$directory/etcd.log" 2>&1 &
  process_ids[etcd]=$!
  wait_until grep -qi 'ready to serve client' "$directory/etcd.log"
}

run_client() {
  local server=$1 client=(valkey-benchmark -d "$value_size" -r "$KEY_COUNT" --csv)
  if [[ $server == etcd ]]; then client=("$directory/etcdload"); fi
  # shellcheck disable=SC2086
  taskset -c "$client_cpus" "${client[@]}" ${client_arguments[$server]} "${@:2}" 2>"$directory/client.log" ||
    { cat "$directory/client.log" >&2 && false; }
}

load_keys() {
  if [[ $1 == etcd ]]; then
    run_client etcd -load -pipeline 16
  else
    run_client "$1" -n "$KEY_COUNT" --sequential -P 50 -c 10 SET 'key:__rand_int__' __data__ >/dev/null
  fi
}

# Fills the cache, over one connection because it skips an insertion that meets another.
# valkey-benchmark stops at an error reply but does not check values, so a sample is checked here.
check_keys() {
  local server=$1 present_count
  run_client "$server" -n $((3 * KEY_COUNT)) --sequential -P 100 -c 1 GET 'key:__rand_int__' >/dev/null
  # shellcheck disable=SC2086
  present_count=$(seq -f 'STRLEN key:%012g' 0 97 $((KEY_COUNT - 1)) |
    valkey-cli --no-auth-warning ${client_arguments[$server]} | grep -cx "$value_size")
  ((present_count == (KEY_COUNT + 96) / 97)) || { echo "$server lacks keys: $present_count found" >&2 && false; }
}

get_cpu_nanoseconds() { awk '{ sum += $1 } END { printf "%.0f", sum }' /proc/"${process_ids[$1]}"/task/*/schedstat; }

# Prints the commands per second and the server's CPU time per command in microseconds.
measure_round() {
  local server=$1 pipeline_depth=$2 start_cpu start_time=$EPOCHREALTIME rate read_count
  start_cpu=$(get_cpu_nanoseconds "$server")
  if [[ $server == etcd ]]; then
    read_count=$((10000 * ROUND_SECONDS * core_count))
    run_client etcd -reads "$read_count" -connections "$connection_count" -pipeline "$pipeline_depth"
    rate=$(jq -n "$read_count / ($EPOCHREALTIME - $start_time)")
  else
    rate=$(run_client "$server" --duration "$ROUND_SECONDS" --threads "$client_thread_count" -c "$connection_count" \
      -P "$pipeline_depth" "${read_command[@]}" | tail -n 1 | cut -d '"' -f 4)
    read_count=$(jq -n "$rate * $ROUND_SECONDS")
  fi
  jq -nr "\"\($rate) \(($(get_cpu_nanoseconds "$server") - $start_cpu) / 1000 / $read_count)\""
}

# Valkey's I/O threads spin for about ten seconds after its load ends, which would take the CPUs from the next server.
signal_valkey() { if [[ $servers == *valkey* ]]; then kill "-$1" "${process_ids[valkey]}"; fi; }

# The servers take turns in each round, so that a change in the machine's load affects all of them.
compare_servers() {
  local pipeline_depth=$1 server
  for _ in $(seq "$ROUND_COUNT"); do
    for server in $servers; do
      if [[ $server == valkey ]]; then signal_valkey CONT; else signal_valkey STOP; fi
      measure_round "$server" "$pipeline_depth" >>"$directory/data/$server-$pipeline_depth.txt"
    done
  done
  for server in $servers; do
    awk -v label="$scenario $transport P$pipeline_depth $server" '
      { rates = rates sprintf(" %.0f", $1 / 1000); costs = costs sprintf(" %.2f", $2) }
      END { printf "%-30s k/s%s  CPU us%s\n", label, rates, costs }' "$directory/data/$server-$pipeline_depth.txt"
  done
}

run_scenario() {
  local core_count=1 valkey_thread_count=1 connection_count=50 client_thread_count=4 pipeline_depths=(1 16)
  local servers=$SERVERS read_command=(GET 'key:__rand_int__') server pipeline_depth bundle certificate
  case $scenario in
    one-core) ;;
    eight-cores) core_count=8 valkey_thread_count=8 connection_count=400 client_thread_count=$((CPU_COUNT < 20 ? 8 : CPU_COUNT - 12)) ;;
    low-rate)
      core_count=$((server_cpu_count < 4 ? server_cpu_count : 4)) connection_count=10 client_thread_count=1 pipeline_depths=(1) servers=${SERVERS/etcd/}
      read_command=(--rps 1000 MGET 'key:__rand_int__' 'key:__rand_int__' 'key:__rand_int__')
      ;;
    *) echo "unknown scenario $scenario" >&2 && false ;;
  esac
  ((core_count <= server_cpu_count)) || { echo "$scenario needs $((2 * core_count)) cores, and CPU_COUNT is $CPU_COUNT" >&2 && false; }
  local server_cpus=$FIRST_CPU-$((FIRST_CPU + core_count - 1)) client_cpus=$((FIRST_CPU + server_cpu_count))-$((FIRST_CPU + CPU_COUNT - 1))
  mkdir "$directory/data"
  # leasekv paces writes when it is short of CPU, so it loads on all server cores and then restarts.
  core_count=$server_cpu_count server_cpus=$FIRST_CPU-$((FIRST_CPU + server_cpu_count - 1)) start_leasekv
  load_keys leasekv
  kill $!
  wait $!
  start_leasekv
  for server in ${servers/leasekv/}; do "start_$server"; load_keys "$server"; done
  for server in ${servers/etcd/}; do check_keys "$server"; done
  for pipeline_depth in "${pipeline_depths[@]}"; do compare_servers "$pipeline_depth"; done
  stop_servers
}

if [[ -z $LEASEKV ]]; then
  LEASEKV=$directory/leasekv
  CGO_ENABLED=0 go build -o "$LEASEKV" ./cmd/leasekv
fi
if [[ $SERVERS == *etcd* ]]; then go build -C scripts/etcdload -o "$directory/etcdload" .; fi
if (($# == 0)); then set -- one-core eight-cores low-rate; fi
for scenario in "$@"; do
  for transport in $TRANSPORTS; do run_scenario; done
done
