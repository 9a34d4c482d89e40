#!/bin/bash
# Prints the peak resident memory of three nodes with a budget of 512 MiB and 375 shards, while one of them catches up slowly.
#
#   catch-up-memory.sh GENERATOR SERVER
set -eu
generator=$1 server=$2
port=${PORT:-19200}
directory=$(mktemp -d)
manifest=$directory/cluster/cluster.json
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$directory"' EXIT
"$server" dev --nodes 3 --racks 3 --controllers 3 --port "$port" --data-dir "$directory/cluster" \
	--node-flag=--memory-budget=512MiB --node-flag=--recovery-rate=1MiB >/dev/null 2>&1 &
timeout 60 sh -c "until [ -f '$manifest' ]; do sleep 0.1; done"
read -ra node_pids < <(python3 -c 'import json, sys; print(*(process["pid"] for process in json.load(sys.stdin)["processes"] if process["role"] == "node"))' <"$manifest")
(
	sleep 4
	kill -STOP "${node_pids[2]}"
	sleep 12
	kill -CONT "${node_pids[2]}"
) &
"$generator" bench --url "http://127.0.0.1:$port,http://127.0.0.1:$((port + 1))" --shards 375 \
	--workload depot-batches --rate 500 --connections 100 --duration 45s 2>/dev/null |
	grep -oP '"(writes_per_second|p99_ms|lost|stale|wrong)":[0-9.]+' | xargs
for pid in "${node_pids[@]}"; do
	awk '/VmHWM/ { print "peak_mib=" int($2 / 1024) }' "/proc/$pid/status"
done | xargs
