"""Failures, moves, logins and bad input."""

import asyncio
import json
import os
import random
import signal
import socket
from contextlib import suppress
from pathlib import Path
from typing import Any
from unittest import TestCase
from unittest.mock import Mock

from rig import LONG_TTL, PATIENCE, NodeTest, dev_cluster, until
from tidewater import Client, Fence, OutcomeUnknown, Rejected, TidewaterError, TimedOut, Tls
from tidewater._failures import REFUSALS, parse_reply
from tidewater._nodes import MOST_CALLS


class CallTest(NodeTest):
    async def test_a_write_whose_connection_breaks_is_not_repeated(self) -> None:
        def hang_up(_: bytes) -> bool:
            raise ConnectionResetError

        self.relay.keeps = hang_up
        with self.assertRaises(OutcomeUnknown):
            await self.relayed.put("k", "")
        self.assertEqual(len(self.relay.requests), 1)

    async def test_a_write_that_times_out_says_whether_it_was_sent(self) -> None:
        await self.relayed.get("k")
        self.relay.loses_replies = True
        with self.assertRaises(OutcomeUnknown):
            await self.relayed.put("k", "", timeout=0.5)
        with socket.socket() as closed:
            closed.bind(("127.0.0.1", 0))
            client = self.connect([f"127.0.0.1:{closed.getsockname()[1]}"])
            with self.assertRaisesRegex(TimedOut, "the last failure was kv/txn on 127.0.0.1"):
                await client.put("k", "", timeout=1)

    async def test_a_write_that_is_refused_for_its_rate_is_repeated(self) -> None:
        self.cluster.run("limit", "set", "--prefix", "k", "--writes", "5")
        puts = [self.client.put("k", "", timeout=PATIENCE) for _ in range(15)]
        revisions = await asyncio.gather(*puts)
        self.assertEqual(max(revisions) - min(revisions), 14)

    async def test_a_frozen_node_is_left_while_writes_still_wait_for_it(self) -> None:
        cluster = self.enterContext(dev_cluster(3))
        client = self.connect(cluster.endpoints)
        await asyncio.gather(*(client.put("k", "v") for _ in range(MOST_CALLS)))
        node = await client._store._node()
        pid = cluster.pids[cluster.endpoints.index(f"http://{node.endpoint.authority}")]
        # The node's guard would close its connections, so it is frozen too.
        children = [each.read_text() for each in Path(f"/proc/{pid}/task").glob("*/children")]
        for frozen in (*map(int, " ".join(children).split()), pid):
            os.kill(frozen, signal.SIGSTOP)
            self.addCleanup(os.kill, frozen, signal.SIGCONT)
        with self.assertLogs("tidewater") as logs:
            for _ in range(MOST_CALLS):
                self.addCleanup(asyncio.create_task(client.put("w", "", timeout=LONG_TTL)).cancel)
            await asyncio.sleep(0)
            self.assertEqual(await client.get("k", timeout=PATIENCE), "v")
        self.assertIn("is silent", logs.output[0])

    async def test_a_bad_plan_is_refused(self) -> None:
        plans: list[dict[str, Any]] = [
            {"ttl": 0},
            {"ttl": 2.5},
            {"keys": {"": "v"}},
            {"keys": {"k": 1}},
            {"keys": {"e/k": ""}, "elections": {"e": ""}},
            {"elections": {"e": "", "e/f": ""}},
            {"follow": "v/"},
            {"follow": [str(n) for n in range(129)]},
        ]
        for plan in plans:
            with self.subTest(plan), self.assertRaises((ValueError, TypeError)):
                await self.relayed.join(**plan)
        self.assertEqual(self.relay.requests, [])


class LoginTest(NodeTest):
    flags = ("--auth-token=jwt,ttl=2s",)

    async def require_logins(self) -> None:
        call = self.client._store.call
        await call("auth/user/add", {"name": "root", "password": "secret"})
        await call("auth/user/grant", {"user": "root", "role": "root"})
        await call("auth/enable", {})

    async def test_a_session_outlasts_the_switch_to_logins_and_its_tokens(self) -> None:
        password = Mock(return_value="secret")
        client = self.connect(self.cluster.endpoints, user="root", password=password, stale_after=2)
        session = await client.join(ttl=LONG_TTL, follow=["k"])
        grant = await session.acquire("l")
        await self.require_logins()
        await until(lambda: password.call_count >= 3)
        await grant.put("k", "v")
        await until(lambda: session.views["k"].snapshot().kvs)
        self.assertTrue(grant.is_held())

    async def test_a_renewal_does_not_wait_for_another_calls_lost_login(self) -> None:
        await self.require_logins()
        client = self.connect([self.relay.endpoint], user="root", password="secret")
        await client.join(ttl=8)
        self.relay.keeps = lambda request: b"authenticate" in request and not self.relay.kept
        client._store._token = None
        waiting = asyncio.create_task(client.put("k", "v", timeout=LONG_TTL))
        self.addCleanup(waiting.cancel)
        await until(lambda: self.relay.kept)
        self.relay.requests.clear()
        await until(lambda: sum(b"keepalive" in each for each in self.relay.requests) >= 2)

    async def test_a_wrong_or_missing_password_is_rejected(self) -> None:
        await self.require_logins()
        with self.assertRaisesRegex(Rejected, "invalid user ID or password"):
            await self.connect(self.cluster.endpoints, user="root", password="wrong").join()
        with self.assertRaisesRegex(Rejected, "user name is empty"):
            await self.client.get("k")


class InputTest(TestCase):
    def test_bad_settings_are_refused(self) -> None:
        for endpoint in ("", "host", "host:port", "host:99999", "ftp://host:1", "host:1/v3", "[:1"):
            with self.subTest(endpoint), self.assertRaisesRegex(ValueError, "an endpoint must"):
                Client(endpoint)
        self.assertRaisesRegex(ValueError, "at least one", Client, [])
        self.assertRaisesRegex(ValueError, "with TLS", Client, "http://host:1", tls=Tls())
        self.assertRaisesRegex(ValueError, "password", Client, "host:1", user="root")
        self.assertRaisesRegex(ValueError, "test_calls.py", Tls, __file__)
        self.assertRaisesRegex(ValueError, "positive", Fence, "key", 0)

    def test_any_reply_is_parsed_or_raises_one_of_the_packages_errors(self) -> None:
        draw = random.Random(1)

        def value(depth: int) -> object:
            if depth and draw.random() < 0.7:
                fields = ["header", "result", "error", "code", "grpc_code", "message"]
                return {name: value(depth - 1) for name in draw.sample(fields, draw.randrange(5))}
            return draw.choice([None, 3, 14, 1e999, "", "error", [], REFUSALS[0]])

        for _ in range(20_000):
            body = json.dumps(value(3)).encode()[: draw.choice([None, None, draw.randrange(40)])]
            headers = {"retry-after": draw.choice(["", "1", "-1", "²", "9" * 5000])}
            with suppress(TidewaterError):
                reply = parse_reply(draw.choice([200, 400, 502]), headers, body)
                self.assertIsInstance(reply["header"], dict)
