#!/usr/bin/env python3
"""One template request is applied twice, and undoes an acknowledged deletion.

Its reply is lost, and 1,100 other administrative changes commit within its default timeout.
--control loses the same reply, but commits only 900 other changes.
"""
import os, subprocess, sys, time
from concurrent.futures import ThreadPoolExecutor
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, build_rule, run_repro, wait_until

TEMPLATE_PATH = "/_index_template/scans"


def reproduce(is_control):
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    with Cluster() as cluster, ThreadPoolExecutor(17) as executor:
        gateway, node = cluster.gateways[0], cluster.nodes[0]
        # The template's state delta exceeds one packet, and the reply follows it on the same connection.
        cluster.set_firewall_rules([build_rule(cluster.controllers, [gateway], "ip length > 1400 drop")])
        template = {"index_patterns": ["scans*"], "template": {"settings": {"retention": "10s"}, "mappings": {"_meta": {"padding": os.urandom(3000).hex()}}}}
        pending_request = executor.submit(gateway.send_request, "PUT", TEMPLATE_PATH, template, 40)
        wait_until(lambda: node.send_request("GET", TEMPLATE_PATH)[0] == 200, 10, "the first application")
        assert node.send_request("DELETE", TEMPLATE_PATH)[0] == 200
        assert node.send_request("GET", TEMPLATE_PATH)[0] == 404
        change_setting = lambda _: node.send_request("PUT", "/_cluster/settings", {"persistent": {"action.auto_create_index": "true"}})[0]
        assert set(executor.map(change_setting, range(900 if is_control else 1100))) == {200}
        assert not pending_request.done(), "the template request ended before the other changes"
        time.sleep(2)
        cluster.set_firewall_rules([])
        print("response to the only PUT:", pending_request.result())
        status = node.send_request("GET", TEMPLATE_PATH)[0]
        print(f"GET after the acknowledged deletion: status={status}, expected 404")
        assert status in (200, 404)
        return status == 200


run_repro(reproduce)
