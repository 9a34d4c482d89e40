"""Each page of an unsorted scroll in a secondary index costs over a third of the CPU time of counting all its matches.

--control: the scroll is sorted by the entry's last field.
"""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, HarnessError, log_line, read_file, run_repro

DOCUMENT_COUNT, BATCH_SIZE, PAGE_SIZE, REQUEST_COUNT, MAX_COST_RATIO = 100_000, 5000, 10, 50, 1 / 3
QUERY = {"term": {"depot": "Oslo"}}


def read_cpu_ticks(process):
    fields = read_file(f"/proc/{process.popen.pid}/stat").rpartition(b")")[2].split()
    return int(fields[11]) + int(fields[12])


def run_scenario(is_control):
    with Cluster(node_count=1) as cluster:
        cluster.start_cluster()
        cluster.require_success("PUT", "/scans", {"settings": {"number_of_shards": 1, "number_of_replicas": 0, "index.indexed_fields": ["depot,time"]},
                                                  "mappings": {"properties": {"depot": {"type": "keyword"}, "time": {"type": "date"}}}})
        for offset in range(0, DOCUMENT_COUNT, BATCH_SIZE):
            cluster.require_success("POST", "/scans/_bulk", "".join(f'{{"index":{{"_id":"{number}"}}}}\n{{"depot":"Oslo","time":{number}}}\n' for number in range(offset, offset + BATCH_SIZE)))
        page = cluster.require_success("POST", "/scans/_search?scroll=1m", {"query": QUERY, "size": PAGE_SIZE} | ({"sort": ["time"]} if is_control else {}))
        initial_ticks = read_cpu_ticks(cluster.nodes[0])
        for _ in range(REQUEST_COUNT):
            if (match_count := cluster.require_success("POST", "/scans/_count", {"query": QUERY})["count"]) != DOCUMENT_COUNT:
                raise HarnessError(f"match_count={match_count}, expected {DOCUMENT_COUNT}")
        count_ticks = read_cpu_ticks(cluster.nodes[0]) - initial_ticks
        for _ in range(REQUEST_COUNT):
            page = cluster.require_success("POST", "/_search/scroll", {"scroll": "1m", "scroll_id": page["_scroll_id"]})
            if len(page["hits"]["hits"]) != PAGE_SIZE:
                raise HarnessError(f"a page has {len(page['hits']['hits'])} hits, expected {PAGE_SIZE}")
        page_ticks = read_cpu_ticks(cluster.nodes[0]) - initial_ticks - count_ticks
        log_line(f"page_ticks={page_ticks} and count_ticks={count_ticks} for {REQUEST_COUNT} requests each, expected a ratio of at most {MAX_COST_RATIO:.2f}")
        return page_ticks > MAX_COST_RATIO * count_ticks


run_repro(run_scenario)
