"""Joining, registration and views, with asyncio."""

import asyncio
from typing import Any
from unittest.mock import patch

from rig import LONG_TTL, NodeTest, until
from tidewater import Registration, Snapshot, TimedOut


class SessionTest(NodeTest):
    async def test_join_takes_two_round_trips(self) -> None:
        self.relay.loses_replies = True
        joining = asyncio.create_task(self.relayed.join(follow=["v/"]))
        await until(lambda: {b"/v3/lease/grant", b"/v3/kv/txn"} == set(self.calls()))
        joining.cancel()
        self.relay.loses_replies = False
        self.relay.requests.clear()
        keys, elections = {"a": "", "b": ""}, {"e": "", "f": ""}
        await self.relayed.join(ttl=LONG_TTL, keys=keys, follow=["v/", "w"], elections=elections)
        self.assertCountEqual(self.calls(), [b"/v3/lease/grant", b"/v3/kv/txn", b"/v3/kv/txn"])

    def calls(self) -> list[bytes]:
        paths = [request.split()[1] for request in self.relay.requests]
        return [path for path in paths if path not in (b"/v3/watch", b"/v3/kv/range")]

    async def test_a_join_that_fails_takes_its_keys_back(self) -> None:
        def lose_the_reply_to_a_put(request: bytes) -> bool:
            self.relay.loses_replies = b"request_put" in request
            return False

        self.relay.keeps = lose_the_reply_to_a_put
        joining = asyncio.create_task(self.relayed.join(ttl=LONG_TTL, keys={"s/a": ""}))
        await self.until_count("s/", 1)
        joining.cancel()
        await self.until_count("s/", 0)

    async def test_keys_come_back_until_they_are_deregistered(self) -> None:
        keys = {f"s/{n}": "here" for n in range(300)}
        session = await self.client.join(ttl=LONG_TTL, keys=keys)
        for take_away in (self.client.delete, self.revoke_lease_of):
            await take_away("s/7")
            await self.until_count("s/", 300)
            await until(lambda: session.registration() is Registration.LISTED)
        async with session.lock("l") as grant:
            await session.deregister()
            self.assertIs(session.registration(), Registration.UNLISTED)
            await self.revoke_lease_of(grant.fence.key)
        await session.acquire("l")
        self.assertEqual((await self.view("s/")).snapshot().values, {})

    async def test_a_late_put_does_not_undo_deregistering(self) -> None:
        session = await self.relayed.join(ttl=LONG_TTL, keys={"s/a": ""})
        self.relay.keeps = lambda request: b"request_put" in request
        deleted_at = await self.client.delete("s/a")
        await until(lambda: self.relay.kept)
        await session.deregister()
        view = await self.view("s/")
        await self.relay.deliver(self.relay.kept[0])
        await until(lambda: view.snapshot().revision > deleted_at and not view.snapshot().kvs)

    async def test_deregistering_hears_out_a_put_in_flight(self) -> None:
        session = await self.relayed.join(ttl=LONG_TTL, keys={"s/a": ""})
        registrar, may_put = session._registrar, asyncio.Event()
        transact, calls = registrar.store.transact, []

        async def put_after_the_deletion(operations: list[Any], call: Any = None) -> Any:
            calls.append(kind := "put" if call else "other")
            if kind == "other":
                answers = await transact(operations)
                may_put.set()
                return answers
            await may_put.wait()
            answers = await transact(operations)
            calls.append("applied")
            return answers

        with patch.object(registrar.store, "transact", put_after_the_deletion):
            await self.client.delete("s/a")
            await until(lambda: "put" in calls)
            await session.deregister()
        self.assertIn("applied", calls)
        self.assertIsNone(await self.client.get("s/a"))

    async def test_the_newer_of_two_instances_keeps_their_key(self) -> None:
        older = await self.client.join(ttl=LONG_TTL, keys={"/services/s/a": "old:1"})
        newer = await self.client.join(ttl=LONG_TTL, keys={"/services/s/a": "new:1"})
        await until(lambda: older.registration() is Registration.REPLACED)
        self.assertIn("new:1", self.cluster.run("discover", "s"))
        await newer.close()
        await until(lambda: older.registration() is Registration.LISTED)
        self.assertIn("old:1", self.cluster.run("discover", "s"))

    async def test_a_session_that_is_cut_off_says_so(self) -> None:
        session = await self.relayed.join(ttl=3, keys={"a": ""}, follow=["v/"])
        seen: list[Snapshot] = []
        session.views["v/"].on_change(seen.append)
        self.relay.loses_replies = True
        await self.client.put("v/x", "missed")
        await until(lambda: seen[-1].is_stale and session.registration() is Registration.IN_DOUBT)
        with self.assertRaises(TimedOut):
            await session.try_acquire("l", timeout=0.1)
        self.relay.loses_replies = False
        await until(lambda: not seen[-1].is_stale)
        self.assertEqual(seen[-1].values, {"v/x": "missed"})


class ViewTest(NodeTest):
    async def test_a_slow_reader_skips_to_the_latest_state(self) -> None:
        async with await self.client.follow(["v/", "w"]) as views:
            updates = views["v/"].updates()
            first = await anext(updates)
            for key in ("w2", "w", "v/\udcfe", "v/\udcff"):
                await self.client.put(key, "é\udc80")
            await until(lambda: len(views["v/"].snapshot().kvs) == 2 and views["w"].snapshot().kvs)
            self.assertEqual(list((await anext(updates)).kvs), ["v/\udcfe", "v/\udcff"])
            self.assertEqual(first.values, {})
        self.assertIsNone(await anext(updates, None))
        self.assertEqual(views["w"].snapshot().values, {"w": "é\udc80"})

    async def test_only_its_own_cancellation_ends_a_callbacks_calls(self) -> None:
        callers = []

        async def await_worker(snapshot: Snapshot) -> None:
            callers.append(asyncio.current_task())
            worker = asyncio.get_running_loop().create_future()
            if not snapshot.kvs:
                worker.cancel()
            await worker

        with self.assertLogs("tidewater", "ERROR") as logs:
            stop = (await self.view("k")).on_change(await_worker)
            await until(lambda: logs.output)
        await self.client.put("k", "v")
        await until(lambda: len(callers) == 2)
        stop()
        await until(lambda: callers[1] and callers[1].cancelled())

    async def test_a_callback_that_fails_is_called_again(self) -> None:
        async def fail(snapshot: Snapshot) -> None:
            raise RuntimeError(snapshot.values)

        with self.assertLogs("tidewater", "ERROR") as logs:
            stop = (await self.view("k")).on_change(fail)
            await until(lambda: logs.output)
            await self.client.put("k", "second")
            await until(lambda: "second" in logs.output[-1])
            stop()
