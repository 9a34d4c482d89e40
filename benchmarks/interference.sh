#!/bin/bash
# Prints the latency of 1,000 requests per second on three nodes, alone and beside a load that saturates another index.
# See journal/limit-experiments.md and journal/hot-shard-trace.md.
# Usage: benchmarks/interference.sh BINARY CLUSTER_CPUS SATURATING_CLIENT_CPUS OTHER_CLIENT_CPUS PORT BENCH_ARGUMENT...
# For a hot shard, the arguments are --workload hot-key --connections 6000.
# With CONTROL_CPUS, the saturating load gets a second cluster on those CPUs, at PORT + 20. Any rise of the latency then comes
# from the machine. So does a rise of send_delay_p99_ms, which is the lateness of the generator's own timer.
set -eu
binary=$1 port=$5
data_directory=$(mktemp -d -p "${DATA_PARENT:-/tmp}")
cluster_pids=()
trap 'kill "${cluster_pids[@]}"; wait; rm -rf "$data_directory"' EXIT

# start_cluster CPUS PORT
start_cluster() {
	taskset --cpu-list "$1" "$binary" dev --nodes 3 --controllers 3 --port "$2" --data-dir "$data_directory/$2" >/dev/null 2>&1 &
	cluster_pids+=($!)
	until [ -f "$data_directory/$2/cluster.json" ]; do
		kill -0 $!
		sleep 0.1
	done
}

# run_load NAME CPUS PORT ARGUMENT...
run_load() {
	local urls=http://127.0.0.1:$3,http://127.0.0.1:$(($3 + 1)),http://127.0.0.1:$(($3 + 2))
	taskset --cpu-list "$2" "$binary" bench --url "$urls" --shards 24 --skip-read-back "${@:4}" 2>/dev/null |
		jq --raw-output --arg name "$1" '"\($name): throughput=\(.throughput) p50_ms=\(.p50_ms) p99_ms=\(.p99_ms) send_delay_p99_ms=\(.send_delay_p99_ms) errors=\(.errors)"'
}

start_cluster "$2" "$port"
saturated_port=$port
if [ -n "${CONTROL_CPUS:-}" ]; then
	saturated_port=$((port + 20))
	start_cluster "$CONTROL_CPUS" "$saturated_port"
fi
run_load alone "$4" "$port" --index other --rate 1000 --warm-up 1s --duration 3s
run_load saturating "$3" "$saturated_port" --index saturated --warm-up 2s --duration 7s "${@:6}" &
saturating_pid=$!
run_load beside "$4" "$port" --index other --rate 1000 --warm-up 3s --duration 5s
wait $saturating_pid
