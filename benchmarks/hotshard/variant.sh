#!/bin/bash
# Usage: variant.sh BINARY [NAME=VALUE...]. HOT has the hot load's arguments, and TRACE names the trace analyzer.
binary=$1; shift; echo "== $*"; [ $# = 0 ] || export "$@"
echo >>"${DATA_PARENT:-/tmp}/variant_count"; port=$((24000 + $(wc -l <"${DATA_PARENT:-/tmp}/variant_count") % 24 * 40)); urls=http://127.0.0.1:$port,http://127.0.0.1:$((port + 1)),http://127.0.0.1:$((port + 2))
directory=$(mktemp -d -p "${DATA_PARENT:-/tmp}"); export X_OUTPUT=$directory/stages
taskset -c "${CLUSTER_CPUS:-0-11}" "$binary" dev --nodes 3 --controllers 3 --port "$port" --data-dir "$directory/data" >/dev/null 2>&1 &
cluster_pid=$!
until [ -f "$directory/data/cluster.json" ]; do kill -0 $cluster_pid || exit; sleep 0.05; done
hot_urls=$urls second_pid=
if [ -n "${SECOND_CPUS:-}" ]; then # The hot shard gets a cluster of its own.
	hot_urls=http://127.0.0.1:$((port + 20)),http://127.0.0.1:$((port + 21)),http://127.0.0.1:$((port + 22))
	taskset -c "$SECOND_CPUS" "$binary" dev --nodes 3 --controllers 3 --port $((port + 20)) --data-dir "$directory/second" >/dev/null 2>&1 &
	second_pid=$!
	until [ -f "$directory/second/cluster.json" ]; do kill -0 $second_pid || exit; sleep 0.05; done
	second_pid="$second_pid $(cat /proc/$second_pid/task/*/children)"
fi
# Prints the threads' time in the kernel's run queues, and the stolen time, in milliseconds.
read_waits() {
	for child in $children; do cat /proc/$child/task/*/schedstat; done | awk '{sum += $2} END {printf "%d ", sum / 1e6}'
	awk '/^cpu / {print $9 * 10}' /proc/stat
}
run_load() {
	env -u GOMAXPROCS -u GOGC taskset -c "$2" "$binary" bench --url "$urls" --shards 24 --skip-read-back "${@:3}" 2>/dev/null |
		jq -r --arg name "$1" '"\($name) \(.throughput|floor)/s p50=\(.p50_ms) p99=\(.p99_ms) w=\(.write_p99_ms) r=\(.read_p99_ms) send=\(.send_delay_p99_ms) e=\(.errors)"'
}
pids=
[ "${HOT:-}" = none ] || { urls=$hot_urls run_load hot "${HOT_CPUS:-12-23}" --index saturated --warm-up 1500ms --duration 3500ms --workload hot-key ${HOT:---connections=6000} | cut -d' ' -f1-3 & pids=$!; }
run_load other "${OTHER_CPUS:-24-27}" --index other --rate 1000 --warm-up 2s --duration 3s & pids="$pids $!"
sleep 2.3; children=$(cat /proc/$cluster_pid/task/*/children); kill -USR2 $children; before=($(read_waits))
if [ -n "${TRACE:-}" ]; then
	for index in 0 1 2; do curl -s -o "$directory/trace$index" "http://127.0.0.1:$((port + index))/_syncset/debug/pprof/trace?seconds=2" & pids="$pids $!"; done
fi
sleep 2.5; after=($(read_waits)); echo "runq=$((after[0] - before[0])) steal=$((after[1] - before[1]))"; kill -USR2 $children; wait $pids; sort -k2 -r "$X_OUTPUT" | sed -n 1p
kill -9 $cluster_pid $children $second_pid; wait 2>/dev/null
[ -z "${TRACE:-}" ] || "$TRACE" "$(ls -S "$directory"/trace? | head -1)"
rm -rf "$directory"
