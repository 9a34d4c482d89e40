#!/bin/bash
# run.sh for three nodes of OpenSearch. OPENSEARCH_PREFIX is a conda environment with it, and HEAP the heap size of each node.
set -euo pipefail
port=${PORT:-9200}
home=$OPENSEARCH_PREFIX/libexec/opensearch
directory=$(mktemp -d)
user=()
pin=()
pids=()
trap 'kill -9 "${pids[@]}"; wait 2>/dev/null; rm -rf "$directory"' EXIT
mkdir -p "$home/plugins"
cp -r "$home/config" "$directory"
sed -i '/logs\//d; /HeapDump/d' "$directory/config/jvm.options"
if [ "$(id -u)" = 0 ]; then # OpenSearch does not run as root.
	chown -R 65534:65534 "$directory"
	user=(setpriv --reuid 65534 --regid 65534 --clear-groups)
fi
for i in 0 1 2; do
	[ -z "${CORES:-}" ] || pin=(taskset -c "$((i * CORES))-$(((i + 1) * CORES - 1))")
	OPENSEARCH_JAVA_HOME=$OPENSEARCH_PREFIX/lib/jvm OPENSEARCH_PATH_CONF=$directory/config OPENSEARCH_TMPDIR=$directory OPENSEARCH_JAVA_OPTS="-Xms${HEAP:-2g} -Xmx${HEAP:-2g} -Dopensearch.index.max_number_of_shards=3000" \
		"${pin[@]}" "${user[@]}" "$home/bin/opensearch" -E node.name="node$i" -E path.data="$directory/data$i" -E path.logs="$directory/logs$i" -E network.host=127.0.0.1 \
		-E http.port=$((port + i)) -E transport.port=$((port + 10 + i)) -E discovery.seed_hosts=127.0.0.1:$((port + 10)) -E cluster.initial_cluster_manager_nodes=node0 \
		-E cluster.routing.allocation.node_initial_primaries_recoveries=200 -E cluster.max_shards_per_node=10000 -E cluster.routing.allocation.disk.threshold_enabled=false -E indices.memory.index_buffer_size=25% >"$directory/node$i.log" 2>&1 &
	pids+=($!)
	[ $i != 0 ] || until [ -e "$directory/config/opensearch.keystore" ]; do sleep 0.2; done # The first node creates it.
done
until curl -sf "127.0.0.1:$port/_cluster/health?wait_for_nodes=3" >/dev/null; do
	kill -0 "${pids[@]}"
	sleep 0.5
done
[ -z "${CORES:-}" ] || pin=(taskset -c "$((3 * CORES))-$(($(nproc --all) - 1))")
"${pin[@]}" "${QUERIES:-./queries}" -urls "http://127.0.0.1:$port,http://127.0.0.1:$((port + 1)),http://127.0.0.1:$((port + 2))" -pids "$(IFS=,; echo "${pids[*]}")" "$@"
