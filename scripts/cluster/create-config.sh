#!/usr/bin/env bash
# Usage: create-config.sh CLUSTER_DIRECTORY TOPOLOGY_FILE HOSTS_FILE [INIT_FLAG...]
# Run once. Divides the hosts, one per line, among the sites of the topology, voter sites first, and writes
# the configuration and the credentials. Copy CLUSTER_DIRECTORY to every host. Each voter site gets HOSTS_PER_VOTER_SITE
# hosts if that variable is set, and the other sites share the rest equally. A host that is listed several times gets
# several nodes. With GENERATORS_PER_SITE, that many of the last hosts for each site get no node, and generate its load.
source "$(dirname "$0")/common.sh"
require_arguments 3 "$@"
directory=$1 topology=$2
hosts=$(read_lines "$3")

mkdir "$directory"
cp "$topology" "$directory/topology.json"
if ((${GENERATORS_PER_SITE:-0} > 0)); then
  sites=$(jq --raw-output --argjson count "$GENERATORS_PER_SITE" '.sites | sort_by(.voter | not)[] | .name + (range($count) | "")' "$topology")
  generator_count=$(wc -l <<<"$sites")
  paste -d ' ' <(tail -n "$generator_count" <<<"$hosts") - <<<"$sites" >"$directory/generators.txt"
  hosts=$(head -n "-$generator_count" <<<"$hosts")
fi
jq --raw-output --arg hosts "$hosts" --argjson voter_size "${HOSTS_PER_VOTER_SITE:-null}" '
  ($hosts | [splits("\n") | select(. != "")]) as $hosts | (.sites | sort_by(.voter | not)) as $sites
  | ($sites | map(select(.voter and $voter_size)) | length) as $fixed_count
  | (($hosts | length) - $fixed_count * ($voter_size // 0)) as $host_count | (($sites | length) - $fixed_count) as $site_count
  | ($host_count / ([$site_count, 1] | max) | floor) as $size
  | [$sites[] | . + {index: range(if .voter then $voter_size // $size else $size end)}]
  | if length != ($hosts | length) or (unique_by(.name) | length) != ($sites | length)
    then error("\($host_count) hosts do not divide among \($site_count) sites") else . end
  | to_entries[] | .value as $site
  | "\($hosts[.key]) \($site.name)-\($site.index) \($site.name) \($site.region)"' "$topology" >"$directory/nodes.txt"
awk '{print $3, $4, $1}' "$directory/nodes.txt" >"$directory/hosts.txt"
"$LEASEKV" init --config "$directory/cluster.toml" --hosts "$directory/hosts.txt" --set clock.chrony_allow_local=true \
  --voters "$(jq --raw-output '[.sites[] | select(.voter).name] | join(",")' "$topology")" "${@:4}" >/dev/null
