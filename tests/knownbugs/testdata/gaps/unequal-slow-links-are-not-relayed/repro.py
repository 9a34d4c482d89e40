"""The links from several primaries to a gateway have different RATES, in Mbit/s. Two other nodes could relay, but reads time out.

--control limits every link to 2 Mbit/s. Needs tc (htb, u32) and its own network namespace.
"""
import collections, concurrent.futures, os, socket, subprocess, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, HarnessError, Process, log_line, run_repro, wait_until

RATES, ROUND_COUNT = os.environ.get("RATES", "1,2,5,10").split(","), 100


def limit_link_rates(rates_by_source, destination):
    if [name for _, name in socket.if_nameindex() if name.startswith(("eth", "en"))]:
        raise HarnessError("the network namespace has an Ethernet interface, expected a private namespace")
    commands = ["ip link set lo mtu 1500 gso_max_segs 2", "tc qdisc add dev lo root handle 1: htb"]
    for number, (source, rate) in enumerate(rates_by_source.items(), 1):
        commands += [f"tc class add dev lo parent 1: classid 1:{number} htb rate {rate}mbit burst 16k cburst 16k quantum 1500",
                     f"tc filter add dev lo parent 1: protocol ip u32 match ip src {source.host} match ip dst {destination.host} flowid 1:{number}"]
    for command in commands:
        subprocess.run(command.split(), check=True)


def run_scenario(is_control):
    with Cluster(node_count=len(RATES) + 2) as cluster:
        cluster.start_cluster()
        gateway = Process(cluster, "gateway", "g1")
        gateway.start_process("--source-ip", gateway.host)
        wait_until(lambda: gateway.send_request("GET", "/_syncset/ready")[0] == 200, 30, "the gateway")
        rates_by_index = {f"scans-{number}": "2" if is_control else rate for number, rate in enumerate(RATES)}
        for index in rates_by_index:
            cluster.create_index(index)
            wait_until(lambda: gateway.send_request("PUT", f"/{index}/_doc/signature", {"image": os.urandom(100_000).hex()})[0] in (200, 201), 10, "a write")
        time.sleep(1)
        limit_link_rates({cluster.find_primary(index): rate for index, rate in rates_by_index.items()}, gateway)

        def read_document(index):
            return index, gateway.send_request("GET", f"/{index}/_doc/signature")[0]

        with concurrent.futures.ThreadPoolExecutor(ROUND_COUNT * len(RATES)) as executor:
            futures = [time.sleep(0.2 / len(RATES)) or executor.submit(read_document, index) for index in list(rates_by_index) * ROUND_COUNT]
        failure_counts = collections.Counter(index for index, status in (future.result() for future in futures) if status != 200)
        log_line(f"failed reads of {ROUND_COUNT}:", ", ".join(f"{cluster.find_primary(index).name} at {rate} Mbit/s: {failure_counts[index]}" for index, rate in rates_by_index.items()))
        return bool(failure_counts)


run_repro(run_scenario)
