"""Promotes a base copy beside a verified log copy in the cluster's state machine, and classifies a replaced write.

Needs Go. --control: a verified member is promoted instead.
"""
import os, sys

SCRIPT_DIRECTORY = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, os.path.join(SCRIPT_DIRECTORY, ".."))
from cluster import run_repro
from overlay import run_overlay_test


def run_scenario(is_control):
    test_name = "TestSuffixAfterPromotionOfAMember" if is_control else "TestSuffixAfterPromotionOfABaseCopy"
    return run_overlay_test("internal/core/cluster", os.path.join(SCRIPT_DIRECTORY, "base_promotion_test.go"), test_name)


run_repro(run_scenario)
