#!/bin/bash
# Prints the latency and CPU time of the main job at a fixed rate, on a new local cluster of the binary SERVER.
#
#   write-latency.sh GENERATOR SERVER NODES RACKS SHARDS
#
# An empty RETENTION creates the index without one, for a SERVER that lacks the setting.
set -eu
generator=$1 server=$2 node_count=$3 rack_count=$4 shard_count=$5
port=${PORT:-19200} retention=${RETENTION-90d}
directory=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$directory"' EXIT
"$server" dev --nodes "$node_count" --racks "$rack_count" --controllers 3 --port "$port" --data-dir "$directory/cluster" >/dev/null 2>&1 &
timeout 60 sh -c "until [ -f '$directory/cluster/cluster.json' ]; do sleep 0.1; done"
"$generator" bench --url "$(seq -s, -f 'http://127.0.0.1:%g' "$port" $((port + node_count - 1)))" --shards "$shard_count" ${retention:+--index-setting "index.retention=$retention"} \
	--workload peak --rate 16800 --connections 1000 --warm-up 4s --duration 12s 2>/dev/null |
	grep -oP '"(p50_ms|p99_ms|operations_per_cpu_second|lost|stale|wrong)":[0-9.]+' | xargs
