#!/usr/bin/env bash
# Shows that a refactoring leaves the simulated behavior unchanged: runs the scenarios and SEED_COUNT seeds (default 100)
# at two commits, and compares the fingerprints of their messages, replies and disk writes.
# Usage: scripts/compare-fingerprints.sh [BASE [CANDIDATE]], by default HEAD~1 and HEAD.
set -euo pipefail
cd "$(dirname "$0")/.."

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

# Writes the sorted fingerprints of commit $1 to the file $2.
record_fingerprints() {
  mkdir "$2.source"
  git archive "$1" | tar -x -C "$2.source"
  if ! go test -C "$2.source" -trimpath ./internal/...sim -v -run '^(TestSeeds|TestScenarios)$' -seed-count "${SEED_COUNT:-100}" -print-fingerprints >"$2.log"; then
    grep -vE '^(fingerprint |=== | *--- PASS)' "$2.log" >&2
    return 1
  fi
  grep '^fingerprint ' "$2.log" | sort >"$2"
}

record_fingerprints "${1:-HEAD~1}" "$work_directory/base"
record_fingerprints "${2:-HEAD}" "$work_directory/candidate"
echo "$(comm -13 "$work_directory/base" "$work_directory/candidate" | wc -l) of $(wc -l <"$work_directory/candidate") runs differ"
cmp --silent "$work_directory/base" "$work_directory/candidate"
