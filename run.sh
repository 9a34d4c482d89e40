#!/bin/bash
# Each argument is a comma-separated environment of the servers. Traces are thousands per second x mean microseconds.
port=${PORT:-19200}
for v in "$@"; do
d=$(mktemp -d); export EXP_TRACE=$d/t; mkdir $d/t; server=./syncset; [ $v = OLD=1 ] && server=./old
env ${v//,/ } $server dev --nodes ${N:-6} --racks 3 --controllers 3 --port $port --data-dir $d/c >/dev/null 2>&1 &
timeout 30 sh -c "until [ -f $d/c/cluster.json ]; do sleep 0.05; done"
echo -n "${v//EXP_/} "
timeout 30 ./syncset bench --url "$(seq -s, -f 'http://127.0.0.1:%g' $port $((port + ${N:-6} - 1)))" --shards 120 --index-setting index.retention=90d --workload peak --rate ${RATE:-16800} --connections 1000 --warm-up 1.5s --duration 3s --skip-read-back 2>/dev/null |
grep -oP '"(p50_ms|p99_ms|operations_per_cpu_second)":\K[0-9.]+' | xargs | tr -d '\n'
cat $(ls $d/t/node* 2>/dev/null | head -1) $d/t/bench* 2>/dev/null | tr -d '\n'; echo
kill $!; wait; rm -rf $d
done
