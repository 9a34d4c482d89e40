#!/bin/bash
# Starts a cluster of three nodes, runs the benchmark with these arguments, and deletes the cluster.
# SYNCSET and QUERIES name the two executables. PORT and DEV_FLAGS go to `syncset dev`.
set -euo pipefail
port=${PORT:-9200}
directory=$(mktemp -d)
# shellcheck disable=SC2086 # DEV_FLAGS is a list.
"${SYNCSET:-./syncset}" dev --nodes 3 --controllers 3 --port "$port" --data-dir "$directory" ${DEV_FLAGS:-} >"$directory.log" 2>&1 &
launcher=$!
trap 'kill $launcher; wait $launcher; rm -rf "$directory" "$directory.log"' EXIT
until [ -e "$directory/cluster.json" ]; do
	kill -0 $launcher
	sleep 0.1
done
list_values() { jq -r "[.processes[] | select($1) | .$2] | join(\",\")" "$directory/cluster.json"; }
"${QUERIES:-./queries}" -urls "$(list_values '.role == "node"' url)" -pids "$(list_values true pid)" "$@"
