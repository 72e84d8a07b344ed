"""Closing and releasing, from wherever they are called and whatever interrupts them."""

import asyncio
import logging
import signal
import threading
from unittest.mock import patch

import tidewater
from rig import LONG_TTL, PATIENCE, NodeTest, until


class ClosingTest(NodeTest):
    async def test_closing_ends_a_join_that_waits_for_the_store(self) -> None:
        self.relay.loses_replies = True
        joining = asyncio.create_task(self.relayed.join(follow=["config/"]))
        await until(lambda: len(self.relay.requests) > 1)
        async with asyncio.timeout(PATIENCE):
            await self.relayed.close()
            with self.assertRaises(tidewater.Closed):
                await joining

    async def test_a_client_finishes_the_closing_of_a_cancelled_caller(self) -> None:
        session = await self.relayed.join(ttl=LONG_TTL, keys={"listed": ""})
        grant = await session.acquire("job")
        closing = asyncio.create_task(session.close())
        await grant.wait_ended()
        closing.cancel()
        await self.until_count("listed", 0)
        self.assertIsNotNone(await self.client.get(grant.fence.key))
        await asyncio.gather(self.relayed.close(), grant.release())
        self.assertIsNone(await self.client.get(grant.fence.key))

    async def test_a_revocation_goes_on_after_the_wait_for_it(self) -> None:
        session = await self.relayed.join(ttl=3)
        self.relay.keeps = lambda request: b"lease/revoke" in request
        await session.close()
        attempts = len(self.relay.kept)
        await until(lambda: len(self.relay.kept) > attempts)

    async def test_a_leader_that_closes_its_session_has_left_when_lead_returns(self) -> None:
        session = await self.relayed.join(ttl=LONG_TTL, keys={"listed": ""})
        await session.lead("e", lambda _: session.close())
        self.assertIsNone(await self.client.get("listed"))

    async def test_a_signal_handler_closes_the_session_of_the_thread_that_leads(self) -> None:
        with tidewater.Client(self.cluster.endpoints) as client:
            session = client.join(ttl=LONG_TTL, keys={"listed": ""})
            earlier = signal.signal(signal.SIGUSR1, lambda *_: session.close())
            self.addCleanup(signal.signal, signal.SIGUSR1, earlier)
            session.lead("e", lambda _: signal.raise_signal(signal.SIGUSR1))
            self.assertIsNone(client.get("listed"))

    async def test_an_interrupt_ends_only_the_wait_for_a_release(self) -> None:
        with tidewater.Client(self.cluster.endpoints) as client:
            grant = client.join(ttl=LONG_TTL).acquire("job")
            # The client's thread sees the release and the interrupt together.
            interrupted = threading.Event()
            client._loop._soon(interrupted.wait)
            interrupting = patch("tidewater._loop.wait", side_effect=KeyboardInterrupt)
            with interrupting, self.assertRaises(KeyboardInterrupt):
                grant.release()
            interrupted.set()
            await self.until_count("job/", 0)

    async def test_a_release_outlasts_a_password_function_that_raises(self) -> None:
        failures: list[Exception] = []

        def password() -> str:
            if failures:
                raise failures.pop()
            return "secret"

        client = self.connect(self.cluster.endpoints, user="root", password=password)
        grant = await (await client.join(ttl=LONG_TTL)).acquire("job")
        failures += [FileNotFoundError(), FileNotFoundError()]
        client._store._token = None
        with self.assertLogs("tidewater", logging.ERROR):
            await grant.release()
        self.assertIsNone(await self.client.get(grant.fence.key))
