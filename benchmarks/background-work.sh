#!/bin/bash
# Prints each second's p99, in ms, of 2,333 writes/s on three local nodes during background work.
#
#   background-work.sh SYNCSET rewrite DOCUMENTS        closes the partition at second 6; it expires at about 23
#   background-work.sh SYNCSET rebuild DOCUMENTS RATE...  rebuilds a copy at each rate, from second 4
set -eu
syncset=$1 mode=$2 document_count=$3
shift 3
port=${PORT:-19200}
url=http://127.0.0.1:$port
directory=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$directory"' EXIT

run_bench() {
	"$syncset" bench --url "$url,http://127.0.0.1:$((port + 1)),http://127.0.0.1:$((port + 2))" \
		--workload lifecycle --id-shape uuid --shards 1 --warm-up 0s --skip-read-back "$@"
}
print_latencies() {
	run_bench --rate 2830 --connections 128 --duration "$1" 2>&1 | awk '/^ +[0-9]+ /{printf "%.1f ", $5} END{print ""}'
}
put_setting() {
	curl -sf -o /dev/null -X PUT -H content-type:application/json "$url/bench/_settings" -d "$1"
}

"$syncset" dev --nodes 3 --controllers 1 --node-flag=--log-retention-size=32MiB --port "$port" --data-dir "$directory/cluster" >/dev/null 2>&1 &
until [ -f "$directory/cluster/cluster.json" ]; do sleep 0.1; done
run_bench --mix bulk=1 --bulk-size 500 --connections 16 --route-to-primary --requests $((document_count / 500)) --duration 1h 2>/dev/null |
	grep -o '"writes_per_second":[0-9]*'
sleep 5
if [ "$mode" = rewrite ]; then
	(sleep 6 && put_setting '{"index.retention": "90d"}' && sleep 15 && put_setting '{"index.retention": "16s"}') &
	print_latencies 27s
	exit
fi
controllers=$(tr -d ' \n' <"$directory/cluster/cluster.json" | grep -oP -- '--controllers(=|",")\K[^"]*' | head -1)
put_setting '{"number_of_replicas": 3}'
for rate; do
	(sleep 4 && exec "$syncset" node --name extra --controllers "$controllers" --data-dir "$directory/$rate" --recovery-rate "$rate" --memory-budget 1GiB \
		--http-listen "127.0.0.1:$((port + 3))" --transport-listen "127.0.0.1:$((port + 4))" >/dev/null 2>&1) &
	echo "$rate: $(print_latencies 14s)"
	du -sm "$directory/$rate/engine" | cut -f1
	kill -9 $!
	wait $! 2>/dev/null || true
done
