#!/usr/bin/env bash
# Usage: measure-disk.sh KEY_COUNT [BENCH_FLAG...]
# Loads a sole voter and a non-voter, whose data is in TMPDIR. Then prints the rates of SCAN at the voter and of its copy to
# the emptied non-voter. The voter's files are evicted from the page cache every second. It needs valkey-cli and curl.
source "$(dirname "$0")/common.sh"
require_arguments 1 "$@"
key_count=$1 port=${PORT:-14000} config=$directory/cluster.toml scan_seconds=3
cat >"$config" <<END
range_count = 64
memory_limit = '2GiB'
clock = {source = 'stated', bound = '1ms'}
sites = [{name = 'a', region = 'a', voter = true}, {name = 'b', region = 'b'}]
nodes = [
  {id = 1, name = 'a-0', site = 'a', client_addr = '127.0.0.1:$port', admin_addr = '127.0.0.1:$((port + 1))', peer_addr = '127.0.0.1:$((port + 2))'},
  {id = 2, name = 'b-0', site = 'b', client_addr = '127.0.0.1:$((port + 3))', admin_addr = '127.0.0.1:$((port + 4))', peer_addr = '127.0.0.1:$((port + 5))'},
]
END

start_node() {
  "$LEASEKV" serve --config="$config" --node="$1" --data-dir="$directory/$1/data" --runtime-dir="$directory/$1/run" &>>"$directory/$1.log" &
}

wait_until_non_voter_is_ready() {
  until curl -sf --noproxy '*' -o /dev/null "http://127.0.0.1:$((port + 4))/readyz"; do
    kill -0 "$non_voter_process_id"
    sleep 0.1
  done
}

evict_files() {
  find "$directory/a-0/data/store" -type f -exec dd of={} oflag=nocache conv=notrunc,nocreat count=0 status=none \; || true
}

start_node a-0
start_node b-0
non_voter_process_id=$!
"$LEASEKV" bootstrap --config="$config" >/dev/null
wait_until_non_voter_is_ready
"$LEASEKV" bench --config="$config" --load-only --keys "$key_count" "${@:2}" 2>/dev/null
kill "$non_voter_process_id"
wait "$non_voter_process_id"
rm -r "$directory/b-0"
sync --file-system "$directory"
evict_files
while sleep 1; do evict_files; done &

scanned_count=$( (timeout $scan_seconds valkey-cli -p "$port" --scan --count 1000 || true) | wc -l)
echo "SCAN: $((scanned_count / scan_seconds)) keys/s"

start_time=$(date +%s%3N)
start_node b-0
non_voter_process_id=$!
wait_until_non_voter_is_ready
milliseconds=$(($(date +%s%3N) - start_time))
echo "copy: $(($(du -sb "$directory/b-0/data/store" | cut -f1) / 1000 / milliseconds)) MB/s, $((key_count * 1000 / milliseconds)) keys/s"
