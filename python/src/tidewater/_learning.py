"""Learning of other nodes from the cluster, to fall back on when the given ones fail."""

import asyncio
import ipaddress
import random
from contextlib import suppress
from dataclasses import replace

from ._nodes import Endpoint, Nodes, parse_endpoint
from ._store import Store
from ._waiting import log
from ._wire import Json
from .errors import Rejected

# A client that was given this many has others to turn to, and does not ask while a fleet starts.
ENOUGH_ENDPOINTS = 3
# Seconds until it then asks, and between its questions.
USUAL_FIRST_WAIT, INTERVAL = 60, 300
# Each client keeps a random few edges and replicas, so that an outage does not have it dial them all.
MOST_REPLICAS = 8


async def keep_learning(store: Store, nodes: Nodes) -> None:
    wait = USUAL_FIRST_WAIT if len(nodes.given) >= ENOUGH_ENDPOINTS else 0
    while True:
        await asyncio.sleep(wait * random.uniform(0.5, 1.5))
        # Some may be among those that it was given.
        request = {"replicas": True, "most_replicas": 2 * MOST_REPLICAS}
        try:
            reply, _ = await store.call("cluster/member/list", request)
            nodes.learn(fallbacks(reply.get("members", []), nodes.given))
        except Rejected as error:
            log.debug("cannot list the nodes: %s", error)
        wait = INTERVAL


def fallbacks(members: list[Json], given: list[Endpoint]) -> list[Endpoint]:
    """Edges and replicas come first, since a fleet should keep off the voters."""
    replicas: list[Endpoint] = []
    voters: list[Endpoint] = []
    for member in random.sample(members, len(members)):
        found = filter(None, (usable(url, given) for url in member.get("clientURLs", [])))
        if (endpoint := next(found, None)) and not member.get("isLearner"):
            (voters if member.get("peerURLs") else replicas).append(endpoint)
    return replicas[:MOST_REPLICAS] + voters


def usable(url: str, given: list[Endpoint]) -> Endpoint | None:
    """Leaves out what would drop TLS, or lead to another server on the client's own machine."""
    with suppress(ValueError):
        found = parse_endpoint(url, given[0].tls)
        if all(
            bool(ours.tls) == bool(found.tls)
            and (is_local(ours) or not is_local(found))
            and ours.authority != found.authority
            for ours in given
        ):
            return replace(found, is_learnt=True)
    return None


def is_local(endpoint: Endpoint) -> bool:
    with suppress(ValueError):
        address = ipaddress.ip_address(endpoint.host)
        return address.is_loopback or address.is_unspecified
    return endpoint.host == "localhost"
