#!/usr/bin/env python3
"""One of the directories that `salvage` reads has lost both catalog files. The export must still have every readable document."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
import signal
from cluster import Cluster, HarnessError, flip_bit, read_file, run_repro

DOCUMENT_COUNT = 2000


def run_scenario(is_control):
    with Cluster(node_count=3) as cluster:
        cluster.start_cluster()
        cluster.create_index("scans")
        cluster.write_documents("scans", map(str, range(DOCUMENT_COUNT)), padding_size=200)
        cluster.require_success("POST", "/scans/_forcemerge")
        cluster.signal_processes(cluster.nodes, signal.SIGTERM)
        catalog_paths = cluster.nodes[0].list_files("engine/catalog*")
        if len(catalog_paths) != 2:
            raise HarnessError(f"catalog_paths={catalog_paths}, expected two")
        for path in catalog_paths[:1] if is_control else catalog_paths:
            flip_bit(path, os.path.getsize(path) // 2)
        output_path = os.path.join(cluster.directory, "shard.jsonl")
        directory_flags = [argument for node in cluster.nodes for argument in ("--data-dir", node.directory)]
        exit_status, _ = cluster.print_command("salvage", "--shard-id", 1, *directory_flags, "--output", output_path)
        line_count = read_file(output_path).count(b"\n") if os.path.exists(output_path) else 0
        return line_count < DOCUMENT_COUNT, f"salvage exited with {exit_status} and wrote {line_count} of {DOCUMENT_COUNT} documents"


run_repro(run_scenario)
