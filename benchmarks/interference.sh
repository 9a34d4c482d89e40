#!/bin/bash
# Prints the latency of 1,000 requests per second on three nodes, alone and beside a load that saturates another index.
# See journal/limit-experiments.md.
# Usage: benchmarks/interference.sh BINARY CLUSTER_CPUS SATURATING_CLIENT_CPUS OTHER_CLIENT_CPUS PORT BENCH_ARGUMENT...
# For a hot shard, the arguments are --workload hot-key --connections 6000.
set -eu
binary=$1 port=$5
urls=http://127.0.0.1:$port,http://127.0.0.1:$((port + 1)),http://127.0.0.1:$((port + 2))
data_directory=$(mktemp -d -p "${DATA_PARENT:-/tmp}")
taskset --cpu-list "$2" "$binary" dev --nodes 3 --controllers 3 --port "$port" --data-dir "$data_directory" >/dev/null 2>&1 &
cluster_pid=$!
trap 'kill $cluster_pid; wait; rm -rf "$data_directory"' EXIT
until [ -f "$data_directory/cluster.json" ]; do
	kill -0 $cluster_pid
	sleep 0.1
done

# run_load NAME CPUS ARGUMENT...
run_load() {
	taskset --cpu-list "$2" "$binary" bench --url "$urls" --shards 24 --skip-read-back "${@:3}" 2>/dev/null |
		jq --raw-output --arg name "$1" '"\($name): throughput=\(.throughput) p50_ms=\(.p50_ms) p99_ms=\(.p99_ms) errors=\(.errors)"'
}

run_load alone "$4" --index other --rate 1000 --warm-up 1s --duration 3s
run_load saturating "$3" --index saturated --warm-up 2s --duration 7s "${@:6}" &
saturating_pid=$!
run_load beside "$4" --index other --rate 1000 --warm-up 3s --duration 5s
wait $saturating_pid
