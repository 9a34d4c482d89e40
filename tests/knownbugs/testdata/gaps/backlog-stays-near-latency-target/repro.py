"""Adds backlog_test.go to the tests of internal/core/flowcontrol through an overlay, and runs it in their model of a cluster.

Needs Go. --control: the latency is far below the target.
"""
import json, os, subprocess, sys, tempfile

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import HarnessError, log_line, run_repro

SCRIPT_DIRECTORY = os.path.dirname(os.path.abspath(__file__))
PACKAGE_DIRECTORY = os.path.normpath(os.path.join(SCRIPT_DIRECTORY, "../../../../../internal/core/flowcontrol"))


def run_scenario(is_control):
    test_name = "TestBacklogDrainsFarBelowTheTarget" if is_control else "TestBacklogDrainsJustAboveTheTarget"
    with tempfile.NamedTemporaryFile("w", suffix=".json") as overlay_file:
        json.dump({"Replace": {os.path.join(PACKAGE_DIRECTORY, "backlog_test.go"): os.path.join(SCRIPT_DIRECTORY, "backlog_test.go")}}, overlay_file)
        overlay_file.flush()
        output = subprocess.run(["go", "test", "-v", "-count=1", "-overlay", overlay_file.name, "-run", test_name],
                                cwd=PACKAGE_DIRECTORY, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout
    log_line(output)
    if "singles=" not in output:
        raise HarnessError(f"{test_name} has reported no result")
    return f"--- FAIL: {test_name}" in output


run_repro(run_scenario)
