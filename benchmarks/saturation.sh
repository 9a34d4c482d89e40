#!/bin/bash
# Prints the throughput of three saturated nodes of the binary SERVER, each of which is pinned to its own CORES cores.
# The generator and the other processes share the remaining cores, up to LAST_CORE.
#
#   saturation.sh GENERATOR SERVER CORES BENCH_FLAG...
#
# With GATEWAYS=COUNT the generator uses that many gateways, and with SECURE=1 the cluster uses TLS. MEMORY is a node's budget.
# An empty RETENTION creates the index without one, for a SERVER that lacks the setting.
set -eu
generator=$1 server=$2 core_count=$3
shift 3
port=${PORT:-19200} retention=${RETENTION-90d} other_cores=$((3 * core_count))-${LAST_CORE:-$(($(nproc --all) - 1))}
directory=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$directory"' EXIT
# A process counts its cores when it starts.
taskset -c "0-$((core_count - 1))" "$server" dev --nodes 3 --controllers 1 ${GATEWAYS:+--gateways "$GATEWAYS"} ${SECURE:+--secure} --port "$port" \
	--node-flag=--memory-budget="${MEMORY:-1GiB}" --data-dir "$directory/cluster" >"$directory/dev.log" 2>&1 &
timeout 60 sh -c "until [ -f '$directory/cluster/cluster.json' ]; do sleep 0.1; done"
node_index=0 node_urls='' gateway_urls=''
while read -r role pid url; do
	cores=$other_cores
	case $role in
	node) cores=$((node_index * core_count))-$(((node_index + 1) * core_count - 1)) node_index=$((node_index + 1)) node_urls+=,$url ;;
	gateway) gateway_urls+=,$url ;;
	esac
	taskset -a -p -c "$cores" "$pid" >/dev/null
done < <(jq -r '.processes[] | "\(.role) \(.pid) \(.url)"' "$directory/cluster/cluster.json")
if [ -n "${SECURE:-}" ]; then
	SYNCSET_PASSWORD=$(<"$directory/cluster/admin-password")
	export SYNCSET_USER=admin SYNCSET_PASSWORD SYNCSET_CA_FILE=$directory/cluster/tls/ca.crt
fi
urls=${gateway_urls:-$node_urls}
taskset -c "$other_cores" "$generator" bench --url "${urls#,}" --shards 250 ${retention:+--index-setting "index.retention=$retention"} \
	--warm-up 2s --duration 7s "$@" 2>/dev/null |
	grep -oP '"(throughput|p50_ms|p99_ms|operations_per_cpu_second|lost|stale|wrong)":[0-9.]+' | xargs
