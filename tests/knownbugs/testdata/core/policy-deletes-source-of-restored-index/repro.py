"""A restored index loses a shard before its first snapshot. After accept-data-loss, the policy deletes the source snapshot.

--control loses a shard of the original index, without a restore.
"""
import os, shutil, sys, tempfile, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, run_repro, wait_until


def require_success(process, method, path, body=None):
    status, response = process.send_request(method, path, body, 60)
    assert status in (200, 201), f"{method} {path} returned status={status}: {response}"
    return response


def write_documents(process, index, count):
    lines = [line for number in range(count) for line in ({"index": {"_id": str(number)}}, {"number": number})]
    assert not require_success(process, "POST", f"/{index}/_bulk", lines)["errors"]


def reproduce(is_control):
    with tempfile.TemporaryDirectory() as repository, Cluster(gateway_count=0, flags={"node": ["--repository-path", repository]}) as cluster:
        list_snapshots = lambda: [row["snapshot"] for row in require_success(cluster, "GET", "/_snapshot/backups/_all")["snapshots"] if row["state"] == "SUCCESS"]
        cluster.create_index("scans", number_of_shards=3, number_of_replicas=0)
        write_documents(cluster, "scans", 900)
        require_success(cluster, "PUT", "/_snapshot/backups", {"type": "fs", "settings": {"location": repository + "/backups"}})
        require_success(cluster, "POST", "/_plugins/_sm/policies/frequent", {"creation": {"schedule": {"cron": {"expression": "*/20 * * * * *"}}},
                        "deletion": {"condition": {"max_count": 1}}, "snapshot_config": {"repository": "backups"}})
        source = wait_until(list_snapshots, 40, "the first snapshot")[0]
        if not is_control:
            require_success(cluster, "DELETE", "/scans")
            require_success(cluster, "POST", f"/_snapshot/backups/{source}/_restore?wait_for_completion=true")
        assert require_success(cluster, "GET", "/scans/_count")["count"] == 900
        node = cluster.get_primary("scans")
        node.stop()
        shutil.rmtree(node.data_directory)
        node.start()
        wait_until(lambda: node.send_request("GET", "/_syncset/ready")[0] == 200, 30, "readiness")
        result = cluster.run_command("accept-data-loss", "--index", "scans", "--shard", "0", "--node", node.name, "--allow-empty-primary")
        assert result[0] == 0, result
        wait_until(lambda: set(list_snapshots()) - {source}, 50, "the next snapshot")
        time.sleep(6)
        document_counts = {}
        for number, name in enumerate(list_snapshots()):
            require_success(cluster, "POST", f"/_snapshot/backups/{name}/_restore?wait_for_completion=true", {"rename_pattern": ".+", "rename_replacement": f"restored-{number}"})
            document_counts[name] = require_success(cluster, "GET", f"/restored-{number}/_count")["count"]
        print(f"source={source} document_counts={document_counts}, expected 900 in at least one")
        return 900 not in document_counts.values()


run_repro(reproduce)
