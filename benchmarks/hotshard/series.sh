#!/bin/bash
# Usage: series.sh FILE. Each call runs the next line of FILE, whose variants are separated by semicolons.
echo >>/tmp/series_count
sed -n "$(wc -l </tmp/series_count)p" "$1" | tr ';' '\n' | while read -r variant; do
	timeout 30 "$(dirname "$0")/variant.sh" /tmp/syncset ${variant//NOGATE/SYNCSET_MAX_BATCH_INTERVAL=0s} </dev/null 2>&1 | sed s/SYNCSET_MAX_BATCH_INTERVAL=0s/NOGATE/
done
