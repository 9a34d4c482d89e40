"""The write of one document is accepted, and then each search that reads it gets a 400.

The three cases are many dates in an unknown time zone, a large value in deeply nested arrays, and many aggregated values.
--control: each document has a hundredth of that size.
"""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, HarnessError, log_line, run_repro

MAPPINGS = {"properties": {"depot": {"type": "keyword"}, "time": {"type": "date"}, "weight": {"type": "long"}}}
DATE_COUNT, NESTED_SIZE, NESTING_DEPTH, VALUE_COUNT = 20_000, 8_000_000, 98, 70_000


def build_cases(size_divisor):
    """Returns the document's member and the search's options, by case."""
    dates = ",".join(f'"2026-01-07T14:15Unknown/Zone{number}"' for number in range(DATE_COUNT // size_divisor))
    nested_value = "[" * NESTING_DEPTH + '"' + "x" * (NESTED_SIZE // size_divisor) + '"' + "]" * NESTING_DEPTH
    return {
        "unknown-zone": (f'"time":[{dates}]', {"sort": ["time"]}),
        "deep-nesting": (f'"time":{nested_value}', {"sort": ["time"]}),
        "many-values": (f'"weight":{list(range(VALUE_COUNT // size_divisor))}', {"aggs": {"weights": {"terms": {"field": "weight"}}}}),
    }


def run_scenario(is_control):
    with Cluster(node_count=1) as cluster:
        cluster.start_cluster()
        failure_count = 0
        for index, (member, options) in build_cases(100 if is_control else 1).items():
            cluster.require_success("PUT", f"/{index}", {"settings": {"number_of_shards": 1, "number_of_replicas": 0, "index.indexed_fields": ["depot,time"]}, "mappings": MAPPINGS})
            search = {"query": {"term": {"depot": "Oslo"}}, "_source": False, **options}
            cluster.require_success("PUT", f"/{index}/_doc/normal", {"depot": "Oslo", "time": 1, "weight": 1})
            cluster.require_success("POST", f"/{index}/_search", search)
            cluster.require_success("PUT", f"/{index}/_doc/outlier", f'{{"depot":"Oslo",{member}}}')
            status, body = cluster.send_request("POST", f"/{index}/_search", search, 60)
            if status not in (200, 400):
                raise HarnessError(f"case={index}: status={status}, expected 200 or 400: {body}")
            log_line(f"case={index}: status={status}, expected 200", body["error"]["reason"][:100] if status == 400 else "")
            failure_count += status == 400
        return failure_count > 0


run_repro(run_scenario)
