"""One node has a fifth of the benchmark's copies, scans and memory budget, and a fifth of a descriptor limit of 20,000.
Directly after the bulk load, the p99 of searches through a secondary index exceeds 100 ms.

--control: the memory budget is eight times as large.
"""
import os, random, resource, sys, time
from concurrent.futures import ThreadPoolExecutor
from typing import Callable

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, HarnessError, log_line, run_repro

SHARD_COUNT, SCAN_COUNT, MEMORY_BUDGET_MIB, DESCRIPTOR_LIMIT = 600, 4_000_000, 205, 4000
BATCH_SIZE, WRITER_COUNT, LOAD_TIMEOUT, RETRY_TIMEOUT = 5000, 4, 75, 10
# The scans of an order are BATCH_SIZE apart in a block of BLOCK_SIZE.
SCANS_PER_ORDER, DEPOT_COUNT = 20, 200
BLOCK_SIZE = SCANS_PER_ORDER * BATCH_SIZE
SEARCH_RATE, SEARCH_COUNT, MAX_P99_MS = 10, 50, 100
FIELD_TYPES = {"order_reference": "keyword", "depot": "keyword", "time": "date"}


def format_scan(number: int) -> str:
    order = number // BLOCK_SIZE * BATCH_SIZE + number % BATCH_SIZE
    fraction = number * 0.6180339887 % 1  # Its square gives the first depot 7% of the scans, and the last 0.25%.
    return (f'{{"index":{{"_id":"{number}","routing":"P{order}"}}}}\n'
            f'{{"depot":"D{int(fraction * fraction * DEPOT_COUNT)}","time":{1_767_225_600_000 + number * 20},'
            f'"event":"sorted","details":"conveyor 0 passed checkpoint {fraction}","order_reference":"O{order}"}}\n')


def write_batch(cluster: Cluster, first_number: int, deadline: float) -> None:
    """Repeats only the refused items."""
    scans = [format_scan(number) for number in range(first_number, first_number + BATCH_SIZE)]
    while scans:
        status, body = cluster.send_request("POST", "/scans/_bulk?filter_path=errors,items.*.status", "".join(scans))
        if status == 200:
            scans = [scan for scan, item in zip(scans, body["items"]) if item["index"]["status"] >= 300]
        if scans:
            if time.monotonic() > deadline + RETRY_TIMEOUT:
                raise HarnessError(f"{len(scans)} scans are still refused after LOAD_TIMEOUT={LOAD_TIMEOUT}s, with status={status}")
            time.sleep(0.02)


def load_scans(cluster: Cluster) -> int:
    """Returns the number of stored scans, which is below SCAN_COUNT if LOAD_TIMEOUT has expired."""
    deadline, scan_count = time.monotonic() + LOAD_TIMEOUT, 0
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        while scan_count < SCAN_COUNT and time.monotonic() < deadline:
            list(executor.map(lambda first_number: write_batch(cluster, first_number, deadline), range(scan_count, scan_count + BLOCK_SIZE, BATCH_SIZE)))
            scan_count += BLOCK_SIZE
    return scan_count


def measure_p99(cluster: Cluster, name: str, create_body: Callable[[], dict], hit_count: int) -> float:
    """Returns milliseconds, measured open-loop. The first search indexes the write buffers, and is not included.

    A search that still gets 429 after RETRY_TIMEOUT counts with the time until then.
    """
    def time_search(scheduled_time: float) -> float:
        time.sleep(max(0, scheduled_time - time.monotonic()))
        while (response := cluster.send_request("POST", "/scans/_search", create_body()))[0] in (429, 503) and time.monotonic() < scheduled_time + RETRY_TIMEOUT:
            time.sleep(0.02)
        status, body = response
        if status != 429 and (status != 200 or len(body["hits"]["hits"]) != hit_count):
            raise HarnessError(f"search={name} returned status={status}, expected 200 with hit_count={hit_count}: {str(body)[:300]}")
        return 1000 * (time.monotonic() - scheduled_time)

    first_latency, start_time = time_search(time.monotonic()), time.monotonic()
    with ThreadPoolExecutor(SEARCH_COUNT) as executor:
        latencies = sorted(executor.map(time_search, [start_time + index / SEARCH_RATE for index in range(SEARCH_COUNT)]))
    p99 = latencies[SEARCH_COUNT * 99 // 100]
    log_line(f"search={name} first={first_latency:.0f}ms p50={latencies[SEARCH_COUNT // 2]:.0f}ms p99={p99:.0f}ms, expected a p99 of at most {MAX_P99_MS}ms")
    return p99


def run_scenario(is_control: bool) -> bool:
    resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
    with Cluster(node_count=1, node_flags=[f"--memory-budget={MEMORY_BUDGET_MIB * (8 if is_control else 1)}MiB"]) as cluster:
        cluster.environment["GOMAXPROCS"] = "4"
        cluster.start_cluster()
        cluster.require_success("PUT", "/scans", {
            "settings": {"number_of_shards": SHARD_COUNT, "number_of_replicas": 0, "index.indexed_fields": ["order_reference", "depot,time"]},
            "mappings": {"properties": {field: {"type": field_type} for field, field_type in FIELD_TYPES.items()}}})
        cluster.wait_until_green()
        scan_count = load_scans(cluster)
        log_line(f"scan_count={scan_count} file_count={sum(len(names) for _, _, names in os.walk(cluster.nodes[0].directory))}")

        def create_order_search() -> dict:
            return {"query": {"term": {"order_reference": f"O{random.randrange(scan_count // SCANS_PER_ORDER)}"}}, "size": 100}

        def create_newest_search() -> dict:
            return {"query": {"term": {"depot": f"D{int(random.random() ** 2 * DEPOT_COUNT)}"}}, "sort": {"time": "desc"}, "size": 100}

        return max(measure_p99(cluster, "order", create_order_search, SCANS_PER_ORDER), measure_p99(cluster, "newest", create_newest_search, 100)) > MAX_P99_MS


run_repro(run_scenario)
