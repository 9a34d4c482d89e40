#!/usr/bin/env bash
# Prints the rate of a sliced export from OpenSearch, alone and with its import, for 1 to 8 processes.
# It creates and deletes the index slice-rate in both clusters, which must be disposable. syncset must be on the PATH.
set -euo pipefail

if (($# != 3)); then
  echo "usage: $0 OPENSEARCH_URL SYNCSET_URL DOCUMENT_COUNT" >&2
  exit 2
fi
export opensearch_url=$1 syncset_url=$2 index=slice-rate
document_count=$3
directory=$(mktemp -d)
trap 'rm -r "$directory"; send_request DELETE "$opensearch_url/$index"' EXIT
cd "$directory"

send_request() {
  curl -fsS -o /dev/null -X "$1" "$2" -H 'Content-Type: application/json' -d "${3:-}"
}

# measure_rate PROCESS_COUNT COMMAND runs COMMAND for each slice, with {} as its number, and prints documents per second.
measure_rate() {
  local start_time
  start_time=$(date +%s%N)
  seq "$1" | xargs -P "$1" -I {} sh -ec "$2" >output.log 2>&1 || { cat output.log >&2; exit 1; }
  echo $((document_count * 1000000000 / ($(date +%s%N) - start_time)))
  rm ./*.cursor ./*.gz
}

send_request PUT "$opensearch_url/$index" '{"settings": {"number_of_shards": 3, "number_of_replicas": 0}, "mappings": {"enabled": false}}'
head -c $((document_count * 1050)) /dev/urandom | base64 -w 1400 |
  awk '{ printf "{\"id\":\"scan-%d\",\"parcel\":\"P%d\",\"data\":\"%s\"}\n", NR, NR / 20, $0 }' |
  syncset import --url "$opensearch_url" --index "$index" --id-field id --routing-field parcel -
send_request POST "$opensearch_url/$index/_refresh"

for round in 1 2 3; do
  for process_count in 1 2 4 8; do
    export_slice="syncset export --from-opensearch --url $opensearch_url --index $index --slice {}/$process_count --cursor-file {}.cursor --output {}.gz"
    export_rate=$(measure_rate "$process_count" "$export_slice")
    send_request PUT "$syncset_url/$index" '{"settings": {"number_of_shards": 12}}'
    backfill_rate=$(measure_rate "$process_count" "$export_slice; syncset import --url $syncset_url --index $index {}.gz")
    stored_count=$(curl -fsS "$syncset_url/$index/_count?filter_path=count")
    send_request DELETE "$syncset_url/$index"
    echo "round=$round processes=$process_count export=$export_rate/s backfill=$backfill_rate/s stored=$stored_count"
  done
done
