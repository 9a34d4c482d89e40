"""recover-cluster runs on diverged histories. One node of the rejected history is lost, and the other has not saved its state.

--control: that node has saved it. --promote: drain the other nodes afterwards, and read from its copy.
Needs strace, which delays the save.
"""
import os, shutil, subprocess, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, HarnessError, log_line, read_file, run_repro, wait_until

ORIGINAL_COUNT, FORK_COUNT = 20, 100


def write_when_available(node, prefix, count):
    for number in range(count):
        wait_until(lambda: node.send_request("PUT", f"/scans/_doc/{prefix}-{number}?timeout=1s", {})[0] in (200, 201), 30, f"a write through {node.name}", 0.005)
    return [f"{prefix}-{number}" for number in range(count)]


def list_missing(cluster, identifiers):
    documents = cluster.require_success("POST", "/scans/_mget", {"ids": identifiers})["docs"]
    return [document["_id"] for document in documents if not document.get("found")]


def get_term(node, identifier):
    return node.send_request("GET", f"/scans/_doc/{identifier}")[1].get("_primary_term")


def run_scenario(is_control):
    with Cluster(node_count=5, controller_count=1) as cluster:
        cluster.start_cluster()
        cluster.create_index("scans", replica_count=4)
        common_ids = write_when_available(cluster.nodes[0], "common", 10)
        time.sleep(3)
        controller, primary = cluster.controllers[0], cluster.find_primary("scans")
        unsaved, saved, *forked = [node for node in cluster.nodes if node is not primary]
        controller.kill_process()
        shutil.copytree(controller.directory, controller.directory + ".image")
        cluster.crash_processes([primary, *forked])
        state_files = {path: read_file(path) for path in unsaved.list_files("cluster-state.*")}
        if not is_control:
            paths = [argument for number in (0, 1) for argument in ("-P", f"{unsaved.directory}/cluster-state.{number}")]
            cluster.commands.append(subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-p", str(unsaved.popen.pid), *paths,
                                                      "-e", "trace=pwrite64", "-e", "inject=pwrite64:delay_enter=4s"]))
            time.sleep(0.5)
        controller.start_process()
        original_ids = write_when_available(saved, "original", ORIGINAL_COUNT)
        log_line("term of the original history:", get_term(saved, original_ids[-1]))
        if is_control:
            time.sleep(2)
        unsaved.kill_process()
        if not is_control and any(read_file(path) != data for path, data in state_files.items()):
            return None
        time.sleep(2)
        cluster.crash_processes([controller, saved])

        controller.restore_image()
        for process in [controller, *forked]:
            process.start_process()
        fork_ids = write_when_available(forked[0], "fork", FORK_COUNT)
        log_line("term of the fork:", get_term(forked[0], fork_ids[-1]))
        time.sleep(2)
        cluster.restart_controllers_empty()
        for node in (primary, unsaved):
            node.start_process()
        arguments = ["recover-cluster", "--controllers", cluster.get_controller_addresses()]
        cluster.print_command(*arguments, "--accept-data-loss")
        wait_until(lambda: "4 of 5 copies are in sync" in cluster.run_command("status")[1], 30, "4 in-sync copies")
        cluster.print_command("status", line_count=25)
        log_line(f"unsaved={unsaved.name} saved={saved.name} old_primary={primary.name} primary={cluster.find_primary('scans').name}")
        verify_status = cluster.print_command("verify")[0]
        missing_ids = list_missing(cluster, common_ids + fork_ids)
        log_line(f"{len(missing_ids)} documents of the followed history are missing")
        exited = [node.name for node in cluster.nodes if node is not saved and not node.is_running()]
        log_line(f"exited={exited}")
        for node in cluster.nodes:
            if node.name in exited:
                log_line(node.read_log()[-600:])
        if "--promote" in sys.argv:
            for node in cluster.nodes:
                if node not in (unsaved, saved):
                    cluster.run_command("drain", node.name, timeout=3)
            time.sleep(3)
            log_line("primary", cluster.find_primary("scans").name, "missing", list_missing(cluster, common_ids + fork_ids))
        return bool(verify_status or missing_ids or exited)


def run_attempts(is_control):
    for _ in range(15):
        if (has_bug := run_scenario(is_control)) is not None:
            return has_bug
    raise HarnessError("the node saved its state before its crash in every attempt")


run_repro(run_attempts)
