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

# find_node CLUSTER_DIRECTORY HOST sets node_name and node_site.
find_node() {
  read -r node_name node_site < <(awk -v host="$2" '$1 == host {print $2, $3}' "$1/nodes.txt") || {
    echo "host $2 is not in $1/nodes.txt" >&2
    exit 1
  }
}

# call_admin CLUSTER_DIRECTORY HOST PATH [CURL_FLAG...]
call_admin() {
  curl --silent --show-error --fail-with-body --cacert "$1/ca.crt" "https://$2:8000$3" "${@:4}" \
    --config <(printf 'user = "admin:%s"\n' "$(<"$1/private/admin.password")")
}
