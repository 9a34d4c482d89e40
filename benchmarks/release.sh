#!/bin/bash
# Runs the benchmarks of docs/benchmarks.md, on an idle machine with 32 cores, 128 GiB and 30 GB of disk.
#
#   release.sh DIRECTORY STEP...
#
# The steps build, build-old-versions, install-peers and touch-memory prepare. Each other step is one run of one benchmark, and
# prints its figures. A comparison of versions starts with another version in each run. DIRECTORY must be readable by all users.
set -uo pipefail
mkdir -p "$1"
directory=$(realpath "$1")
shift
cd "$(dirname "$0")/.." || exit
export SYNCSET=$directory/current QUERIES=$directory/queries OPENSEARCH_PREFIX=$directory/conda
old_commits=(537b0e6 c6ed4e5)
large_index_flags=(-shards 3000 -documents 20000000 -document-size 100 -batch-size 10000)

build_programs() {
	go build -o "$SYNCSET" ./cmd/syncset &&
		go build -o "$directory" ./benchmarks/queries ./benchmarks/roofline &&
		go build -C benchmarks/peers -o "$directory/peers" . &&
		go test -c -o "$directory/standby.test" ./tests/standby
}

build_old_versions() {
	for commit in "${old_commits[@]}"; do
		mkdir -p "$directory/source-$commit" && git archive "$commit" | tar -x -C "$directory/source-$commit" &&
			go build -C "$directory/source-$commit" -o "$directory/$commit" ./cmd/syncset || return
	done
}

# touch_memory makes the host of a new virtual machine allocate 96 GiB, which would otherwise stall the first runs.
touch_memory() {
	seq 32 | xargs -P 32 -I{} dd if=/dev/zero of=/dev/shm/release-$$-{} bs=1M count=3072 status=none
	rm -f /dev/shm/release-$$-*
	sync
}

# list_rotated NAME ELEMENT... rotates the elements by one more in each call with that NAME.
list_rotated() {
	local counter_file=$directory/$1.runs
	shift
	echo >>"$counter_file"
	local offset=$((($(wc -l <"$counter_file") - 1) % $#))
	echo "${@:offset+1}" "${@:1:offset}"
}

# measure_version VERSION LABEL SCRIPT ARGUMENT... prints one line. c6ed4e5 has no retention.
measure_version() {
	local version=$1 label=$2 script=$3 retention=90d
	shift 3
	[ "$version" != c6ed4e5 ] || retention=
	echo "$label $version $(RETENTION=$retention timeout 120 "benchmarks/$script" "$SYNCSET" "$directory/$version" "$@" |
		sed 's/operations_per_cpu_second/per_cpu/; s/_ms//g; s/ \(lost\|stale\|wrong\):0\b/ ok/g; s/ ok ok ok/ verified/')"
}

measure_latency() {
	for version in $(list_rotated latency-6 "${old_commits[@]}" current); do measure_version "$version" nodes=6 write-latency.sh 6 3 120; done
	for version in $(list_rotated latency-20 537b0e6 current); do measure_version "$version" nodes=20 write-latency.sh 20 10 3000; done
}

measure_saturation() {
	local -x MEMORY=4GiB
	for load in peak:4000 depot-batches:100 busy-parcels:500; do
		for version in $(list_rotated "$load" "${old_commits[@]}" current); do
			measure_version "$version" "$load" saturation.sh 8 --workload "${load%:*}" --connections "${load#*:}" --duration 4s
		done
	done
	for core_count in 2 4; do
		measure_version current "cores=$core_count" saturation.sh "$core_count" --workload peak --connections 4000 --duration 4s
	done
}

# measure_searches MEMORY_BUDGET STEP...
measure_searches() {
	TMPDIR=/dev/shm CORES=8 DEV_FLAGS=--node-flag=--memory-budget=$1 timeout 270 benchmarks/queries/run.sh "${large_index_flags[@]}" \
		create index fill order newest "${@:2}" 2>&1 | grep -v 'scans after'
}

# measure_search_cpu_time SCRIPT STEP... uses no replicas and a rate that OpenSearch sustains.
measure_search_cpu_time() {
	TMPDIR=/dev/shm CORES=8 HEAP=8g DEV_FLAGS=--node-flag=--memory-budget=8GiB timeout 540 "benchmarks/queries/$1" "${large_index_flags[@]}" -replicas 0 -search-rate 2 -duration 8s -warm-up 30s \
		"${@:2}" order newest order newest order newest 2>&1 | grep -v 'scans after'
}

measure_index_cost() {
	local -x CORES=8 HEAP=4g
	for variant in $(list_rotated index-cost without with); do
		local steps=(create fill)
		[ "$variant" = without ] || steps=(create index fill)
		echo "shards=375 $variant $(timeout 90 benchmarks/queries/run.sh -shards 375 -documents 2000000 "${steps[@]}" 2>&1 | tail -n 1)"
	done
	echo "shards=24 with $(timeout 90 benchmarks/queries/run.sh -shards 24 -documents 1500000 create index fill 2>&1 | tail -n 1)"
	echo "shards=24 opensearch $(timeout 120 benchmarks/queries/run-opensearch.sh -shards 24 -documents 1500000 create fill 2>&1 | tail -n 1)"
}

# run_standby_benchmark NAME FLAG...
run_standby_benchmark() {
	(cd tests/standby && SYNCSET_TEST_EXECUTABLE=$SYNCSET timeout 150 "$directory/standby.test" -test.run '^$' -test.bench "$1" -test.benchtime 1x \
		-load-fraction 0.82 -standby-directory /dev/shm "${@:2}" 2>&1) |
		sed -E '/^(goos|goarch|pkg|cpu|Benchmark|  [0-9]+ s: lag)/d; s/; cores:[^;]*//' | cut -c 1-120
}

# measure_slice SCENARIO_FLAG... prints single writes, groups, batches and reads in one line each.
measure_slice() {
	local output_directory
	output_directory=$(mktemp -d -p "$directory" slice-XXXX)
	timeout 420 benchmarks/slice.sh "$SYNCSET" "$output_directory" "$@" >"$output_directory/timeline"
	rm -rf "$output_directory/cluster"
	tail -n 1 "$output_directory/report" | jq -r '([.. | objects] | add) as $result |
		"p99: whole run, healthy, outage, return; worst second; longest wait; completed",
		(("singles", "groups", "busy_groups", "batches", "reads", "busy_reads", "cold_reads") as $class |
			[$class, (("p99_ms", "healthy_p99_ms", "outage_p99_ms", "return_p99_ms", "worst_second_p99_ms", "longest_wait_ms", "completed_percent") |
				$result["\($class)_\(.)"] // -1 | . * 10 | round / 10)] | join(" ")),
		($result | to_entries | map(select(.key | test("^(passed|lost|stale|wrong|abandoned|writes_per|p50|operations_per|(green|backup|drain|fill)_ms|filled|cpu_steal|send_delay)|memory|resident")) |
			"\(.key)=\(.value)") | join(" "))' || tail -n 5 "$output_directory/progress"
	awk '$6 == "|" && $1 ~ /^[0-9]+$/ && $1 % 8 == 0 { printf "%s:%s/%s ", $1, $4, $8 } END { print "(second:p99/written_mb)" }' "$output_directory/timeline"
}

# measure_roofline WRITE_RATE moves the bytes of the slice's writes, on the cores of its nodes.
measure_roofline() {
	local flags=(--nodes "127.0.0.1:19300,127.0.0.1:19301,127.0.0.1:19302" --entry-size 1000 --table-size 1000 --data-dir "$directory")
	for index in 0 1 2; do
		taskset -c "$((8 * index))-$((8 * index + 7))" "$directory/roofline" "${flags[@]}" --node-index "$index" --duration 23s &
	done
	taskset -c 24-31 "$directory/roofline" "${flags[@]}" --rate "$1" --duration 20s
	wait
}

for step; do
	start_time=$SECONDS
	case $step in
	build) build_programs || exit ;;
	build-old-versions) build_old_versions || exit ;;
	install-peers) micromamba create --yes --quiet --prefix "$OPENSEARCH_PREFIX" --channel conda-forge opensearch=3.5.0 mongodb=8.3.7 || exit ;;
	touch-memory) touch_memory ;;
	latency) measure_latency ;;
	saturation) measure_saturation ;;
	searches) measure_searches 8GiB writes writes+newest writes+order writes writes+build ;;
	small-budget-searches) measure_searches 1GiB order newest ;;
	search-cpu-time) measure_search_cpu_time run.sh create index fill ;;
	opensearch-cpu-time) measure_search_cpu_time run-opensearch.sh create fill refresh warm ;;
	index-cost) measure_index_cost ;;
	standby-cost) run_standby_benchmark SourceCost -phase 5s -outages 1 ;;
	standby) run_standby_benchmark Slice -phase 8s ;;
	peers) # Three rounds, on the same processes.
		"$directory/peers" --systems syncset,opensearch,mongodb --syncset "$SYNCSET" --prefix "$OPENSEARCH_PREFIX" --duration 3s --warm-up 45s \
			2>"$directory/peers.log" | grep -v 'routed\|---' || tail -n 5 "$directory/peers.log"
		;;
	slice) measure_slice --copy-size 5MiB --baseline 40s --duration 30s ;;
	double-slice) measure_slice --copy-size 2MiB --baseline 15s --duration 10s --rate 87500 ;;
	roofline) measure_roofline 87500 ;;
	racks) benchmarks/rack-failures.sh "$SYNCSET" ;;
	overload) benchmarks/overload.sh "$SYNCSET" "$SYNCSET" ;;
	*)
		echo "unknown step $step" >&2
		exit 2
		;;
	esac
	echo "[$step: $((SECONDS - start_time)) s]"
done
