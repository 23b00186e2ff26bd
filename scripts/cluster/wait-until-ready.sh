#!/usr/bin/env bash
# Usage: wait-until-ready.sh CLUSTER_DIRECTORY HOST TIMEOUT_SECONDS
# Run on every host, after 'leasekv bootstrap'. Returns when its node serves local reads and writes.
source "$(dirname "$0")/common.sh"
require_arguments 3 "$@"

until reply=$(call_admin "$1" "$2" /readyz --max-time 5 2>&1); do
  if ((SECONDS >= $3)); then
    echo "$2 is not ready after $3 s: $reply" >&2
    exit 1
  fi
  sleep 1
done
