#!/usr/bin/env bash
# Usage: create-config.sh CLUSTER_DIRECTORY TOPOLOGY_FILE HOSTS_FILE [INIT_FLAG...]
# Run once. Divides the hosts, one per line, equally among the sites of the topology, voter sites first, and writes
# the configuration and the credentials. Copy CLUSTER_DIRECTORY to every host.
source "$(dirname "$0")/common.sh"
require_arguments 3 "$@"
directory=$1 topology=$2
hosts=$(read_lines "$3")

mkdir "$directory"
cp "$topology" "$directory/topology.json"
jq --raw-output --arg hosts "$hosts" '
  ($hosts | [splits("\n") | select(. != "")]) as $hosts | (.sites | sort_by(.voter | not)) as $sites
  | (($hosts | length) / ($sites | length)) as $size
  | if $size < 1 or $size != ($size | floor) then error("\($hosts | length) hosts do not divide among \($sites | length) sites") else . end
  | range($hosts | length) | $sites[. / $size | floor] as $site
  | "\($hosts[.]) \($site.name)-\(. % $size) \($site.name) \($site.region)"' "$topology" >"$directory/nodes.txt"
awk '{print $3, $4, $1}' "$directory/nodes.txt" >"$directory/hosts.txt"
"$LEASEKV" init --config "$directory/cluster.toml" --hosts "$directory/hosts.txt" --set clock.chrony_allow_local=true \
  --voters "$(jq --raw-output '[.sites[] | select(.voter).name] | join(",")' "$topology")" "${@:4}" >/dev/null
