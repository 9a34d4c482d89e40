#!/bin/bash
# Prints the longest wait after the crash and the silence of one of ten racks, on 30 node processes with 3,000 shards and
# 8,000 connections. The clients connect to the nodes, and then to three gateways. It fails on a lost write, a wrong answer
# or copies that differ. Each FLAG goes to every scenario.
#
#   rack-failures.sh SYNCSET [FLAG...]
set -euo pipefail
executable=$1
shift
for gateway_count in ${GATEWAY_COUNTS:-0 3}; do
	for name in ${SCENARIOS:-rack-crash rack-silent}; do
		echo -n "$name gateways=$gateway_count "
		"$executable" scenario "$name" --nodes 30 --racks 10 --shards 3000 --gateways "$gateway_count" --rate 12100 --connections 8000 \
			--warm-up 3s --baseline 2s --duration 2s --request-timeout 500ms --svg '' "$@" 2>/dev/null | tail -n 1 |
			grep -oP '"(passed|failover_\w*(wait|p99)\w*|last_\w+|raft_entries|healthy_nodes_declared_down|cpu_steal_percent|p50_ms)":[^,}]+' | xargs
	done
done
