"""Three members of a store, started by kubeadm's manifests and joined as `kubeadm join` does."""

import http.client
import json
import os
import re
import shutil
import ssl
import subprocess
import time
from pathlib import Path
from typing import Any

from processes import start, wait

ADDRESSES = ["192.0.2.1", "192.0.2.2", "192.0.2.3"]
CLIENT_URLS = [f"https://{address}:2379" for address in ADDRESSES]


def kubeadm(number: int, *phase: str) -> str:
    work = Path.cwd()
    soon = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 3600))
    Path("kubeadm.yaml").write_text(f"""apiVersion: kubeadm.k8s.io/v1beta4
kind: InitConfiguration
localAPIEndpoint: {{advertiseAddress: {ADDRESSES[number]}}}
nodeRegistration: {{name: n{number}, criSocket: "unix://{work}/none.sock"}}
---
apiVersion: kubeadm.k8s.io/v1beta4
kind: ClusterConfiguration
kubernetesVersion: v1.34.3
certificatesDir: {work}/pki
etcd:
  local:
    dataDir: {work}/data{number}
    serverCertSANs: {json.dumps(ADDRESSES)}
    peerCertSANs: {json.dumps(ADDRESSES)}
    extraEnvs: [{{name: ETCD_FOUND_BEFORE, value: "{soon}"}}]
""")
    command = ["kubeadm", "init", "phase", *phase, "--config", "kubeadm.yaml"]
    env = os.environ | {"KUBEADM_INIT_DRYRUN_DIR": str(work)}
    return subprocess.check_output(command, text=True, env=env)


class Members:
    def __init__(self, binary: str) -> None:
        Path("bin").mkdir()
        Path("bin/etcd").symlink_to(binary)
        for address in ADDRESSES:
            subprocess.run(["ip", "address", "add", address, "dev", "lo"], check=True)
        for certificate in ["etcd-ca", "etcd-server", "etcd-peer", "apiserver-etcd-client"]:
            kubeadm(0, "certs", certificate)
        self.manifests = [kubeadm(number, "etcd", "local", "--dry-run") for number in range(3)]
        self.tls = ssl.create_default_context(cafile="pki/etcd/ca.crt")
        self.tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
        self.tls.load_cert_chain("pki/apiserver-etcd-client.crt", "pki/apiserver-etcd-client.key")

    def start(self, number: int) -> None:
        # The members share one loopback, so each has an address of its own there.
        manifest = self.manifests[number].replace("127.0.0.1", f"127.0.0.{number + 1}")
        flags = re.findall(r"- (--.*)", manifest)
        if number > 0:
            peers = [f"n{n}=https://{ADDRESSES[n]}:2380" for n in range(number + 1)]
            flags += ["--initial-cluster=" + ",".join(peers), "--initial-cluster-state=existing"]
        env = dict(re.findall(r'- name: (ETCD_\w+)\n *value: "(.*)"', manifest))
        start(f"n{number}", "bin/etcd", *flags, env=env)

    def found(self) -> None:
        self.start(0)
        assert wait(lambda: self.page(0, "/readyz"), 60), "the first member is not ready"
        for number in (1, 2):
            learner = {"peerURLs": [f"https://{ADDRESSES[number]}:2380"], "isLearner": True}
            added = self.insist("add", learner)
            self.start(number)
            self.insist("promote", {"ID": added["member"]["ID"]})

    def insist(self, change: str, request: dict[str, Any]) -> Any:
        for _ in range(120):
            connection = http.client.HTTPSConnection(ADDRESSES[0], 2379, context=self.tls)
            connection.request("POST", f"/v3/cluster/member/{change}", json.dumps(request))
            reply = connection.getresponse()
            if reply.status == 200:
                return json.load(reply)
            time.sleep(0.5)
        raise RuntimeError(f"cannot {change} a member: {reply.read()!r}")

    def page(self, number: int, path: str) -> str:
        try:
            connection = http.client.HTTPConnection(f"127.0.0.{number + 1}", 2381, timeout=1)
            connection.request("GET", path)
            reply = connection.getresponse()
            return reply.read().decode() if reply.status == 200 else ""
        except (OSError, http.client.HTTPException):
            return ""

    def leader(self) -> int:
        return next(n for n in range(3) if "\netcd_server_is_leader 1" in self.page(n, "/metrics"))

    def forget_memory(self) -> None:
        """Drops what a reboot would: the restart notes and the page cache."""
        for notes in Path("/dev/shm").glob("tidewater-*"):
            shutil.rmtree(notes)
        for path in Path().glob("data?/**/*"):
            if path.is_file():
                with path.open("rb") as file:
                    os.fsync(file)
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
