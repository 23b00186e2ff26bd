#!/usr/bin/env bash
# Usage: verify-keys.sh CLUSTER_DIRECTORY HOST STATE_DIRECTORY KEY_COUNT [VERIFY_FLAG...]
# Run on every host, after the measurements. Reads back the host's share of the keys, and every key that its generator
# has written. Fails if a key is absent, has a wrong value, or has lost an acknowledged write.
source "$(dirname "$0")/common.sh"
require_arguments 4 "$@"
find_share "$1" "$2"

shopt -s nullglob
write_logs=("$3"/*.writes)
exec "$LEASEKV" bench verify --config "$1/cluster.toml" "${share_flags[@]}" --keys "$4" "${write_logs[@]/#/--write-log=}" "${@:5}"
