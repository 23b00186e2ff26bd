#!/usr/bin/env bash
# Usage: wait-for-bench.sh STATE_DIRECTORY RESULT_FILE
# Run on every host with a generator. Returns when its share of the load has ended, and fails if that left no result.
source "$(dirname "$0")/common.sh"
require_arguments 2 "$@"

# An orphan stays a zombie if the init process does not reap it.
while grep --quiet --no-messages '^State:\s*[^Z[:space:]]' "/proc/$(<"$1/bench.pid")/status"; do
  sleep 2
done
if [[ ! -s $2 ]]; then
  tail -n 1 "$1/bench.log" >&2
  exit 1
fi
