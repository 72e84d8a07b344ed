"""Locks and elections, with asyncio."""

import asyncio

from rig import LONG_TTL, PATIENCE, NodeTest, until
from tidewater import Closed, Fenced, PlainKey, TimedOut
from tidewater.aio import Grant


class LockTest(NodeTest):
    async def test_tasks_of_two_sessions_take_turns_with_rising_tokens(self) -> None:
        sessions = [await self.client.join(ttl=LONG_TTL) for _ in range(2)]
        tokens: list[int] = []

        async def count(number: int) -> None:
            async with sessions[number % 2].lock("l", timeout=PATIENCE) as grant:
                tokens.append(grant.token)
                await grant.put("n", str(int(await self.client.get("n") or 0) + 1))

        await asyncio.gather(*map(count, range(30)))
        self.assertEqual(await self.client.get("n"), "30")
        self.assertEqual(tokens, sorted(set(tokens)))

    async def test_a_try_that_fails_leaves_no_key(self) -> None:
        session = await self.client.join(ttl=LONG_TTL)
        async with session.try_lock("l") as first, session.try_lock("l") as second:
            self.assertTrue(first and first.is_held())
            self.assertIsNone(second)
            self.assertEqual(len((await self.view("l/")).snapshot().kvs), 1)
        self.assertFalse(first and first.is_held())
        self.assertIsNotNone(await session.try_acquire("l"))

    async def test_a_waiter_that_gives_up_leaves_the_queue(self) -> None:
        session = await self.client.join(ttl=LONG_TTL)
        await session.acquire("l")
        for timeout in (0, 0.0005, 0.002, 0.2):
            with self.assertRaises(TimedOut):
                await session.acquire("l", timeout=timeout)
        await self.until_count("l/", 1)
        waiter = asyncio.create_task(session.acquire("l"))
        await self.until_count("l/", 2)
        waiter.cancel()
        await self.until_count("l/", 1)

    async def test_closing_wakes_a_waiter(self) -> None:
        holder, session = [await self.client.join(ttl=LONG_TTL) for _ in range(2)]
        await holder.acquire("l")
        waiter = asyncio.create_task(session.acquire("l"))
        await self.until_count("l/", 2)
        await session.close()
        with self.assertRaises(Closed):
            await waiter

    async def test_a_refused_try_puts_no_key_that_another_could_take_for_a_holders(self) -> None:
        session = await self.client.join(ttl=LONG_TTL)
        holder = await session.acquire("tried")
        self.assertIsNone(await session.try_acquire("tried"))
        self.assertEqual(await self.client.put("next", ""), holder.token + 1)

    async def test_a_deposed_holder_is_told_and_fenced(self) -> None:
        session = await self.client.join(ttl=LONG_TTL)
        # One transaction could not read so many.
        grant, *others = await asyncio.gather(*(session.acquire(f"l{n}") for n in range(200)))
        await self.client.put("k", "held", fence=grant.fence)
        await self.client.delete(grant.fence.key)
        await grant.wait_ended()
        for write in (grant.put("k", "late"), grant.delete("k"), grant.proclaim("late")):
            with self.assertRaises(Fenced):
                await write
        self.assertEqual(await self.client.get("k"), "held")
        self.assertTrue(all(other.is_held() for other in others))

    async def test_a_waiter_that_lost_its_key_or_lease_queues_again(self) -> None:
        holder, session = [await self.client.join(ttl=LONG_TTL) for _ in range(2)]
        for take_away in (self.client.delete, self.revoke_lease_of):
            held = await holder.acquire("l")
            waiter = asyncio.create_task(session.acquire("l"))
            await self.until_count("l/", 2)
            queue = (await self.view("l/")).snapshot().kvs
            [lost] = [kv for kv in queue.values() if kv.key != held.fence.key]
            await take_away(lost.key)
            await held.release()
            grant = await waiter
            self.assertGreater(grant.token, lost.create_revision)
            await grant.release()

    async def test_a_late_copy_of_a_claim_is_deleted(self) -> None:
        session = await self.relayed.join(ttl=4)
        self.relay.keeps = lambda request: b"request_put" in request and not self.relay.kept
        await (await session.acquire("l")).release()
        before = await self.client.put("k", "")
        self.assertIn(b"200", await self.relay.deliver(self.relay.kept[0]))
        await self.until_count("l/", 0)
        self.assertEqual(await self.client.put("k", ""), before + 3)

    async def test_a_plain_key_in_the_queue_is_named(self) -> None:
        session = await self.client.join(ttl=LONG_TTL)
        await self.client.put("l/plain", "")
        with self.assertRaisesRegex(PlainKey, "l/plain"):
            await session.acquire("l")
        await self.until_count("l/", 1)


class LeaderTest(NodeTest):
    async def asyncSetUp(self) -> None:
        await super().asyncSetUp()
        self.working: list[Grant] = []

    async def work(self, grant: Grant) -> None:
        self.working.append(grant)
        try:
            await asyncio.Event().wait()
        finally:
            self.working.remove(grant)

    async def test_work_is_cancelled_in_doubt_and_resumes_with_its_token(self) -> None:
        session = await self.relayed.join(ttl=4, elections={"e": "a"})
        leading = asyncio.create_task(session.lead("e", self.work))
        await until(lambda: self.working)
        [first] = self.working
        # The node still gets the renewals, so the lease lives on.
        self.relay.loses_replies = True
        await until(lambda: not self.working)
        self.relay.loses_replies = False
        await until(lambda: self.working)
        self.assertEqual(self.working[0].token, first.token)
        self.assertFalse(first.is_held())
        leading.cancel()
        await self.until_count("e/", 0)

    async def test_closing_passes_the_lead_on_only_after_the_work(self) -> None:
        async def finish_slowly(grant: Grant) -> None:
            try:
                await self.work(grant)
            finally:
                await asyncio.sleep(0.2)
                await grant.put("k", "finished")

        session = await self.client.join(ttl=LONG_TTL)
        leading = asyncio.create_task(session.lead("e", finish_slowly))
        await until(lambda: self.working)
        await session.close()
        await leading
        self.assertEqual(await self.client.get("k"), "finished")
        self.assertIsNone((await self.view("e/")).snapshot().leader)

    async def test_observers_see_the_value_until_the_work_fails(self) -> None:
        async def fail(grant: Grant) -> None:
            self.assertEqual((await self.view("e/")).snapshot().values, {grant.fence.key: "a"})
            await grant.proclaim("b")
            leader = (await self.view("e/")).snapshot().leader
            self.assertEqual(leader and (leader.value, leader.create_revision), ("b", grant.token))
            raise TimeoutError("the work's own")

        session = await self.client.join(ttl=LONG_TTL, elections={"e": "a"})
        with self.assertRaisesRegex(TimeoutError, "own"):
            await session.lead("e", fail)
        await self.until_count("e/", 0)
