#!/bin/bash
# Each argument is NAME:ENV:FLAGS.
mkdir -p traces
for v in "$@"; do IFS=: read -r name environment flags <<<"$v"; rm -f traces/trace.*
env $environment timeout 40 ./syncset bench --workload peak --rate ${RATE:-16800} --duration 3s --warm-up 1s --shards 120 --port 23400 --controllers 3 --skip-read-back $flags 2>/dev/null | tail -1 | python3 -c "
import json,sys;d=json.load(sys.stdin);print('$name',d['p50_ms'],d['p99_ms'],int(1e6/d['operations_per_cpu_second']),d['errors']+d['wrong']+d['stale'],d['send_delay_p99_ms'],end='')"
cat $(ls traces/trace.* 2>/dev/null | head -1) </dev/null; done
