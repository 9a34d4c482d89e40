#!/usr/bin/env bash
# Runs the stuttering-node and slow-node scenarios alternately, several at a time on separate CPUs. For each trial it prints the
# milliseconds until the node is named and until its copies are removed, and the writes' p99 before the fault and from its fifth second on.
# Usage: slow-node-trials.sh SYNCSET RATE TRIAL_COUNT CLUSTER_COUNT
set -euo pipefail
syncset=$1 rate=$2 trial_count=$3 cluster_count=$4
cpu_count=$(($(nproc) / cluster_count))
scenarios=(stuttering-node slow-node)

run_trial() {
  local scenario=$1 cluster=$2 report name
  report=$(taskset -c "$((cluster * cpu_count))-$(((cluster + 1) * cpu_count - 1))" "$syncset" scenario "$scenario" --rate "$rate" \
    --connections $((100 + rate / 20)) --gateways 1 --warm-up 2s --baseline 3s --duration 7s --svg '' 2>&1 | tail -n 1) || true
  local line="$scenario $rate"
  for name in passed first_node_slow_ms first_removal_ms settled_writes_p99_before_ms settled_writes_p99_during_ms; do
    line+=" $(grep -oP "\"$name\":\K[^,}]+" <<<"$report" || echo -)"
  done
  echo "$line"
}

for ((cluster = 0; cluster < cluster_count; cluster++)); do
  for ((trial = cluster; trial < trial_count; trial += cluster_count)); do
    run_trial "${scenarios[trial % 2]}" "$cluster"
  done &
done
wait
