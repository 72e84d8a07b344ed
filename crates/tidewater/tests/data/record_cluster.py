#!/usr/bin/env python3
"""Records a release's cluster of three voters and a replica, for `recorded_clusters.rs`.

Usage: record_cluster.py TIDEWATER FORMAT

It writes `cluster-FORMAT.tar.gz` beside this script. Run it once for each released format, and never
replace an archive. The archive holds:

    n1/ n2/ n3/ r1/   the data folders, as SIGKILL left them
    addresses.json    where the nodes listened, since peer URLs are part of the membership
    backup            a backup of the final state
    answers.json      what the release answered to a list of reads, just before it was killed

Each kind of data is written twice: once into checkpoints and history segments, and once more into
the log's tail alone.
"""

import base64
import json
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

Json = dict[str, Any]

# n4 is a founder, and n3 replaces it.
HOSTS = {"n1": 1, "n2": 2, "n3": 3, "r1": 4, "n4": 5}
RECORDED = ["n1", "n2", "n3", "r1"]
QUOTA_BYTES = 200_000
COMPACTED = 3
PATIENCE_S = 60
# Long enough for an idle node to finish a checkpoint, or to write the entries that it has applied.
SETTLE_S = 3
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def b64(text: str) -> str:
    return base64.b64encode(text.encode()).decode()


EVERY_KEY = {"key": b64("\0"), "range_end": b64("\0")}


class Refused(OSError):
    """A node answered with an error."""


def retry(action: Callable[[], Json]) -> Json:
    deadline = time.monotonic() + PATIENCE_S
    while True:
        try:
            return action()
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


class Cluster:
    def __init__(self, binary: str, number: int, folder: Path) -> None:
        self.binary, self.number, self.folder = binary, number, folder
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.headers: dict[str, str] = {}

    def addresses(self, name: str) -> dict[str, str]:
        host = f"127.17.{self.number}.{HOSTS[name]}"
        return {"client": f"{host}:21379", "peer": f"{host}:21380"}

    def url(self, name: str, kind: str) -> str:
        return f"http://{self.addresses(name)[kind]}"

    def start(self, names: list[str], voters: list[str], state: str, *flags: str) -> None:
        for name in names:
            client, peer = self.url(name, "client"), self.url(name, "peer")
            command = [self.binary, "serve", f"--name={name}", f"--data-dir={name}", *flags]
            command += [f"--listen-client-urls={client}", f"--advertise-client-urls={client}"]
            command += [f"--listen-peer-urls={peer}", f"--initial-advertise-peer-urls={peer}"]
            command += [f"--quota-backend-bytes={QUOTA_BYTES}", "--bcrypt-cost=4"]
            if name in voters:
                members = ",".join(f"{voter}={self.url(voter, 'peer')}" for voter in voters)
                command += [f"--initial-cluster={members}", f"--initial-cluster-state={state}"]
            else:
                command += ["--replica-of", ",".join(self.url(voter, "peer") for voter in voters)]
            self.processes[name] = subprocess.Popen(command, cwd=self.folder)
        self.await_current()

    def await_current(self) -> None:
        retry(lambda: {name: self.call("kv/range", EVERY_KEY, name) for name in self.processes})

    def kill(self, names: list[str]) -> None:
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes.pop(name).wait()

    def open(self, path: str, body: Json, name: str = "n1") -> Any:
        url = f"{self.url(name, 'client')}/v3/{path}"
        request = urllib.request.Request(url, json.dumps(body).encode(), self.headers)
        try:
            return HTTP.open(request, timeout=PATIENCE_S)
        except urllib.error.HTTPError as error:
            raise Refused(f"{path}: {error.read().decode()}") from None

    def call(self, path: str, body: Json, name: str = "n1") -> Json:
        with self.open(path, body, name) as response:
            reply: Json = json.load(response)
        reply.pop("header", None)
        return reply

    def put(self, key: str, value: str, lease: str = "0") -> None:
        self.call("kv/put", {"key": b64(key), "value": b64(value), "lease": lease})

    def log_in(self, user: str) -> None:
        self.headers = {}
        reply = retry(lambda: self.call("auth/authenticate", {"name": user, "password": "secret"}))
        self.headers = {"Authorization": reply["token"]}

    def add_user(self, user: str) -> None:
        self.call("auth/user/add", {"name": user, "password": "secret"})
        self.call("auth/role/add", {"name": user})
        self.call("auth/user/grant", {"user": user, "role": user})


def write_as(cluster: Cluster, user: str) -> None:
    """Adds a user, who writes keys and takes leases, a lock and a leadership under its prefix."""
    cluster.add_user(user)
    permission = {"permType": "READWRITE", "key": b64(f"/{user}/"), "range_end": b64(f"/{user}0")}
    cluster.call("auth/role/grant", {"name": user, "perm": permission})
    cluster.log_in(user)
    for colour in ["red", "green", "blue"]:
        cluster.put(f"/{user}/colour", colour)
    cluster.put(f"/{user}/deleted", "soon")
    cluster.call("kv/deleterange", {"key": b64(f"/{user}/deleted")})
    kept, revoked = (cluster.call("lease/grant", {"TTL": 3600})["ID"] for _ in range(2))
    cluster.put(f"/{user}/leased", "kept", kept)
    cluster.put(f"/{user}/revoked", "soon", revoked)
    cluster.call("lease/revoke", {"ID": revoked})
    cluster.call("lock/lock", {"name": b64(f"/{user}/lock"), "lease": kept})
    campaign = {"name": b64(f"/{user}/election"), "lease": kept, "value": b64(user)}
    cluster.call("election/campaign", campaign)
    cluster.log_in("root")


def write_what_the_rules_decide(cluster: Cluster) -> None:
    """Logs transactions whose outcomes differ between formats, and must not change in a replay."""
    # etcd's Mutex finds the key of a Lock call. Only format 3 then writes that key again.
    under_lock = {"key": b64("/logged/lock/"), "range_end": b64("/logged/lock0")}
    holder = cluster.call("kv/range", under_lock)["kvs"][0]
    is_absent = {"key": holder["key"], "target": "CREATE", "create_revision": 0}
    take = {"request_put": {"key": holder["key"], "lease": holder["lease"]}}
    cluster.call("kv/txn", {"compare": [is_absent], "success": [take]})
    assert (cluster.call("kv/range", under_lock)["kvs"] != [holder]) == (cluster.number == 3)

    # Formats 1 and 2 refuse this exchange for the quota, and later formats apply it.
    large = "x" * (QUOTA_BYTES * 3 // 5)
    cluster.put("/large/old", large)
    delete = {"request_delete_range": {"key": b64("/large/old")}}
    put = {"request_put": {"key": b64("/large/new"), "value": b64(large)}}
    try:
        cluster.call("kv/txn", {"success": [delete, put]})
        assert cluster.number >= 3
    except Refused as refusal:
        assert cluster.number < 3 and "database space exceeded" in str(refusal), refusal


def answers(cluster: Cluster) -> Json:
    cluster.put("/last", "write")
    last = int(cluster.call("kv/range", {"key": b64("/last")})["kvs"][0]["mod_revision"])
    reads: list[tuple[str, Json]] = [("kv/range", EVERY_KEY)]
    reads += [("kv/range", EVERY_KEY | {"revision": at}) for at in range(COMPACTED, last)]
    reads += [(path, {}) for path in ["auth/status", "auth/user/list", "auth/role/list"]]
    reads += [(path, {}) for path in ["cluster/member/list", "lease/leases", "maintenance/hashkv"]]
    for user in ["checkpointed", "logged"]:
        reads += [("auth/user/get", {"name": user}), ("auth/role/get", {"role": user})]
        reads += [("election/leader", {"name": b64(f"/{user}/election")})]
    for lease in cluster.call("lease/leases", {})["leases"]:
        reads += [("lease/timetolive", lease | {"keys": True})]
    events: list[Json] = []
    watch = {"create_request": EVERY_KEY | {"start_revision": COMPACTED}}
    with cluster.open("watch", watch) as stream:
        while not events or int(events[-1]["kv"]["mod_revision"]) < last:
            events += json.loads(stream.readline())["result"].get("events", [])
    return {
        "reads": [
            {"path": path, "request": body, "reply": cluster.call(path, body)}
            for path, body in reads
        ],
        "watch": watch,
        "events": events,
    }


def record(cluster: Cluster) -> None:
    often = "--snapshot-count=1"
    cluster.start(["n1", "n2", "n4", "r1"], ["n1", "n2", "n4"], "new", often)
    retry(lambda: cluster.call("cluster/member/add", {"peerURLs": [cluster.url("n3", "peer")]}))
    cluster.start(["n3"], ["n1", "n2", "n3", "n4"], "existing", often)
    members = cluster.call("cluster/member/list", {})["members"]
    founder = next(member for member in members if member.get("name") == "n4")
    cluster.kill(["n4"])
    cluster.await_current()
    retry(lambda: cluster.call("cluster/member/remove", {"ID": founder["ID"]}))
    cluster.add_user("root")
    cluster.call("auth/enable", {})
    cluster.log_in("root")
    write_as(cluster, "checkpointed")
    cluster.call("kv/compaction", {"revision": COMPACTED})
    time.sleep(SETTLE_S)
    cluster.kill(RECORDED)

    cluster.start(RECORDED, RECORDED[:3], "existing")
    checkpoints = set(cluster.folder.glob("*/checkpoints/*"))
    learner = {"peerURLs": [cluster.url("n4", "peer")], "isLearner": True}
    added = retry(lambda: cluster.call("cluster/member/add", learner))
    retry(lambda: cluster.call("cluster/member/remove", {"ID": added["member"]["ID"]}))
    write_as(cluster, "logged")
    write_what_the_rules_decide(cluster)
    (cluster.folder / "answers.json").write_text(json.dumps(answers(cluster)))
    nodes = [cluster.addresses(name) for name in RECORDED]
    (cluster.folder / "addresses.json").write_text(json.dumps({"voters": 3, "nodes": nodes}))
    backup = ["backup", "backup", "--user=root:secret", "--endpoints", cluster.url("n1", "client")]
    subprocess.run([cluster.binary, *backup], cwd=cluster.folder, check=True)
    cluster.await_current()
    time.sleep(SETTLE_S)
    assert checkpoints == set(cluster.folder.glob("*/checkpoints/*")), "the log has no tail"


def main() -> None:
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    binary, number = str(Path(sys.argv[1]).resolve()), int(sys.argv[2])
    archive = Path(__file__).resolve().with_name(f"cluster-{number}.tar.gz")
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(binary, number, Path(folder))
        try:
            record(cluster)
        finally:
            cluster.kill(list(cluster.processes))
        # Log segments are mostly zeros, which a sparse archive neither stores nor unpacks.
        for file in Path(folder).rglob("*"):
            if file.stat().st_size >= 1 << 20:
                subprocess.run(["fallocate", "--dig-holes", file], check=True)
        options = ["--sparse", "--sort=name", "--owner=0", "--group=0", "--numeric-owner"]
        subprocess.run(["tar", "-czf", archive, *options, "-C", folder, "."], check=True)


if __name__ == "__main__":
    main()
