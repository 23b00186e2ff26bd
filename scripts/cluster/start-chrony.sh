#!/usr/bin/env bash
# Usage: start-chrony.sh STATE_DIRECTORY HOST REFERENCE_HOST
# Run as root on every host that has no chronyd yet. REFERENCE_HOST serves its own clock, and the others follow it.
# Returns when the clock is within 0.2 ms and 200 ppm of the reference, and prints its error bound.
source "$(dirname "$0")/common.sh"
require_arguments 3 "$@"
state=$1 host=$2 reference=$3

# No filter on delay: on a busy network it would drop every sample, and the node would lose its bound.
source_lines="server $reference iburst minpoll 0 maxpoll 1
makestep 0.002 3"
if [[ $host == "$reference" ]]; then
  source_lines="local stratum 1
allow"
fi
mkdir -p "$state"
cat >"$state/chrony.conf" <<END
$source_lines
pidfile $state/chronyd.pid
bindcmdaddress /
END
chronyd -4 -u root -f "$state/chrony.conf" -l "$state/chronyd.log"
[[ $host == "$reference" ]] || chronyc -h 127.0.0.1 waitsync 90 0.0002 200 1 >/dev/null
chronyc -h 127.0.0.1 -c tracking | awk -F, '{printf "%.2f ms\n", 1000 * (($5 < 0 ? -$5 : $5) + $11 / 2 + $12)}'
