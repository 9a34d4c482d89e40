"""A proxy delays the traffic between the nodes and the controller by 3.5 s in each direction. No document expires.

--control: the delay is 0.7 s.
"""
import asyncio, os, sys, threading, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import CONTROLLER_PORT, Cluster, log_line, poll_until, run_repro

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


def run_scenario(is_control):
    global delay
    with Cluster(controller_flags=["--advertise", f"{PROXY_ADDRESS}:{CONTROLLER_PORT}"]) as cluster:
        cluster.get_controller_addresses = lambda: f"{PROXY_ADDRESS}:{CONTROLLER_PORT}"
        threading.Thread(target=asyncio.run, args=(serve_proxy(cluster.controllers[0].host),), daemon=True).start()
        cluster.start_cluster()
        cluster.create_index("scans", retention="10s")
        for step in range(1, 41):  # A sudden delay would be a silence.
            delay = (0.7 if is_control else 3.5) * step / 40
            time.sleep(0.2)
        cluster.require_success("PUT", "/scans/_doc/scan", {})
        has_expired = bool(poll_until(lambda: cluster.send_request("GET", "/scans/_doc/scan")[0] == 404, 45, 0.5))
        log_line(f"has_expired={has_expired}, expected True")
        return not has_expired


run_repro(run_scenario)
