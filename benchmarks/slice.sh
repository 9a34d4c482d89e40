#!/bin/bash
# Runs the slice with the binary SERVER on 32 cores, and prints one row for every two seconds: the clients' latency, the
# disk's traffic and the nodes' bytes by purpose. The scenario's whole output stays in OUTPUT_DIRECTORY.
#
#   slice.sh SERVER OUTPUT_DIRECTORY SCENARIO_FLAG...
set -eu
server=$1 output_directory=$2
shift 2
mkdir -p "$output_directory"
device=$(basename "$(findmnt -no SOURCE -T "$output_directory")")
while sleep 1; do echo "$(date +%s) $(cat "/sys/class/block/$device/stat") $(head -1 /proc/stat)"; done >"$output_directory/disk" &
trap 'kill $(jobs -p)' EXIT
${LAUNCHER-taskset -c 24-31} "$server" scenario slice --data-dir "$output_directory/cluster" --svg '' \
	${NODE_CPUS---node-cpus 0-7 --node-cpus 8-15 --node-cpus 16-23} "$@" >"$output_directory/report" 2>"$output_directory/progress" || echo "the scenario failed"
python3 - "$output_directory" <<'SUMMARY'
import re, sys
directory = sys.argv[1]
disk = {int(fields[0]): [int(field) for field in fields[1:] if field != "cpu"] for fields in map(str.split, open(directory + "/disk"))}
latencies, start_time = {}, 0
print("second writes p50 p99 max | disk: read_mb written_mb discarded_mb operations | stolen_cores | bytes by purpose")
for line in open(directory + "/progress"):
    fields = line.split()
    if match := re.match(r"second 0 is at Unix time (\d+)", line):
        start_time = int(match[1])
    elif not fields or not fields[0].isdigit():
        print(" ".join(fields)[:160])
    elif not start_time:
        latencies[int(fields[0])] = [float(fields[index]) for index in (1, 3, 4, 5)]
    else:
        second = int(fields[0])
        worst = [round(max(latencies.get(second - age, [0] * 4)[index] for age in (1, 2))) for index in range(4)]
        first, last = (min(disk, key=lambda time: abs(time - start_time - second + age)) for age in (2, 0))
        rates = [(after - before) / max(last - first, 1) for before, after in zip(disk[first], disk[last])]
        traffic = [round(rates[index] * 512 / 1e6) for index in (2, 6, 13)] + [round(rates[0] + rates[4])]
        print(second, *worst, "|", *traffic, "|", round(rates[24] / 100), "|", *fields[1:])
SUMMARY
cat "$output_directory/report"
