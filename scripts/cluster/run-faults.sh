#!/usr/bin/env bash
# Usage: run-faults.sh CLUSTER_DIRECTORY HOST STATE_DIRECTORY START_EPOCH SCHEDULE_FILE
# Run for every node, after start-bench.sh and with its START_EPOCH. Each host performs its own part of the schedule,
# by its own clock. A line is START END ACTION TARGET, in seconds of the measurement, without overlaps:
#   pause NODE      stops the node and its load generator from START to END
#   crash NODE      kills both at START
#   restart NODE    kills the node at START, and starts it at END; run this in the directory where start-node.sh ran
#   stutter NODE    stops the node for 300 ms in each second from START to END
#   partition SITE  cuts the site off from START to END; needs --emulate-wan
#   power-loss NODE does nothing: cut the power yourself. merge-results.sh reports the interval.
source "$(dirname "$0")/common.sh"
require_arguments 5 "$@"
directory=$1 host=$2 state=$3 start_epoch=$4
find_node "$directory" "$host"

sleep_until() { sleep_until_epoch $((start_epoch + $1)); }

signal_processes() {
  kill "-$1" "$(<"$state/node.pid")"
  [[ ! -e $state/bench.pid ]] || kill "-$1" "$(<"$state/bench.pid")"
}

# A node that is down at that moment must not end the schedule.
set_faults() {
  call_admin "$directory" "$host" /faults --max-time 5 --request PUT --data "$1" >/dev/null || true
}

schedule=$(read_lines "$5")
while read -r start end action target && [[ $start ]]; do
  case $action in
    pause | crash)
      [[ $target == "$node_name" ]] || continue
      sleep_until "$start"
      if [[ $action == crash ]]; then
        signal_processes KILL
      else
        signal_processes STOP
        sleep_until "$end"
        signal_processes CONT
      fi
      ;;
    restart)
      [[ $target == "$node_name" ]] || continue
      sleep_until "$start"
      kill -KILL "$(<"$state/node.pid")"
      sleep_until "$end"
      mapfile -d '' node_arguments <"$state/node.arguments"
      "$(dirname "$0")/start-node.sh" "${node_arguments[@]}"
      ;;
    stutter)
      [[ $target == "$node_name" ]] || continue
      for ((second = start; second < end; second++)); do
        sleep_until "$second"
        kill -STOP "$(<"$state/node.pid")"
        sleep 0.3
        kill -CONT "$(<"$state/node.pid")"
      done
      ;;
    partition)
      cuts=$(awk -v site="$target" '$3 != site && !seen[$3]++ {
        printf "%s{\"from\":\"%s\",\"to\":\"%s\"},{\"from\":\"%s\",\"to\":\"%s\"}", separator, site, $3, $3, site; separator = ","
      }' "$directory/nodes.txt")
      sleep_until "$start"
      set_faults "{\"cuts\":[$cuts]}"
      sleep_until "$end"
      set_faults '{}'
      ;;
    power-loss) ;;
    *)
      echo "action '$action' in $5 is not pause, crash, restart, stutter, partition or power-loss" >&2
      exit 2
      ;;
  esac
done <<<"$schedule"
