"""Calls and watches on etcd3gw that move from node to node."""

import json
import logging
import random
import socket
import time
from base64 import b64decode, b64encode
from collections.abc import Callable, Iterator
from threading import Event, Lock, Thread
from typing import Any
from urllib.parse import urlparse

import requests
from etcd3gw import exceptions
from etcd3gw.client import Etcd3Client
from etcd3gw.exceptions import Etcd3Exception
from requests.adapters import HTTPAdapter

Json = dict[str, Any]
log = logging.getLogger("tidewater")

# Another attempt may succeed after these. The call may have been applied.
PASSING = (
    exceptions.ConnectionFailedError,
    exceptions.ConnectionTimeoutError,
    exceptions.InternalServerError,
    requests.RequestException,
)
# A watch that has been quiet for this many seconds is opened again, since its node may be dead.
QUIET = 6.0
# The timeout of the read that follows. Together they leave a silent node within 10 s.
BRIEF = 2.5
# Codes of refusals. The second is for a limit, or for lack of space.
LEASE_GONE, EXHAUSTED = 5, 8
# The header in which a restored cluster names its generation, as text that sorts by age.
GENERATION = "tidewater-generation"


class Stopped(Exception):
    """The caller stopped waiting for the store."""


def encode(text: str) -> str:
    return b64encode(text.encode()).decode()


def decode_key(field: str) -> str:
    """Keeps keys apart that differ in bytes which are not UTF-8, as os.fsdecode does."""
    return b64decode(field).decode(errors="surrogateescape")


def decode(field: str) -> str:
    return b64decode(field).decode(errors="replace")


def range_of(name: str) -> Json:
    """A name that ends in a slash is a prefix. Any other is one key."""
    if name.endswith("/"):
        return {"key": encode(name), "range_end": encode(name[:-1] + "0")}
    return {"key": encode(name)}


def code_of(error: Etcd3Exception) -> int | None:
    try:
        return int(json.loads(error.detail_text or "")["code"])
    except (ValueError, KeyError, TypeError):
        return None


def pause(longest: float = 0.5) -> float:
    return random.uniform(longest / 5, longest)


def repeat(step: Callable[[], None], stop: Event) -> None:
    """Runs a step again and again on a thread of its own."""

    def run() -> None:
        while not stop.is_set():
            try:
                step()
            except Stopped:
                return
            except Exception:
                log.exception("%s failed, and will be repeated", step.__qualname__)
                stop.wait(pause())

    Thread(target=run, daemon=True).start()


def raise_for_proxy(reply: requests.Response, **_: object) -> None:
    """A proxy's 502 says that it reached no node. etcd3gw would take it for a refusal."""
    if reply.status_code == 502:
        reply.raise_for_status()


def address_of(name: str, turn: int) -> str:
    """One of the nodes that a name stands for. Left to itself, a socket always takes the first."""
    try:
        found = socket.getaddrinfo(name, None, type=socket.SOCK_STREAM)
    except OSError:
        return name
    addresses = sorted({(family, str(address[0])) for family, _, _, _, address in found})
    # One address in each family is one node.
    if len(addresses) == len(dict(addresses)):
        return name
    return addresses[turn % len(addresses)][1]


class Dialler(HTTPAdapter):  # type: ignore[misc, unused-ignore]
    """Connects to the address that has been chosen for a name. The certificate must have the name."""

    def __init__(self) -> None:
        super().__init__()
        self.addresses: dict[str, str] = {}

    def build_connection_pool_key_attributes(self, *args: Any, **kwargs: Any) -> Any:
        server, settings = super().build_connection_pool_key_attributes(*args, **kwargs)
        name = server["host"]
        tls = {"server_hostname": name} if server["scheme"] == "https" else {}
        return {**server, "host": self.addresses.get(name, name)}, {**settings, **tls}

    def add_headers(self, request: requests.PreparedRequest, **_: Any) -> None:
        request.headers["Host"] = urlparse(request.url or "").netloc


class Store:
    def __init__(
        self, endpoints: list[str], ca: str | None = None, cert: tuple[str, str] | None = None
    ) -> None:
        """`ca` names the authority's file, and `cert` those of a certificate and its key."""
        self._nodes = [urlparse(endpoint) for endpoint in endpoints]
        if not self._nodes or not all(node.hostname and node.port for node in self._nodes):
            raise ValueError(f"endpoints must be URLs with ports, not {endpoints}")
        random.shuffle(self._nodes)
        self._turn, self._resolved_turn = random.randrange(1 << 30), -1
        self._http, self._dialler = requests.Session(), Dialler()
        self._http.mount("http://", self._dialler)
        self._http.mount("https://", self._dialler)
        # Otherwise REQUESTS_CA_BUNDLE would replace `ca`.
        self._http.trust_env = False
        self._http.verify, self._http.cert = ca or True, cert
        self._http.hooks["response"].extend([raise_for_proxy, self._note_generation])
        self._http.headers[GENERATION], self._generation_lock = "", Lock()

    def _note_generation(self, reply: requests.Response, **_: object) -> None:
        """Calls carry the newest generation seen, so a cluster that it superseded refuses them."""
        with self._generation_lock:
            newest = str(self._http.headers[GENERATION])
            self._http.headers[GENERATION] = max(newest, reply.headers.get(GENERATION, ""))

    def _client(self, turn: int, timeout: float) -> Etcd3Client:
        node = self._nodes[turn % len(self._nodes)]
        host, port = node.hostname or "", node.port or 0
        if turn > self._resolved_turn:
            self._dialler.addresses[host] = address_of(host, turn // len(self._nodes))
            self._resolved_turn = turn
        # However long an answer may take, a machine that is down gets 3 s.
        timeouts: Any = (min(timeout, 3), timeout)
        return Etcd3Client(
            host, port, node.scheme, timeout=timeouts, api_path="/v3/", session=self._http
        )

    def _leave(self, turn: int) -> None:
        """Threads that fail on the same node move on by one between them."""
        self._turn = max(self._turn, turn + 1)

    def call(
        self, path: str, request: Json, stop: Event, timeout: float = 5, longest: float = 30
    ) -> tuple[Json, float]:
        """Repeats a call until it is answered. Returns the reply, and when its request was sent.

        The link may be slow, so each timeout in a row makes the next longer, up to `longest`.
        """
        began, patience = now(), timeout
        while not stop.is_set():
            turn, sent = self._turn, now()
            client = self._client(turn, patience)
            try:
                reply = client.post(client.get_url(path), json=request)
                if "error" not in reply:
                    return reply, sent
                problem = reply["error"]
            except PASSING as error:
                problem = getattr(error, "detail_text", error)
            log.warning("%s on %s: %s", path, client.base_url, problem)
            self._leave(turn)
            timed_out = now() >= sent + patience
            patience = max(timeout, min(patience * 1.5, longest)) if timed_out else timeout
            # A call with a short timeout is in a hurry, for a while.
            stop.wait(pause(min(timeout / 4, 0.5)) if now() < began + 5 * timeout else pause())
        raise Stopped

    def try_once(self, path: str, request: Json, timeout: float) -> Json:
        """An attempt beside those of `call`. The reply is empty if it fails."""
        client = self._client(self._turn, timeout)
        try:
            return dict(client.post(client.get_url(path), json=request))
        except (Etcd3Exception, requests.RequestException):
            return {}

    def watch(self, watches: list[Json], quiet: float = QUIET) -> Iterator[Json]:
        """Yields the responses of one stream, until it fails or goes quiet.

        One with the watch id -1 says that all have reached the revision in its header. The stream
        may fail without a sign, so follow it with a call, which leaves a silent node.
        """
        url, began = self._client(self._turn, quiet).get_url("watch"), now()
        asks = [{"create_request": watch} for watch in watches] + [{"progress_request": {}}]
        body = "\n".join(map(json.dumps, asks))
        problem: object = "the stream ended"
        try:
            with self._http.post(url, body, stream=True, timeout=quiet) as reply:
                reply.raise_for_status()
                for line in filter(None, reply.iter_lines(chunk_size=None)):
                    result = json.loads(line).get("result")
                    if not result or result.get("canceled"):
                        problem = line
                        break
                    yield result
        except requests.RequestException as error:
            if now() >= began + quiet:
                return
            problem = error
        log.warning("watch on %s: %s", url, problem)
        time.sleep(pause())


def now() -> float:
    """Seconds on a clock that counts a suspend, where the system has one."""
    return time.clock_gettime(getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC))
