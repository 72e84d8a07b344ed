"""A real Kubernetes control plane, with kwok's fake nodes, through leaders' deaths and power cuts.

usage: controlplane.py BINARY WORKDIR NODES PODS API_SERVERS

Start it with `./run controlplane`, which gives it a network and a /dev/shm of its own. The last line
has the figures. It fails if a pod or an acknowledged write is lost.
"""

import http.client
import json
import os
import ssl
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from members import CLIENT_URLS, Members
from processes import kill, running, start, usage, used_since, wait

PROBE = "/api/v1/namespaces/default/configmaps/probe"
PODS_OF_A_NODE = "/api/v1/pods?fieldSelector=spec.nodeName%3Dnode-1"
SET_SIZE = 250
NODES, PODS, API_SERVERS = map(int, sys.argv[3:6])

figures: dict[str, Any] = {"nodes": NODES, "pods": PODS, "api_servers": API_SERVERS}
# The API servers sign their own certificates.
tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
local = threading.local()


def note(**values: Any) -> None:
    figures.update(values)
    print(json.dumps(values), flush=True)


def api(method: str, path: str, body: Any = None, server: int = 0) -> tuple[int, bytes]:
    kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
    connections = vars(local)
    try:
        new = http.client.HTTPSConnection("127.0.0.1", 6443 + server, context=tls, timeout=40)
        connection = connections.setdefault(str(server), new)
        headers = {"Authorization": "Bearer t", "Content-Type": kind}
        connection.request(method, path, body and json.dumps(body), headers)
        reply = connection.getresponse()
        return reply.status, reply.read()
    except (OSError, http.client.HTTPException):
        del connections[str(server)]
        return 0, b""


def all_answer(path: str) -> bool:
    return all(api("GET", path, server=server)[0] == 200 for server in range(API_SERVERS))


def create(path: str, body: Any) -> None:
    assert wait(lambda: api("POST", path, body)[0] in (201, 409), 60), path


def start_api_servers() -> None:
    flags = f"""--etcd-servers={",".join(CLIENT_URLS)} --etcd-cafile=pki/etcd/ca.crt
        --etcd-certfile=pki/apiserver-etcd-client.crt --etcd-keyfile=pki/apiserver-etcd-client.key
        --etcd-compaction-interval=45s --bind-address=127.0.0.1 --advertise-address=127.0.0.1
        --endpoint-reconciler-type=none --service-cluster-ip-range=10.0.0.0/24
        --token-auth-file=tokens.csv --authorization-mode=RBAC --service-account-issuer=test
        --service-account-key-file=pki/sa.key --service-account-signing-key-file=pki/sa.key"""
    for number in range(API_SERVERS):
        own = [f"--secure-port={6443 + number}", f"--cert-dir=pki/api{number}"]
        start(f"api{number}", "kube-apiserver", *flags.split(), *own)


def start_controllers() -> None:
    cluster = {"server": "https://127.0.0.1:6443", "insecure-skip-tls-verify": True}
    kubeconfig = {
        "apiVersion": "v1",
        "kind": "Config",
        "current-context": "c",
        "users": [{"name": "u", "user": {"token": "t"}}],
        "clusters": [{"name": "c", "cluster": cluster}],
        "contexts": [{"name": "c", "context": {"cluster": "c", "user": "u"}}],
    }
    Path("kubeconfig").write_text(json.dumps(kubeconfig))
    common = """--kubeconfig=kubeconfig --leader-elect=false --secure-port=0 --kube-api-qps=500
        --kube-api-burst=500"""
    start("kcm", "kube-controller-manager", *common.split(), "--node-monitor-grace-period=10m")
    start("scheduler", "kube-scheduler", *common.split())
    stages = [
        f"--config={file}"
        for folder in ("node/fast", "node/heartbeat-with-lease", "pod/fast")
        for file in Path(os.environ["KWOK_STAGES"], folder).glob("*.yaml")
        if file.stem != "kustomization"
    ]
    flags = "--manage-all-nodes --cidr=10.128.0.0/9 --node-lease-duration-seconds=40"
    start("kwok", "kwok", "--kubeconfig=kubeconfig", *flags.split(), *stages)


def create_node(number: int) -> None:
    size = {"cpu": "32", "memory": "256Gi", "pods": "110"}
    status = {"capacity": size, "allocatable": size}
    create("/api/v1/nodes", {"metadata": {"name": f"node-{number}"}, "status": status})


def create_replica_set(number: int) -> None:
    labels = {"app": f"a{number}"}
    env = [{"name": f"V{n}", "value": os.urandom(24).hex()} for n in range(30)]
    containers = [{"name": "c", "image": "x", "env": env}]
    template = {"metadata": {"labels": labels}, "spec": {"containers": containers}}
    spec = {"replicas": SET_SIZE, "selector": {"matchLabels": labels}, "template": template}
    path = "/apis/apps/v1/namespaces/default/replicasets"
    create(path, {"metadata": {"name": f"a{number}"}, "spec": spec})


def ready_pods() -> int:
    status, body = api("GET", "/apis/apps/v1/replicasets")
    sets = json.loads(body)["items"] if status == 200 else []
    return sum(it["status"].get("readyReplicas", 0) for it in sets)


class Probes:
    """Times writes on the first API server, and consistent lists from the last one's cache."""

    def __init__(self) -> None:
        create(PROBE.removesuffix("/probe"), {"metadata": {"name": "probe"}})
        self.samples: dict[str, list[tuple[float, float, int]]] = {"write": [], "list": []}
        self.acknowledged, self.goes_on = 0, True
        self.threads = [
            threading.Thread(target=self.run, args=(kind,), daemon=True) for kind in self.samples
        ]
        for thread in self.threads:
            thread.start()

    def run(self, kind: str) -> None:
        while self.goes_on:
            number, began = len(self.samples[kind]) + 1, time.time()
            if kind == "write":
                status, _ = api("PATCH", PROBE, {"data": {"n": str(number)}})
                self.acknowledged = number if status == 200 else self.acknowledged
            else:
                status, _ = api("GET", PODS_OF_A_NODE, server=API_SERVERS - 1)
            self.samples[kind].append((began, time.time() - began, status))
            time.sleep(0.05)

    def stop(self) -> None:
        self.goes_on = False
        for thread in self.threads:
            thread.join()

    def since(self, moment: float) -> dict[str, dict[str, int]]:
        found = {}
        for kind, samples in self.samples.items():
            rows = [(took, status) for began, took, status in samples if began + took >= moment]
            ms = sorted(round(took * 1000) for took, _ in rows) or [0]
            found[kind] = {
                "p50": ms[len(ms) // 2],
                "p99": ms[len(ms) * 99 // 100],
                "max": ms[-1],
                "failed": sum(status != 200 for _, status in rows),
            }
        return found


def kill_leader(members: Members, probes: Probes) -> dict[str, dict[str, int]]:
    time.sleep(3)
    leader, began = members.leader(), time.time()
    kill(f"n{leader}")
    time.sleep(9)
    latencies = probes.since(began)
    members.start(leader)
    assert wait(lambda: members.page(leader, "/readyz"), 60), "a member did not come back"
    return latencies


def cut_power(members: Members, returning: int) -> dict[str, float | None]:
    kill(*running)
    members.forget_memory()
    began, limit = time.time(), 120 if returning == 3 else 20
    for number in range(returning):
        members.start(number)
    start_api_servers()
    ready = wait(lambda: all(members.page(n, "/readyz") for n in range(returning)), limit, began)
    listed = ready and wait(lambda: all_answer(PODS_OF_A_NODE + "&resourceVersion=0"), 120, began)
    return {"store_s": ready, "pods_listed_s": listed}


def start_control_plane(members: Members) -> None:
    subprocess.run(["openssl", "genrsa", "-out", "pki/sa.key", "2048"], check=True)
    Path("tokens.csv").write_text("t,admin,admin,system:masters\n")
    members.found()
    start_api_servers()
    assert wait(lambda: all_answer("/readyz"), 120), "the API servers are not ready"
    start_controllers()


def rehearse(members: Members) -> None:
    start_control_plane(members)
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(create_node, range(NODES)))
    time.sleep(15)

    probes, began, before = Probes(), time.time(), usage()
    sets = PODS // SET_SIZE
    for number in range(sets):
        create_replica_set(number)
    took = wait(lambda: ready_pods() >= sets * SET_SIZE, 150, began, 1)
    note(pods_running_s=took, running=ready_pods(), burst_ms=probes.since(began))
    note(burst_use=used_since(before, time.time() - began))

    for number in range(sets, sets + max(sets // 5, 1)):
        create_replica_set(number)
    note(leader_kills_ms=[kill_leader(members, probes) for _ in range(2)], running=ready_pods())
    logs = [Path(f"api{number}.log").read_text() for number in range(API_SERVERS)]
    note(no_leader_lines=sum(log.count("etcdserver: no leader") for log in logs))
    probes.stop()

    note(power_cut=cut_power(members, 3))
    page = json.loads(api("GET", "/api/v1/pods?limit=1")[1])
    assert page["metadata"]["remainingItemCount"] + 1 >= figures["running"], "pods were lost"
    written = int(json.loads(api("GET", PROBE)[1])["data"]["n"])
    assert written >= probes.acknowledged, "a write was lost"
    note(two_of_three=cut_power(members, 2))


if __name__ == "__main__":
    Path(sys.argv[2]).mkdir()
    os.chdir(sys.argv[2])
    try:
        rehearse(Members(sys.argv[1]))
    finally:
        kill(*running)
    print(json.dumps(figures))
