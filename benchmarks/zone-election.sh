#!/bin/bash
# Prints the longest wait of any client, in ms, in each of COUNT silent losses of the leader's zone, with six controllers.
#
#   zone-election.sh SYNCSET COUNT
set -eu
for ((run = 0; run < $2; run++)); do
	"$1" scenario slice --shards 24 --copy-size 64KiB --rate 3000 --connections 400 --warm-up 1s --baseline 1s --duration 1s --svg '' 2>/dev/null |
		grep -oP '"longest_wait_ms":\K[0-9]+' || echo failed
done | sort -n | xargs
