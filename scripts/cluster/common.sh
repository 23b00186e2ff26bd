# shellcheck shell=bash
# Sourced by the other scripts. LEASEKV names the binary, which by default is found through PATH.
set -euo pipefail
LEASEKV=${LEASEKV:-leasekv}

# require_arguments MIN_COUNT "$@" prints the calling script's header comment if there are too few arguments.
require_arguments() {
  if (($# <= $1)); then
    sed -n '2,/^[^#]/s/^# \{0,1\}//p' "$0" >&2
    exit 2
  fi
}

# read_lines FILE prints the non-empty lines, each terminated, without byte order mark, CR or surrounding blanks.
read_lines() {
  LC_ALL=C awk '{sub(/^\357\273\277/, ""); gsub(/^[ \t]+|[ \t\r]+$/, "")} NF' "$1"
}

# sleep_until_epoch SECONDS returns at that time since 1970, or at once if it has passed.
sleep_until_epoch() {
  sleep "$(awk -v deadline="$1" -v now="$EPOCHREALTIME" 'BEGIN {print (deadline > now ? deadline - now : 0)}')"
}

# find_node CLUSTER_DIRECTORY HOST sets node_name, node_site and admin_address. In every script, HOST may be a node's name,
# which selects one of several nodes of a host. Those have consecutive ports.
find_node() {
  read -r node_name node_site admin_address < <(awk -v host="$2" '
    {port = 8000 + node_count[$1]++} $1 == host || $2 == host {print $2, $3, $1 ":" port; exit}' "$1/nodes.txt") || {
    echo "host $2 is not in $1/nodes.txt" >&2
    exit 1
  }
}

# find_share CLUSTER_DIRECTORY HOST sets share_flags for 'leasekv bench'. If there is a generators.txt, with the line
# HOST SITE for each generator, those divide their site's load, and the script ends on other hosts.
find_share() {
  if [[ ! -e $1/generators.txt ]]; then
    find_node "$1" "$2"
    share_flags=(--node "$node_name")
  elif ! read -r -a share_flags < <(read_lines "$1/generators.txt" | awk -v host="$2" '
    {part_count[$2]++} $1 == host {site = $2; part = part_count[$2]}
    END {if (part) print "--site", site, "--part", part "/" part_count[site]}'); then
    find_node "$1" "$2"
    exit 0
  fi
}

# call_admin CLUSTER_DIRECTORY HOST PATH [CURL_FLAG...] uses the node's certificate, because a partitioned node refuses a user's action.
call_admin() {
  find_node "$1" "$2"
  curl --silent --show-error --fail-with-body --cacert "$1/ca.crt" --cert "$1/nodes/$node_name.pem" "https://$admin_address$3" "${@:4}"
}
