# shellcheck shell=bash
# Sourced by the other scripts. LEASEKV names the binary, and KEYSET one of ./keyset, which by default is built with Go.
source "$(dirname "$0")/../cluster/common.sh"
directory=$(mktemp -d)
local_valkey_address=127.0.0.1:${VALKEY_PORT:-16379}

stop_servers() {
  jobs -p | xargs --no-run-if-empty kill || true
  wait
}
trap 'stop_servers; rm -rf "$directory"' EXIT

# start_server READY_PATTERN COMMAND...
start_server() {
  local log_file
  log_file=$(mktemp -p "$directory")
  "${@:2}" &>"$log_file" &
  until grep -q "$1" "$log_file"; do
    kill -0 $! || { cat "$log_file" >&2; exit 1; }
    sleep 0.1
  done
}

start_valkey() {
  start_server 'Ready to accept' valkey-server --bind 127.0.0.1 --port "${local_valkey_address##*:}" --save '' --dir "$directory"
}

# start_cluster NAME [DEV_FLAG...] starts TOPOLOGY, or by default three voters 2 ms apart.
start_cluster() {
  echo '{"sites": [{"name": "a", "region": "a", "voter": true}, {"name": "b", "region": "b", "voter": true},
    {"name": "c", "region": "c", "voter": true}], "rtt_ms": [[0, 2, 2], [2, 0, 2], [2, 2, 0]]}' >"$directory/topology.json"
  start_server ^ready "$LEASEKV" dev --topology "${TOPOLOGY:-$directory/topology.json}" --base-port 0 --data-dir "$directory/$1" "${@:2}"
}

if [[ -z ${KEYSET:-} ]]; then
  KEYSET=$directory/keyset
  go build -C "$(dirname "$0")" -o "$KEYSET" ./keyset
fi
