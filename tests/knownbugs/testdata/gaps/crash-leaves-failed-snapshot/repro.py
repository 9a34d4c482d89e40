"""All processes crash when a policy has written a run's start record, before the control plane has its task.

--control: they crash half a second later.
"""
import glob, os, signal, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, HarnessError, log_line, run_repro

POLICY_PATH, CRASH_COUNT, ACCEPTANCE_TIMEOUT_SECONDS = "/_plugins/_sm/policies/often", 4, 60


def wait_for_start_record(repository_path: str) -> None:
    def list_records() -> set[str]:
        return set(glob.glob(repository_path + "/snapshots/*.start"))

    earlier_records, deadline = list_records(), time.monotonic() + 30
    while not list_records() - earlier_records:
        if time.monotonic() > deadline:
            raise HarnessError("no run of the policy has started within 30 s")


def run_scenario(is_control: bool) -> bool:
    with Cluster() as cluster:
        repository_path = os.path.join(cluster.directory, "backups")
        os.mkdir(repository_path)
        cluster.node_flags += ["--repository-path", repository_path]
        cluster.start_cluster()
        cluster.create_index("scans")
        cluster.require_success("PUT", "/_snapshot/backups", {"type": "fs", "settings": {"location": repository_path}})
        cluster.require_success("POST", POLICY_PATH, {"creation": {"schedule": {"cron": {"expression": "*/4 * * * * *"}}}, "snapshot_config": {"repository": "backups"}})
        processes = cluster.controllers + cluster.nodes
        for _ in range(CRASH_COUNT):
            wait_for_start_record(repository_path)
            if is_control:
                time.sleep(0.5)
            for process in processes:
                process.popen.send_signal(signal.SIGKILL)
            for process in processes:
                process.popen.wait()
                process.start_process()
            cluster.wait_until_green()
        cluster.require_success("POST", POLICY_PATH + "/_stop")
        time.sleep(ACCEPTANCE_TIMEOUT_SECONDS)
        states = [snapshot["state"] for snapshot in cluster.require_success("GET", "/_snapshot/backups/_all")["snapshots"]]
        log_line(f"{states=}")
        return "FAILED" in states


run_repro(run_scenario)
