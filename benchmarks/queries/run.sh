#!/bin/bash
# Starts a cluster of three nodes, runs the benchmark with these arguments, and deletes the cluster.
# SYNCSET and QUERIES name the two executables. PORT and DEV_FLAGS go to `syncset dev`.
# With CORES, each node is pinned to that many cores of its own, and the other processes share the rest.
set -euo pipefail
port=${PORT:-9200}
directory=$(mktemp -d)
pin=()
[ -z "${CORES:-}" ] || pin=(taskset -c "0-$((CORES - 1))") # A process counts its cores when it starts.
# shellcheck disable=SC2086 # DEV_FLAGS is a list.
"${pin[@]}" "${SYNCSET:-./syncset}" dev --nodes 3 --controllers 3 --port "$port" --data-dir "$directory" ${DEV_FLAGS:-} >"$directory.log" 2>&1 &
launcher=$!
trap 'kill $launcher; wait $launcher; rm -rf "$directory" "$directory.log"' EXIT
until [ -e "$directory/cluster.json" ]; do
	kill -0 $launcher
	sleep 0.1
done
list_values() { jq -r "[.processes[] | select($1) | .$2] | join(\",\")" "$directory/cluster.json"; }
if [ -n "${CORES:-}" ]; then
	other_cores=$((3 * CORES))-$(($(nproc --all) - 1)) first_core=0
	for pid in $(list_values '.role == "node"' pid | tr , ' '); do
		taskset -a -p -c "$first_core-$((first_core + CORES - 1))" "$pid" >/dev/null
		first_core=$((first_core + CORES))
	done
	for pid in $(list_values '.role != "node"' pid | tr , ' '); do
		taskset -a -p -c "$other_cores" "$pid" >/dev/null
	done
	pin=(taskset -c "$other_cores")
fi
"${pin[@]}" "${QUERIES:-./queries}" -urls "$(list_values '.role == "node"' url)" -pids "$(list_values true pid)" "$@"
