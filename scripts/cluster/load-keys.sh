#!/usr/bin/env bash
# Usage: load-keys.sh CLUSTER_DIRECTORY HOST [BENCH_FLAG...]
# Run on every host at once, with the --keys and --values of the measurement. Loads the host's share of the keys.
# With --checkpoint FILE, the same command resumes after an interruption.
source "$(dirname "$0")/common.sh"
require_arguments 2 "$@"
find_share "$1" "$2"

exec "$LEASEKV" bench --config "$1/cluster.toml" "${share_flags[@]}" --load-only "${@:3}"
