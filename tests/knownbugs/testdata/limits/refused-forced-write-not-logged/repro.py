"""A gateway with write:scans refuses an administrator's bulk item with version_type=force, and logs no line.

--control: the refused request is DELETE /scans.
"""
import json, os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, HarnessError, run_repro, wait_until

USER_NAME = "scans-administrator"


def check_bug(is_control):
    with Cluster(node_count=1, is_secure=True) as cluster:
        cluster.create_index("scans", shard_count=1, replica_count=0)
        user = cluster.create_user(USER_NAME, "admin:scans")
        gateway = cluster.add_gateway(["write:scans"])
        bulk_body = json.dumps({"index": {"_id": "1", "version": 5, "version_type": "force"}}) + "\n{}\n"
        method, path, body = ("DELETE", "/scans", None) if is_control else ("POST", "/scans/_bulk", bulk_body)
        status, response = cluster.send_request(gateway, method, path, body, user=user)
        if status != 403:
            raise HarnessError(f"{method} {path}: status={status}, expected 403: {response}")
        is_logged = wait_until(lambda: USER_NAME in gateway.read_log(), 3)
        print(f"{method} {path}: is_logged={is_logged}, expected True")
        return not is_logged


run_repro(check_bug)
