#!/usr/bin/env bash
# Writes formatN.tar.gz beside this script. Needs redis-cli, and the ports 21400-21403, 22400-22403 and 23400-23403.
#
# Usage: create-fixture.sh BINARY N
set -euo pipefail
binary=$(realpath "$1") output_path=$(realpath "$(dirname "$0")")/format$2.tar.gz directory=$(mktemp -d)
declare -A process_ids
trap 'jobs -pr | xargs -r kill -9; rm -rf "$directory"' EXIT
cd "$directory"

"$binary" init --site={a,b,c,d}:region:127.0.0.1 --voters=a,b,c --ranges=16 --base-port=21400 --insecure \
  --clock=stated --set=clock.bound=1ms --set=memory_limit=512MiB
for node in {a,b,c,d}-0; do
  "$binary" serve --node="$node" --data-dir="data/$node" --runtime-dir="runtime/$node" --log-level=error &
  process_ids[$node]=$!
done
"$binary" bootstrap
sleep 8

run_commands() { redis-cli -p 21400 | { ! grep -vxE 'OK|1'; }; }
{
  for index in {0..49}; do
    echo "SET expiring:$index value:$index PXAT 4102444800000" # The year 2100.
    echo "SET deleted:$index value:$index"
  done
  # The overwrites of the key "large" cause checkpoints, cold segments and a second segment of the Raft log.
  for index in {0..199}; do
    echo "SET key:$index value:$index"
    printf 'SET large:%d %065536d\n' $((index % 20)) "$index"
  done
  for index in {0..49}; do echo "DEL deleted:$index"; done
} | run_commands

kill "${process_ids[c-0]}" "${process_ids[d-0]}"
wait "${process_ids[c-0]}" "${process_ids[d-0]}"
sleep 4
for index in {0..49}; do
  echo "SET expired:$index value:$index PX 5000"
  echo "SET late:$index value:$index"
done | run_commands
kill -9 "${process_ids[a-0]}" "${process_ids[b-0]}" # The last writes are only in the Raft logs.
wait
tar --create --owner=0 --group=0 --sort=name cluster.toml data runtime | gzip -9 >"$output_path"
