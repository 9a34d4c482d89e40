"""A gateway never acknowledges an alias change that its certificate allows, if an index outside its grants has that alias.

The two cases are a creation whose template has the alias, and then a removal by a pattern that matches it.
--control: the gateway's certificate also covers the other index.
"""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import PASSWORD, Cluster, HarnessError, Process, log_line, poll_until, run_repro

ATTEMPT_COUNT, SETTINGS = 2, {"number_of_shards": 1, "number_of_replicas": 0}


def send_with_retries(gateway, method, path, body):
    """Returns whether one of ATTEMPT_COUNT attempts is acknowledged."""
    for attempt in range(ATTEMPT_COUNT):
        status, response = gateway.send_request(method, f"{path}?timeout=2s", body, user="tenant")
        log_line(f"{method} {path}: status={status} {str(response)[:45]}")
        if attempt == 0 and status != 200:
            raise HarnessError(f"status={status}, expected 200: {response}")
        if status == 200 and response["acknowledged"]:
            return True
    return False


def run_scenario(is_control):
    with Cluster(node_count=1) as cluster:
        gateway = Process(cluster, "gateway", "g1")
        grants = ["admin:tenant-*"] + (["admin:other"] if is_control else [])
        gateway.flags = ["--tls-dir", cluster.create_certificate("gateway-tls", [gateway], "--gateway", *(f"--grant={grant}" for grant in grants))]
        cluster.enable_tls()
        cluster.start_cluster()
        cluster.require_success("PUT", "/_syncset/users/tenant", {"password": PASSWORD, "grants": ["admin:tenant-*"]})
        cluster.require_success("PUT", "/_index_template/shared", {"index_patterns": ["tenant-1", "other"], "template": {"settings": SETTINGS, "aliases": {"tenant-all": {}}}})
        cluster.require_success("PUT", "/other")
        cluster.require_success("PUT", "/tenant-2", {"settings": SETTINGS, "aliases": {"tenant-own": {}}})
        gateway.start_process()
        if not poll_until(lambda: gateway.send_request("GET", "/", user="tenant")[0] == 200, 30):
            raise HarnessError(f"the gateway is not ready after timeout=30s:\n{gateway.read_log()[-1000:]}")
        is_creation_acknowledged = send_with_retries(gateway, "PUT", "/tenant-1", None)
        is_removal_acknowledged = send_with_retries(gateway, "POST", "/_aliases", {"actions": [{"remove": {"index": "tenant-2", "alias": "tenant-*"}}]})
        return not (is_creation_acknowledged and is_removal_acknowledged)


run_repro(run_scenario)
