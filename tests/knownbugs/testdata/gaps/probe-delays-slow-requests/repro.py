"""Adds probe_delay_test.go to the tests of internal/core/flowcontrol through an overlay, and runs it in their model of a cluster.

Needs Go. --control: too few attempts are in flight to turn the limit on.
"""
import json, os, subprocess, sys, tempfile

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import HarnessError, log_line, run_repro

SCRIPT_DIRECTORY = os.path.dirname(os.path.abspath(__file__))
PACKAGE_DIRECTORY = os.path.normpath(os.path.join(SCRIPT_DIRECTORY, "../../../../../internal/core/flowcontrol"))


def run_scenario(is_control):
    test_name = "TestProbeWithFewAttemptsInFlight" if is_control else "TestProbeWithManyAttemptsInFlight"
    with tempfile.NamedTemporaryFile("w", suffix=".json") as overlay_file:
        json.dump({"Replace": {os.path.join(PACKAGE_DIRECTORY, "probe_delay_test.go"): os.path.join(SCRIPT_DIRECTORY, "probe_delay_test.go")}}, overlay_file)
        overlay_file.flush()
        output = subprocess.run(["go", "test", "-v", "-count=1", "-overlay", overlay_file.name, "-run", test_name],
                                cwd=PACKAGE_DIRECTORY, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout
    log_line(output)
    if "result=" not in output:
        raise HarnessError(f"{test_name} has reported no result")
    return f"--- FAIL: {test_name}" in output


run_repro(run_scenario)
