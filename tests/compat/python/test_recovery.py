"""Passing troubles in the program and around it, which must end nothing for good."""

import asyncio
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from threading import Barrier, Event
from typing import Any
from unittest.mock import patch
from urllib.parse import urlsplit

from rig import LONG_TTL, PATIENCE, NodeTest, until
from tidewater import Client, Closed, Fenced, Grant, OutcomeUnknown, Stopped, TimedOut, aio
from tidewater._failures import Failure, parse_reply
from tidewater._wire import encode, key_value


def found(*addresses: str) -> list[tuple[object, ...]]:
    return [
        (socket.AF_INET6 if ":" in each else socket.AF_INET, 0, 0, "", (each, 0))
        for each in addresses
    ]


class RecoveryTest(NodeTest):
    def named(self) -> aio.Client:
        node, look_up = urlsplit(self.cluster.endpoints[0]), socket.getaddrinfo
        self.enterContext(
            patch(
                "socket.getaddrinfo",
                lambda _, *rest, **named: look_up(node.hostname, *rest, **named),
            )
        )
        return self.connect([f"store.test:{node.port}"])

    async def test_a_key_without_a_lease_is_no_leader(self) -> None:
        await self.client.put("e/previous", "nobody")
        self.assertIsNone((await self.view("e/")).snapshot().leader)

    async def test_a_view_takes_no_half_of_a_revision(self) -> None:
        view = await self.view("v/")
        revision = view.snapshot().revision
        kvs = [{"key": encode(key), "mod_revision": revision + 1} for key in ("v/a", "v/b")]
        with (
            patch("tidewater._views.key_value", side_effect=[key_value(kvs[0]), MemoryError]),
            self.assertRaises(MemoryError),
        ):
            view._apply([{"kv": kv} for kv in kvs])
        self.assertEqual((view.snapshot().values, view.snapshot().revision), ({}, revision))

    async def test_a_starting_node_has_applied_nothing(self) -> None:
        with self.assertRaises(Failure) as raised:
            parse_reply(503, {}, b'{"code": 14, "message": "this node is starting"}')
        self.assertTrue(raised.exception.is_refusal)

    async def test_addresses_outlast_the_name_server(self) -> None:
        client = self.named()
        await client.put("k", "v")
        with patch("socket.getaddrinfo", side_effect=socket.gaierror):
            (await client._store._node()).close_idle()
            await client._store._nodes._resolve()
            self.assertEqual(await client.get("k"), "v")

    async def test_names_do_not_wait_for_the_default_threads(self) -> None:
        loop, done = asyncio.get_running_loop(), Event()
        loop.set_default_executor(ThreadPoolExecutor(1))
        self.addCleanup(done.set)
        loop.run_in_executor(None, done.wait)
        self.assertIsNone(await self.named().get("k"))

    async def test_an_address_of_each_family_is_a_node_of_its_own(self) -> None:
        nodes = self.named()._store._nodes
        with patch("socket.getaddrinfo", return_value=found("::1", "127.0.0.1")):
            await nodes.current()
        self.assertEqual({node.address for node in nodes._order}, {"::1", "127.0.0.1"})

    async def test_a_node_on_which_a_call_times_out_is_left(self) -> None:
        client = self.connect([self.relay.endpoint, *self.cluster.endpoints])
        nodes = client._store._nodes
        await nodes.current()
        nodes._order.sort(key=lambda node: node.endpoint.authority != self.relay.endpoint)
        slow, self.relay.loses_replies = await nodes.current(), True
        with self.assertRaises(TimedOut):
            await client.get("k", timeout=2)
        self.assertIsNot(await nodes.current(), slow)

    async def test_one_search_passes_over_many_silent_nodes(self) -> None:
        silent = [self.enterContext(socket.create_server(("127.0.0.1", 0))) for _ in range(8)]
        ports = [each.getsockname()[1] for each in silent]
        client = self.connect([*(f"127.0.0.1:{port}" for port in ports), *self.cluster.endpoints])
        nodes = client._store._nodes
        await nodes.current()
        nodes._order.sort(key=lambda node: node.endpoint.port not in ports)
        first = await nodes.current()
        # A busy node may miss a knock.
        async with asyncio.timeout(PATIENCE):
            while await nodes.current() is first:
                await nodes._leave_if_silent(first)
        self.assertNotIn((await nodes.current()).endpoint.port, ports)

    async def test_a_leader_stands_again_after_a_group_of_fenced_writes(self) -> None:
        tokens = []

        async def work(grant: aio.Grant) -> None:
            tokens.append(grant.token)
            if len(tokens) == 1:
                try:
                    await self.client.delete(grant.fence.key)
                    await asyncio.Event().wait()
                except asyncio.CancelledError:
                    raise ExceptionGroup("writes", [Fenced()]) from None

        await (await self.client.join(ttl=LONG_TTL)).lead("e", work)
        self.assertEqual(len(tokens), 2)

    async def test_a_leader_stands_again_after_a_task_group_has_failed(self) -> None:
        tokens = []

        async def fail() -> None:
            raise TimedOut

        async def work(grant: aio.Grant) -> None:
            tokens.append(grant.token)
            if len(tokens) == 1:
                with self.assertRaises(ExceptionGroup):
                    async with asyncio.TaskGroup() as group:
                        group.create_task(fail())
                await self.client.delete(grant.fence.key)
                await asyncio.Event().wait()

        await (await self.client.join(ttl=LONG_TTL)).lead("e", work)
        self.assertEqual(len(tokens), 2)

    async def test_a_worker_stays_when_recalled_work_raises_stopped(self) -> None:
        session = self.enterContext(Client(self.cluster.endpoints)).join(ttl=LONG_TTL)
        owned, taken, stop = set[int](), set[int](), Event()

        def work(number: int, _: Grant, stopping: Event) -> None:
            owned.add(number)
            stopping.wait()
            owned.remove(number)
            raise Stopped

        async def take(number: int, _: aio.Grant) -> None:
            taken.add(number)

        worker = asyncio.create_task(
            asyncio.to_thread(session.assign, "p", 2, work, gather=0, stop=stop)
        )
        self.addCleanup(stop.set)
        await until(lambda: len(owned) == 2)
        await (await self.client.join(ttl=LONG_TTL)).assign("p", 2, take)
        await until(lambda: len(owned) == 2 or worker.done())
        self.assertEqual((len(taken), worker.done()), (1, False))
        stop.set()
        await worker

    async def test_assign_raises_a_failure_of_work_that_it_has_stopped(self) -> None:
        session = self.enterContext(Client(self.cluster.endpoints)).join(ttl=LONG_TTL)
        stop = Event()

        def work(_number: int, _grant: Grant, stopping: Event) -> None:
            stop.set()
            stopping.wait()
            raise OSError("the save failed")

        with self.assertRaisesRegex(OSError, "the save failed"):
            await asyncio.to_thread(session.assign, "p", 1, work, gather=0, stop=stop)

    async def test_a_failure_of_stopping_work_does_not_swallow_a_cancellation(self) -> None:
        session, began = await self.client.join(ttl=LONG_TTL), asyncio.Event()

        async def work(_number: int, _grant: aio.Grant) -> None:
            began.set()
            try:
                await asyncio.Event().wait()
            finally:
                raise OSError("the save failed")

        worker = asyncio.create_task(session.assign("p", 1, work, gather=0))
        await began.wait()
        worker.cancel()
        await asyncio.wait([worker])
        self.assertTrue(worker.cancelled())

    async def test_a_stop_does_not_hide_an_earlier_failed_call_of_the_work(self) -> None:
        session = self.enterContext(Client(self.cluster.endpoints)).join(ttl=LONG_TTL)
        stop, began = Event(), Event()

        def work(number: int, _grant: Grant, stopping: Event) -> None:
            if number == 0:
                began.wait()
                raise OutcomeUnknown("the write may be applied")
            began.set()
            stopping.wait()
            stop.set()
            # The stop is seen while this work is still saving.
            time.sleep(0.5)

        with self.assertRaises(OutcomeUnknown):
            await asyncio.to_thread(session.assign, "p", 2, work, gather=0, stop=stop)

    async def test_a_failed_save_is_raised_whatever_ended_the_assignment(self) -> None:
        session = self.enterContext(Client(self.cluster.endpoints)).join(ttl=LONG_TTL)

        def work(began: Barrier, number: int, _grant: Grant, stopping: Event) -> None:
            began.wait()
            if number:
                stopping.wait()
                time.sleep(0.1 * (number - 1))
                raise Closed("the session is closed") if number == 1 else OSError("the save failed")

        async def aio_work(began: asyncio.Barrier, number: int, _grant: aio.Grant) -> None:
            await began.wait()
            if number:
                with suppress(asyncio.CancelledError):
                    await asyncio.Future()
                raise OSError("the save failed")

        with self.assertRaisesRegex(OSError, "the save failed"):
            await asyncio.to_thread(session.assign, "p", 3, partial(work, Barrier(3)), gather=0)
        aio_session = await self.client.join(ttl=LONG_TTL)
        with self.assertRaisesRegex(OSError, "the save failed"):
            await aio_session.assign("q", 2, partial(aio_work, asyncio.Barrier(2)), gather=0)

    async def test_a_leaders_failed_save_does_not_swallow_a_cancellation(self) -> None:
        session = await self.client.join(ttl=LONG_TTL)
        began: asyncio.Queue[None] = asyncio.Queue()

        async def work(error: Exception, loses_grant: bool, grant: aio.Grant) -> None:
            began.put_nowait(None)
            try:
                await asyncio.Event().wait()
            finally:
                if loses_grant:
                    grant._end()
                raise error

        for failure in (OSError("the save failed"), False), (OutcomeUnknown("no answer"), True):
            leader = asyncio.create_task(session.lead("e", partial(work, *failure)))
            await began.get()
            leader.cancel()
            await asyncio.wait([leader], timeout=PATIENCE)
            self.assertTrue(leader.cancelled())

    async def test_lead_resigns_before_it_raises(self) -> None:
        # The relay runs on this loop.
        client = Client([self.relay.endpoint], fixed_endpoints=True)
        self.addAsyncCleanup(asyncio.to_thread, client.close)
        blocking = await asyncio.to_thread(client.join, ttl=LONG_TTL)
        session = await self.relayed.join(ttl=LONG_TTL)
        self.enterContext(patch("tidewater._session.ERROR_WAITS", PATIENCE))

        def fail(_: object, kind: type[BaseException] = OSError) -> None:
            self.relay.keeps = lambda request: b"request_delete_range" in request
            raise kind("the work failed")

        async def work(grant: aio.Grant) -> None:
            fail(grant)

        def stop_and_exit(grant: Grant) -> None:
            stop.set()
            fail(grant, SystemExit)

        def lead_until_exit() -> None:
            try:
                blocking.lead("c", stop_and_exit, stop=stop)
            except SystemExit as error:
                raise OSError(error) from None

        stop, on_thread = Event(), asyncio.to_thread
        leads = (
            on_thread(blocking.lead, "a", fail),
            session.lead("b", work),
            on_thread(lead_until_exit),
        )
        for lead in leads:
            leader = asyncio.create_task(lead)
            await until(lambda: self.relay.kept)
            await asyncio.wait([leader], timeout=0.3)
            was_early = leader.done()
            self.relay.keeps = lambda _: False
            self.relay.kept.clear()
            with self.assertRaisesRegex(OSError, "the work failed"):
                await leader
            self.assertFalse(was_early)

    async def test_a_dial_has_its_name_looked_up_though_another_name_is_silent(self) -> None:
        addresses, is_answered, look_up = ["127.0.0.1"], Event(), socket.getaddrinfo

        def from_test(host: str, *args: Any, **kwargs: Any) -> list[Any]:
            if host == "silent.test":
                is_answered.wait()
            return look_up(addresses[0] if host.endswith(".test") else host, *args, **kwargs)

        self.enterContext(patch("socket.getaddrinfo", from_test))
        self.addCleanup(is_answered.set)
        nodes = self.connect(["sound.test:1", "silent.test:1"])._store._nodes
        is_answered.set()
        while (await nodes.current()).endpoint.host != "sound.test":
            nodes._order.reverse()
        is_answered.clear()
        addresses[0] = "127.0.0.2"
        nodes._resolved_at -= 6
        await nodes.current()
        await until(lambda: "127.0.0.2" in [it.address for it in nodes._order])
        found = {node.endpoint.host: node.address for node in nodes._order}
        self.assertEqual(found, {"sound.test": "127.0.0.2", "silent.test": "127.0.0.1"})

    async def test_a_node_that_its_name_has_dropped_is_left(self) -> None:
        addresses, look_up = ["127.0.0.1"], socket.getaddrinfo

        def from_test(host: str, *args: Any, **kwargs: Any) -> list[Any]:
            return look_up(addresses[0] if host.endswith(".test") else host, *args, **kwargs)

        self.enterContext(patch("socket.getaddrinfo", from_test))
        nodes = self.connect(["sound.test:1"])._store._nodes
        dropped = await nodes.current()

        async def watch() -> None:
            async with dropped.until_left.block():
                await asyncio.Future()

        watching = asyncio.create_task(watch())
        await asyncio.sleep(0)
        addresses[0] = "127.0.0.2"
        nodes._resolved_at -= 6
        await nodes.current()
        await until(watching.done)
        self.assertEqual((await nodes.current()).address, "127.0.0.2")
        self.assertIsInstance(watching.exception(), TimeoutError)

    async def test_lead_raises_its_works_error_without_waiting_for_the_store(self) -> None:
        session = await self.relayed.join(ttl=LONG_TTL)

        async def work(_: aio.Grant) -> None:
            self.relay.loses_replies = True
            raise OSError("the work failed")

        with self.assertRaisesRegex(OSError, "the work failed"):
            await asyncio.wait_for(session.lead("e", work), PATIENCE)
        self.relay.loses_replies = False

    async def test_blocking_lead_raises_without_waiting_for_the_store(self) -> None:
        client = Client([self.relay.endpoint], fixed_endpoints=True)
        self.addAsyncCleanup(asyncio.to_thread, client.close)
        self.addCleanup(setattr, self.relay, "loses_replies", False)
        session = await asyncio.to_thread(client.join, ttl=LONG_TTL)

        def work(_: Grant) -> None:
            self.relay.loses_replies = True
            raise OSError("the work failed")

        with self.assertRaisesRegex(OSError, "the work failed"):
            await asyncio.wait_for(asyncio.to_thread(session.lead, "e", work), PATIENCE)

    async def test_a_blocking_client_starts_its_own_threads_at_once(self) -> None:
        client, heard = (
            Client(f"localhost:{self.relay.endpoint.split(':')[1]}", fixed_endpoints=True),
            Event(),
        )
        self.addAsyncCleanup(asyncio.to_thread, client.close)
        # As CPython 3.12.0 to 3.12.2 do once the main thread has returned.
        with patch("tidewater._errands.Thread", side_effect=RuntimeError("no new threads")):
            views = await asyncio.to_thread(client.follow, ["k"])
            views["k"].on_change(lambda _: heard.set())
            await until(heard.is_set)

    async def test_callbacks_outlast_the_main_thread(self) -> None:
        script = f"""
import threading, tidewater
client, heard = tidewater.Client({self.cluster.endpoints}), threading.Event()
client.follow(["k"])["k"].on_change(lambda snapshot: snapshot.kvs and heard.set())
def work():
    threading.main_thread().join()
    client.put("k", "")
    print(heard.wait({PATIENCE}))
threading.Thread(target=work).start()
"""
        await self.assert_prints_true(script)

    async def test_the_exit_waits_for_a_callback_that_has_begun(self) -> None:
        await self.assert_prints_true(f"""
import threading, time, tidewater
begun = threading.Event()
def hear(_):
    if not begun.is_set():
        begun.set()
        threading.main_thread().join()
        time.sleep(0.5)
        print(True)
with tidewater.Client({self.cluster.endpoints}) as client:
    client.follow(["k"])["k"].on_change(hear)
    begun.wait()
""")

    async def assert_prints_true(self, script: str) -> None:
        program = await asyncio.create_subprocess_exec(
            sys.executable, "-c", script, stdout=asyncio.subprocess.PIPE
        )
        self.assertEqual((await program.communicate())[0], b"True\n")
