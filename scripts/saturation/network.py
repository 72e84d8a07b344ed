"""A network namespace for each machine, joined by wire.c. Nothing leads out of them."""

import fcntl
import os
import signal
import struct
import subprocess
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .cases import Case
from .limits import Group

SUBNET, MTU = "10.14.0", 9000
CLIENT_PORT, PEER_PORT, METRICS_PORT = 2379, 2380, 2381
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000
WIRE_WEIGHT = 64


@dataclass(frozen=True)
class Machine:
    name: str
    number: int
    # A process in its network namespace.
    holder: int

    @property
    def host(self) -> str:
        return f"{SUBNET}.{self.number + 1}"

    def enter(self) -> list[str]:
        """Returns the words that run a command on it."""
        return ["nsenter", f"--net=/proc/{self.holder}/ns/net"]


@dataclass(frozen=True)
class Traffic:
    """What has passed one machine's link, both ways."""

    packets: int
    bytes: int
    drops: int
    # Writes that wait together for a full link count as one.
    writes_received: int


def spawn(cleanup: ExitStack, command: list[str], **options: Any) -> subprocess.Popen[str]:
    """Starts a process, which `cleanup` kills with all that it has started."""
    process = subprocess.Popen(command, start_new_session=True, text=True, **options)

    def kill() -> None:
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()

    cleanup.callback(kill)
    return process


class Network:
    def __init__(
        self, names: list[str], case: Case, folder: Path, group: Group, cleanup: ExitStack
    ) -> None:
        self._cleanup = cleanup
        self._devices: list[int] = []
        self.watcher = self._plug_in("watcher", os.getpid())
        self.machines = {name: self._plug_in(name, self._hold_namespace()) for name in names}
        source, program = Path(__file__).with_name("wire.c"), folder / "wire"
        subprocess.run(["cc", "-O2", "-o", program, source, "-lm"], check=True)
        settings = [case.round_trip_ms / 2, case.queue_ms, case.peer_packet_cost, PEER_PORT]
        words = map(str, [program, *settings, case.seed, *self._devices])
        self.wire = spawn(
            cleanup,
            [*group.child("wire", WIRE_WEIGHT).enter(), *words],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            pass_fds=self._devices,
        )

    def limit(self, machine: Machine, units_per_s: int, loss: float) -> None:
        print(machine.number, units_per_s, loss, file=self.wire.stdin, flush=True)

    def read(self) -> tuple[float, int, dict[str, Traffic]]:
        """Returns how late the wire has been in all, over how many packets, and the traffic."""
        print("?", file=self.wire.stdin, flush=True)
        assert self.wire.stdout
        late_s, *rest = self.wire.stdout.readline().split()
        delivered, *counts = map(int, rest)
        traffic = {
            name: Traffic(*counts[4 * machine.number : 4 * machine.number + 4])
            for name, machine in self.machines.items()
        }
        return float(late_s), delivered, traffic

    def _hold_namespace(self) -> int:
        # With the usual range, each dial gets slow once a machine has used 14,000 ports.
        ports = "echo 2400 65535 >/proc/sys/net/ipv4/ip_local_port_range"
        hold = ["unshare", "--net", "sh", "-c", f"{ports}; echo; exec sleep infinity"]
        holder = spawn(self._cleanup, hold, stdout=subprocess.PIPE)
        assert holder.stdout
        holder.stdout.readline()
        return holder.pid

    def _plug_in(self, name: str, holder: int) -> Machine:
        machine = Machine(name, len(self._devices), holder)
        device = os.open("/dev/net/tun", os.O_RDWR)
        self._cleanup.callback(os.close, device)
        self._devices.append(device)
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN | IFF_NO_PI))
        subprocess.run(["ip", "link", "set", "dev", name, "netns", str(holder)], check=True)
        commands = [
            f"addr add {machine.host}/24 dev {name}",
            f"link set dev {name} mtu {MTU} txqueuelen 20000 up",
            "link set dev lo up",
        ]
        batch = [*machine.enter(), "ip", "-batch", "-"]
        subprocess.run(batch, input="\n".join(commands), text=True, check=True)
        return machine
