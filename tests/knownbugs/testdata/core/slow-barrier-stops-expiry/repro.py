#!/usr/bin/env python3
"""A proxy delays the traffic between the nodes and the controller by DELAY (0.7) seconds in each direction.
The cluster serves writes, but no document expires. --control has a delay of 0.3 s.
"""
import asyncio, os, sys, threading, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import CONTROLLER_PORT, Cluster, run_repro

PROXY_ADDRESS, delay = "127.21.4.1", 0


async def forward_bytes(reader, writer):
    loop = asyncio.get_running_loop()
    try:
        while data := await reader.read(65536):
            loop.call_later(delay, writer.write, data)
    except OSError:
        pass
    loop.call_later(delay, writer.close)


async def serve_proxy(controller_address):
    async def handle_connection(reader, writer):
        controller_reader, controller_writer = await asyncio.open_connection(controller_address, CONTROLLER_PORT)
        await asyncio.gather(forward_bytes(reader, controller_writer), forward_bytes(controller_reader, writer))
    await (await asyncio.start_server(handle_connection, PROXY_ADDRESS, CONTROLLER_PORT)).serve_forever()


def detect_bug(is_control):
    global delay
    cluster = Cluster(3, 1, 0, flags={"controller": ["--advertise", f"{PROXY_ADDRESS}:{CONTROLLER_PORT}"]})
    cluster.controller_addresses = f"{PROXY_ADDRESS}:{CONTROLLER_PORT}"
    threading.Thread(target=asyncio.run, args=(serve_proxy(cluster.controllers[0].address),), daemon=True).start()
    with cluster:
        cluster.create_index("scans", number_of_shards=1, retention="10s")
        node, final_delay = cluster.nodes[0], 0.3 if is_control else float(os.environ.get("DELAY", 0.7))
        for step in range(1, 21):  # A sudden delay would be a silence.
            delay = final_delay * step / 20
            time.sleep(0.2)
        assert node.send_request("PUT", "/scans/_doc/scan", {})[0] == 201
        start_time = time.time()
        while (status := node.send_request("GET", "/scans/_doc/scan")[0]) != 404 and time.time() - start_time < 35:
            time.sleep(0.5)
        print(f"status={status} at age={time.time() - start_time:.1f}s, write_status={node.send_request('PUT', '/scans/_doc/other', {})[0]}")
        print(cluster.run_command("status")[1])
        return status == 200


run_repro(detect_bug)
