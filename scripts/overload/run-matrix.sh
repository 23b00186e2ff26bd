#!/bin/bash
# Usage: run-matrix.sh LEASEKV PATH OUTPUT_DIRECTORY [FLAG...]
# Runs the cells of one path (port, all-ports, client or proxy), one on every five CPUs, and prints a line for each:
# cell, capacity, failures in the first 6 s at 70%, failures after each stall, the highest ratio of their p99 to the steady one,
# goodput and offered load in percent, uncertain writes, failed probes, and the p99 of the checks in the overload.
set -euo pipefail
executable=$1 path=$2 output_directory=$3 source_directory=$(dirname "$0")
shift 3
mkdir -p "$output_directory"
go build -o "$output_directory/overload" "./$source_directory"
cells=({reads,read-scripts,writes,conditional-writes,transactions,scripts,hashes,expiring-keys,large-values}/"$path"/{many,one})
group_count=$(($(nproc) / 5))
for ((group = 0; group < group_count; group++)); do
	cpu=$((5 * group))
	for ((index = group; index < ${#cells[@]}; index += group_count)); do
		taskset -c $((cpu + 3)),$((cpu + 4)) "$output_directory/overload" "$executable" --matrix --match "^${cells[index]}" --gomaxprocs 1 \
			--topology "$source_directory/world3.json" --cpus $cpu,$((cpu + 1)),$((cpu + 2)) "$@" >"$output_directory/${cells[index]//\//.}.log" 2>&1 || true
	done &
done
wait
for cell in "${cells[@]}"; do
	awk -v cell="$cell" '
		function sum_failures(start,  column, parts, total) {
			for (column = start; column <= NF; column++) if (split($column, parts, "/") == 3) total += parts[3]
			return total + 0
		}
		function get_p99(text,  parts) { split(text, parts, "/"); return parts[2] }
		/: capacity / { capacity = $3 + 0 }
		$1 == "step:" { step = sum_failures(2) }
		$1 == "steady:" { steady = get_p99($3) + 1; step += sum_failures(2) }
		$1 == "after" { stalls = stalls (stalls == "" ? "" : ",") sum_failures(3); if (get_p99($4) / steady > ratio) ratio = get_p99($4) / steady }
		$1 == "goodput" { goodput = $2 + 0; offered = $(NF - 3) + 0 }
		$1 == "overload:" { is_overload = 1; probes = sum_failures(4); checks = get_p99($5) }
		is_overload && /UNCERTAIN|may have taken effect/ { uncertain += $2 }
		END { printf "%s %d %d %s %.1f %d/%d %d %d %d\n", cell, capacity, step, stalls, ratio, goodput, offered, uncertain, probes, checks }
	' "$output_directory/${cell//\//.}.log"
done
