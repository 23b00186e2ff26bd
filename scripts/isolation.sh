#!/usr/bin/env bash
# Measures the purchase workload on one machine, beside a failing node or other clients' traffic.
#
# Usage: scripts/isolation.sh SCENARIO
# One of the three nodes of the site edge fails, and that site uses the proxy. The site control does not:
#   healthy, crash, pause, stutter
# On world8, beside the workload:
#   idle      nothing
#   pipe      redis-cli --pipe of KEY_COUNT keys of VALUE_SIZE bytes, which must all be stored
#   overload  OVERLOAD times the write rate
#   large     ten writes of 1 MiB a second
#   unread    50 connections that pipeline reads and take no reply
#
# Needs Linux, Go, jq and redis-cli. The variables below can be set in the environment.
set -euo pipefail
cd "$(dirname "$0")/.."

: "${LEASEKV:=}" "${DURATION_SECONDS:=60}" "${READ_RATE:=15000}" "${COPY_COUNT:=2}" "${KEY_COUNT:=1000000}" "${VALUE_SIZE:=100}" "${OVERLOAD:=100}"
readonly scenario=${1:?usage: scripts/isolation.sh SCENARIO} warm_up_seconds=5

directory=$(mktemp -d)
stop_jobs() {
  jobs -p | xargs --no-run-if-empty kill 2>/dev/null || true
  wait
  rm -rf "$directory"
}
trap stop_jobs EXIT
if [[ -z $LEASEKV ]]; then
  LEASEKV=$directory/leasekv
  go build -o "$LEASEKV" ./cmd/leasekv
fi

# Starts a command of leasekv, and returns when it is ready.
start_server() {
  "$LEASEKV" "$@" >"$directory/$1.log" &
  until grep -qs ^ready "$directory/$1.log"; do
    kill -0 $!
    sleep 0.1
  done
}

inject_fault() { "$LEASEKV" fault --data-dir "$directory/cluster" "$@" >/dev/null; }

# Selects bulk mode, then prints $1 SET commands with values of $2 bytes, and sleeps for $3 seconds after each.
print_writes() {
  printf 'CLIENT PRIORITY LOW\r\n'
  perl -e 'my ($count, $size, $interval) = @ARGV; $| = $interval > 0; my $value = "x" x $size;
    for my $index (1 .. $count) {
      printf "*3\r\n\$3\r\nSET\r\n\$12\r\nkey:%08d\r\n\$%d\r\n%s\r\n", $interval ? $index % 50 : $index, $size, $value;
      select undef, undef, undef, $interval if $interval;
    }' "$@"
}

run_disturbance() {
  case $scenario in
    crash) sleep 10 && inject_fault kill edge-1 && sleep 20 && inject_fault start edge-1 ;;
    pause) sleep 10 && inject_fault pause edge-1 && sleep 20 && inject_fault resume edge-1 ;;
    stutter)
      local end_seconds=$((SECONDS + DURATION_SECONDS))
      while ((SECONDS < end_seconds)); do
        inject_fault pause edge-1 && sleep 0.3 && inject_fault resume edge-1 && sleep $((1 + RANDOM % 8))
      done
      ;;
    pipe) time print_writes "$KEY_COUNT" "$VALUE_SIZE" 0 | redis-cli -p "$port" --pipe ;;
    large) print_writes $((10 * DURATION_SECONDS)) $((1 << 20)) 0.098 | redis-cli -p "$port" --pipe ;;
    unread)
      print_writes 1 2048 0 | redis-cli -p "$port" --pipe >/dev/null
      for _ in {1..50}; do
        timeout "$DURATION_SECONDS" yes GET key:00000001 >"/dev/tcp/127.0.0.1/$port" &
      done
      wait
      ;;
  esac
}

bench_arguments=(--direct --control 0 --data-dir "$directory/cluster" --keys 9000 --reads "$READ_RATE")
case $scenario in
  healthy | crash | pause | stutter)
    jq -n '{sites: [("a", "b", "c", "edge", "control") | {name: ., region: ., voter: (length == 1)}],
      rtt_ms: [range(5) as $from | [range(5) | if . == $from then 0 else 60 + 20 * (. + $from) end]]}' >"$directory/topology.json"
    start_server dev --data-dir "$directory/cluster" --base-port 0 --topology "$directory/topology.json" --nodes-per-site 3 --tls --set "copies_per_site=$COPY_COUNT"
    start_server proxy --config "$directory/cluster/cluster.toml" --site edge --listen 127.0.0.1:0
    bench_arguments+=(--proxy "edge=$(awk '/^ready/ { print $NF }' "$directory/proxy.log")")
    ;;
  idle | pipe | overload | large | unread)
    start_server dev --data-dir "$directory/cluster" --base-port 0
    port=$(jq -r '.nodes[-1].client_addr | split(":")[1]' "$directory/cluster/cluster.json")
    ;;
  *)
    echo "SCENARIO is $scenario, expected one that the head of $0 lists" >&2
    exit 2
    ;;
esac
"$LEASEKV" bench "${bench_arguments[@]}" --load-only >/dev/null
if [[ $scenario == overload ]]; then
  bench_arguments+=(--overload "$OVERLOAD" --overload-start 5s --overload-duration "$((DURATION_SECONDS - 10))s")
fi
(sleep "$warm_up_seconds" && run_disturbance) &
disturbance_id=$!
"$LEASEKV" bench "${bench_arguments[@]}" --no-load --warm-up "${warm_up_seconds}s" --duration "${DURATION_SECONDS}s" --json | jq -r '
  def format_number: if type == "number" then . * 100 | round / 100 else . end;
  def format_latency: "\(.failure_count) failed, p50 \(.p50_ms | format_number), p99 \(.p99_ms | format_number), p99.9 \(.p999_ms | format_number) ms";
  .nodes as $nodes
  | (.sites[] | .name as $site | [$nodes[] | select(.site == $site)] as $usage
    | "\($site): checks: \(.checks | format_latency); hot p99 \(.hot_checks.p99_ms | format_number) ms; writes: \(.writes | format_latency);"
      + " \(([$usage[].read_count] | add) / .checks.count * 100 | format_number)% reads per check, \([$usage[].cores] | add | format_number) cores,"
      + " \(([$usage[].wan_receive_rate] | add) / 1e6 | format_number) MB/s from the WAN"),
    "generator lateness: \(.generator_lateness | format_latency)",
    (.overload // empty | "excess writes: \(.accepted.count / .seconds | round)/s accepted, \(.refused_count) refused, \(.unknown_count) unknown, \(.not_sent_count) not sent")'
wait "$disturbance_id"
