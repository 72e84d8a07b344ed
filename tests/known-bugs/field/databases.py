"""Unchanged Patroni and PostgreSQL on a cluster of the rig. Needs `patroni` and `pg_ctl` on PATH."""

import json
import os
import shutil
import subprocess
from pathlib import Path

import rig

NOBODY = 65534
BIN = Path(shutil.which("pg_ctl")).resolve().parent
rig.DIR.chmod(0o755)


class Database:
    def __init__(self, number, nodes, etcd3=(), **settings):
        self.name, self.host = f"pg{number}", f"{rig.NET}.{100 + number}"
        self.home = rig.DIR / self.name
        self.home.mkdir()
        os.chown(self.home, NOBODY, NOBODY)
        self.log = rig.DIR / f"{self.name}.log"
        config = {
            "scope": "ledger",
            "name": self.name,
            "restapi": {"listen": f"{self.host}:8008", "connect_address": f"{self.host}:8008"},
            "etcd3": {"hosts": [f"{it.host}:{rig.CLIENT_PORT}" for it in nodes], **dict(etcd3)},
            "bootstrap": {"dcs": settings or {"ttl": 30}, "initdb": ["no-sync", "data-checksums"]},
            "postgresql": {
                "listen": f"{self.host}:5432",
                "connect_address": f"{self.host}:5432",
                "bin_dir": str(BIN),
                "data_dir": str(self.home / "data"),
                "pgpass": str(self.home / "pgpass"),
                "use_pg_rewind": True,
                "pg_hba": [f"host {what} all 127.0.0.0/8 trust" for what in ("all", "replication")],
                "parameters": {"unix_socket_directories": "", "shared_buffers": "16MB"},
                "authentication": {
                    "superuser": {"username": "postgres"},
                    "replication": {"username": "copier"},
                },
            },
        }
        (self.home / "patroni.yml").write_text(json.dumps(config))

    def start(self):
        with open(self.log, "a") as out:
            self.process = subprocess.Popen(
                ["patroni", "patroni.yml"],
                cwd=self.home,
                stdin=subprocess.DEVNULL,
                stdout=out,
                stderr=out,
                user=NOBODY,
                group=NOBODY,
                env={"PATH": os.environ["PATH"]},
            )
        rig.children.append(self.process)
        return self

    def sql(self, statement):
        """The output, or None if the statement failed."""
        target = f"host={self.host} user=postgres connect_timeout=2"
        try:
            done = subprocess.run(
                [BIN / "psql", target, "-Atc", statement],
                capture_output=True,
                text=True,
                timeout=4,
                check=False,
            )
        except subprocess.TimeoutExpired:
            return None
        return done.stdout.strip() if done.returncode == 0 else None

    def is_primary(self):
        return self.sql("select pg_is_in_recovery()") == "f"
