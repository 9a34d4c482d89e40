"""Adds probe_delay_test.go to the tests of internal/core/flowcontrol through an overlay, and runs it in their model of a cluster.

Needs Go. --control: too few attempts are in flight to turn the limit on.
"""
import os, sys

SCRIPT_DIRECTORY = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, os.path.join(SCRIPT_DIRECTORY, ".."))
from cluster import run_repro
from overlay import run_overlay_test


def run_scenario(is_control):
    test_name = "TestProbeWithFewAttemptsInFlight" if is_control else "TestProbeWithManyAttemptsInFlight"
    return run_overlay_test("internal/core/flowcontrol", os.path.join(SCRIPT_DIRECTORY, "probe_delay_test.go"), test_name)


run_repro(run_scenario)
