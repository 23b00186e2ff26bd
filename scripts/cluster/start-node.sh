#!/usr/bin/env bash
# Usage: start-node.sh CLUSTER_DIRECTORY HOST DATA_DIRECTORY STATE_DIRECTORY [SERVE_FLAG...]
# Run on every host. Starts its node in the background, with the log and the process ID in STATE_DIRECTORY.
# Pass --emulate-wan CLUSTER_DIRECTORY/topology.json unless the network itself has the delays.
source "$(dirname "$0")/common.sh"
require_arguments 4 "$@"
directory=$1 data=$3 state=$4
find_node "$directory" "$2"

mkdir -p "$state"
printf '%s\0' "$@" >"$state/node.arguments"
nohup "$LEASEKV" serve --config "$directory/cluster.toml" --node "$node_name" --data-dir "$data" "${@:5}" \
  </dev/null >>"$state/node.log" 2>&1 &
echo $! >"$state/node.pid"
