#!/usr/bin/env bash
# Usage: capture-profile.sh CLUSTER_DIRECTORY HOST SECONDS OUTPUT_FILE
# Saves a CPU profile of the host's node, for 'go tool pprof'.
source "$(dirname "$0")/common.sh"
require_arguments 4 "$@"

call_admin "$1" "$2" "/debug/pprof/profile?seconds=$3" --output "$4"
