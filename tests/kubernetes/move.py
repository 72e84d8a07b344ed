"""A real Kubernetes control plane moves from etcd to Tidewater, with its API servers running.

usage: move.py ETCD WORKDIR NODES PODS API_SERVERS TIDEWATER

Start it with `./run move`. The last line has the figures. It fails if a pod, an acknowledged write or a
watch's event is lost.
"""

import asyncio
import http.client
import json
import os
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import controlplane as plane
from members import ADDRESSES, CLIENT_URLS, Members
from processes import kill, running, start, wait

TIDEWATER = sys.argv[6]
BALANCER_PORT, ETCD_PORT, TIDEWATER_PORT = 4379, 2379, 3379
SWITCHED = Path("switched")
LOGIN = [
    "--cacert=pki/etcd/ca.crt",
    "--cert=pki/apiserver-etcd-client.crt",
    "--key=pki/apiserver-etcd-client.key",
]


async def balance() -> None:
    """Stands for a load balancer, with an address for each member."""

    async def copy(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
        try:
            while data := await source.read(1 << 16):
                sink.write(data)
                await sink.drain()
        finally:
            sink.close()

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        port = TIDEWATER_PORT if SWITCHED.exists() else ETCD_PORT
        try:
            back, forth = await asyncio.open_connection(writer.get_extra_info("sockname")[0], port)
            await asyncio.gather(copy(reader, forth), copy(back, writer))
        except OSError:
            writer.close()

    await (await asyncio.start_server(serve, ADDRESSES, BALANCER_PORT)).serve_forever()


def urls(port: int) -> list[str]:
    return [f"https://{address}:{port}" for address in ADDRESSES]


def member_flags(number: int) -> list[str]:
    peers = ",".join(f"t{n}={url}" for n, url in enumerate(urls(TIDEWATER_PORT + 1)))
    client, peer = urls(TIDEWATER_PORT)[number], urls(TIDEWATER_PORT + 1)[number]
    return f"""--name=t{number} --data-dir=data-t{number} --initial-cluster={peers}
        --listen-client-urls={client} --advertise-client-urls={client}
        --listen-peer-urls={peer} --initial-advertise-peer-urls={peer}
        --cert-file=pki/etcd/server.crt --key-file=pki/etcd/server.key
        --trusted-ca-file=pki/etcd/ca.crt --client-cert-auth
        --peer-cert-file=pki/etcd/peer.crt --peer-key-file=pki/etcd/peer.key
        --peer-trusted-ca-file=pki/etcd/ca.crt --peer-client-cert-auth""".split()


def move(*action: str) -> list[str]:
    sides = [f"--etcd={','.join(urls(ETCD_PORT))}", f"--endpoints={','.join(urls(TIDEWATER_PORT))}"]
    return [TIDEWATER, "move", *action, "--json", *sides, *LOGIN]


def watch_probe(seen: list[int]) -> None:
    """One watch through an API server, which is never opened again."""
    connection = http.client.HTTPSConnection("127.0.0.1", 6443, context=plane.tls)
    path = plane.PROBE.removesuffix("/probe") + "?watch=1&fieldSelector=metadata.name%3Dprobe"
    connection.request("GET", path, headers={"Authorization": "Bearer t"})
    for line in connection.getresponse():
        seen.append(int(json.loads(line)["object"].get("data", {}).get("n", 0)))


def rehearse(members: Members) -> None:
    threading.Thread(target=asyncio.run, args=(balance(),), daemon=True).start()
    CLIENT_URLS[:] = urls(BALANCER_PORT)
    plane.start_control_plane(members)
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(plane.create_node, range(plane.NODES)))
    sets = plane.PODS // plane.SET_SIZE
    for number in range(sets // 2):
        plane.create_replica_set(number)
    probes, seen = plane.Probes(), list[int]()
    threading.Thread(target=watch_probe, args=(seen,), daemon=True).start()

    begun = json.loads(subprocess.check_output(move("begin", "etcd.db")))
    for number in range(3):
        follow = [f"--follow={begun['etcd_cluster']}", f"--epoch={begun['epoch']}"]
        subprocess.check_output([TIDEWATER, "import", "etcd.db", *follow, *member_flags(number)])
        start(f"t{number}", TIDEWATER, "serve", *member_flags(number))
    start("follow", *move("follow", "--timeout=60s"))
    assert wait(lambda: plane.ready_pods() >= sets // 2 * plane.SET_SIZE, 150, pause=1)
    plane.note(status=json.loads(subprocess.check_output(move("status"))))

    for number in range(sets // 2, sets):
        plane.create_replica_set(number)
    pids = " ".join(str(running[f"n{number}"].pid) for number in range(3))
    began = time.time()
    done = subprocess.check_output(move("cut-over", f"--switch=touch {SWITCHED}; kill -9 {pids}"))
    plane.note(cut_over=json.loads(done))
    assert wait(lambda: plane.ready_pods() >= sets * plane.SET_SIZE, 150, pause=1), (
        "pods are missing"
    )
    before = probes.acknowledged
    assert wait(lambda: probes.acknowledged > before + 20, 60), "writes do not go on"
    probes.stop()
    plane.note(probes_ms=probes.since(began), running=plane.ready_pods())

    written = {n + 1 for n, (_, _, status) in enumerate(probes.samples["write"]) if status == 200}
    assert wait(lambda: seen[-1] >= probes.acknowledged, 30), "the watch has stopped"
    assert {n for n in written if n >= seen[0]} <= set(seen), "a write or an event was lost"
    assert seen == sorted(set(seen)), "an event came twice, or out of order"
    assert plane.all_answer("/readyz")


if __name__ == "__main__":
    Path(sys.argv[2]).mkdir()
    os.chdir(sys.argv[2])
    try:
        rehearse(Members(sys.argv[1]))
    finally:
        kill(*running)
    print(json.dumps(plane.figures))
