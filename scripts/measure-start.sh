#!/usr/bin/env bash
# Loads small keys into a sole voter with the first BINARY, and kills it. Then times one start of each BINARY with a cold page cache.
# Usage: scripts/measure-start.sh BINARY...
# It needs valkey-cli, curl and, with the default KEY_COUNT, 25 GB in TMPDIR.
set -euo pipefail
: "${1:?usage: $0 BINARY...}" "${KEY_COUNT:=150000000}" "${MEMORY_LIMIT:=12GiB}" "${PORT:=14000}"
directory=$(mktemp -d)
trap 'kill -9 $(jobs -p) 2>/dev/null || true; rm -rf "$directory"' EXIT
cat >"$directory/cluster.toml" <<END
range_count = 2048
memory_limit = '$MEMORY_LIMIT'
clock = {source = 'stated', bound = '1ms'}
sites = [{name = 'site', region = 'region', voter = true}]
nodes = [{id = 1, name = 'node', site = 'site', client_addr = '127.0.0.1:$PORT', admin_addr = '127.0.0.1:$((PORT + 1))', peer_addr = '127.0.0.1:$((PORT + 2))'}]
END

start_node() {
  "$1" serve --config="$directory/cluster.toml" --node=node --data-dir="$directory/data" --runtime-dir="$directory/run" >>"$directory/node.log" 2>&1 &
  pid=$!
}

wait_until_ready() {
  until curl -sf --noproxy '*' -o /dev/null "http://127.0.0.1:$((PORT + 1))/readyz"; do
    kill -0 "$pid" || { cat "$directory/node.log"; exit 1; }
    sleep 0.1
  done
}

report_and_kill_node() {
  echo "$1, $(valkey-cli -p "$PORT" DBSIZE) keys, peak resident memory $(awk '/VmHWM/ {print int($2 / 1024)}' "/proc/$pid/status") MiB"
  kill -9 "$pid"
  wait "$pid" 2>/dev/null || true
}

start_node "$1"
"$1" bootstrap --config="$directory/cluster.toml" >/dev/null
wait_until_ready
awk -v command_count=$((KEY_COUNT / 100)) 'BEGIN {
  printf "CLIENT PRIORITY LOW\r\n"
  for (card = 0; card < command_count; card++) {
    printf "MSET"
    for (field = 0; field < 100; field++) printf " {card:%d}:%d %08d", card, field, card
    printf "\r\n"
  }
}' | valkey-cli -p "$PORT" --pipe
report_and_kill_node "load: $SECONDS s"
echo "checkpoint: $(du -m "$directory/data/store/index" | cut -f1) MiB"
for binary in "$@"; do
  find "$directory/data" -type f -exec dd of={} oflag=nocache conv=notrunc,fdatasync count=0 status=none \;
  started_at=$(date +%s%3N)
  start_node "$binary"
  wait_until_ready
  report_and_kill_node "$binary: ready after $(($(date +%s%3N) - started_at)) ms"
done
