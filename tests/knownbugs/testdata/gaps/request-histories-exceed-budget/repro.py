"""Fills the request histories of one node with 3,000 copies, and measures their memory.

Needs Go. --control: the node has 375 copies.
"""
import os, sys

SCRIPT_DIRECTORY = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, os.path.join(SCRIPT_DIRECTORY, ".."))
from cluster import run_repro
from overlay import run_overlay_test


def run_scenario(is_control):
    test_name = "TestHistoryMemoryOfFewCopies" if is_control else "TestHistoryMemoryOfManyCopies"
    return run_overlay_test("internal/core/replication", os.path.join(SCRIPT_DIRECTORY, "history_memory_test.go"), test_name)


run_repro(run_scenario)
