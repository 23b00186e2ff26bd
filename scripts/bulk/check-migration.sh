#!/usr/bin/env bash
# Usage: check-migration.sh KEY_COUNT [VALKEY_ADDRESS FIRST_CONFIG SECOND_CONFIG BACKUP_LOCATION]
# Takes KEY_COUNT keys of 2 KB from Valkey into a cluster, into a backup, and into another cluster. Prints the time and the peak
# memory of each step, and fails unless the three checksums are equal. Needs GNU time.
# With one argument, it starts valkey-server and two clusters under TMPDIR, which takes 8 KB of disk and 3 KB of memory a key.
# Otherwise it uses an empty Valkey and two empty clusters, which may be on other machines.
source "$(dirname "$0")/common.sh"
require_arguments $(($# > 1 ? 5 : 1)) "$@"

key_count=$1 valkey_address=${2:-$local_valkey_address} location=${5:-$directory/backup}
first_config=${3:-$directory/first/cluster.toml} second_config=${4:-$directory/second/cluster.toml} is_local=$(($# == 1))

# run_step NAME COMMAND... leaves the output in the file NAME.txt.
run_step() {
  env time --format '%e %U %S %M' --output "$directory/usage" "${@:2}" >"$directory/$1.txt"
  awk -v name="$1" -v key_count="$key_count" '{
    printf "%-16s %7.1f s %8.0f keys/s %7.1f CPU-s %5.0f MiB  ", name, $1, key_count / ($1 + 0.005), $2 + $3, $4 / 1024
  }' "$directory/usage"
  printf '%s\n' "$(head -n 1 "$directory/$1.txt")"
}

if ((is_local)); then
  start_valkey
  start_cluster first
fi
run_step fill "$KEYSET" fill "$valkey_address" "$key_count"
run_step checksum-valkey "$KEYSET" checksum --address "$valkey_address"
run_step import "$LEASEKV" import "redis://$valkey_address" --config "$first_config"
run_step checksum-first "$KEYSET" checksum --config "$first_config"
run_step backup "$LEASEKV" backup create --to "$location" --config "$first_config"
run_step verify "$LEASEKV" backup verify --from "$location"
if ((is_local)); then
  stop_servers
  rm -r "$directory/first"
  start_cluster second --ranges 128 --nodes-per-site 2
fi
run_step restore "$LEASEKV" restore --from "$location" --config "$second_config"
run_step checksum-second "$KEYSET" checksum --config "$second_config"

grep -q "^$key_count keys" "$directory/checksum-valkey.txt"
diff --from-file "$directory"/checksum-{valkey,first,second}.txt
echo "the checksums are equal"
