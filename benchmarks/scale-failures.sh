#!/bin/bash
# Runs the three failures that need scale on 150 node processes with 3,000 shards in 10 racks: a rack's loss, the leader's
# loss while removals are pending, and a promotion far behind the old primary. It prints one JSON line for each, and
# fails on a lost write, a wrong answer or copies that differ. Each FLAG goes to every scenario.
#
#   scale-failures.sh SYNCSET [FLAG...]
set -euo pipefail
executable=$1
shift
for name in ${SCENARIOS:-rack-crash leader-crash resync-behind}; do
	"$executable" scenario "$name" --nodes 150 --shards 3000 --racks 10 --svg '' "$@" | tail -n 1
done
