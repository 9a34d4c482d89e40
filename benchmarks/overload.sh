#!/bin/bash
# Prints the goodput of three nodes with one core each at twice their capacity, as a share of that capacity.
# It runs three clusters side by side, and needs 32 cores. See journal/connection-admission.md.
# Usage: benchmarks/overload.sh GENERATOR_BINARY CLUSTER_BINARY
set -u
generator=$1 executable=$2
data_directory=$(mktemp -d -p /dev/shm)
trap 'rm -rf "$data_directory"' EXIT

# measure_goodput SCENARIO REQUEST_TIMEOUT FIRST_CORE LAST_CORE averages the seconds 2 to 11. It skips the drain.
measure_goodput() {
	timeout --signal INT 20 taskset --cpu-list "$(($3 + 3))-$4" "$generator" scenario "$1" --executable "$executable" --request-timeout "$2" \
		--nodes 3 --node-cpus "$3" --node-cpus "$(($3 + 1))" --node-cpus "$(($3 + 2))" --warm-up 1s --baseline 3s --svg "" \
		--data-dir "$data_directory/$1-$2" 2>&1 |
		awk -v name="$1 $2" '/^capacity/ { capacity = $2 }
			/^ +[0-9]+ +[0-9]+ / && $1 >= 2 && $1 <= 11 { sum += $2 + $3; count++; seconds = seconds " " int(($2 + $3) / 1000) }
			END { printf "%s: capacity=%d goodput_ratio=%.2f thousands:%s\n", name, capacity, sum / count / capacity, seconds }'
}

measure_goodput overload 300ms 0 7 &
measure_goodput overload 5s 8 14 &
measure_goodput secure-overload 300ms 15 31 &
wait
