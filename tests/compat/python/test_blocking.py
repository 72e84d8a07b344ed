"""What the blocking classes add to those for asyncio."""

import asyncio
import signal
import sys
import threading
from queue import Queue
from unittest.mock import Mock, patch

from rig import LONG_TTL, PATIENCE, NodeTest, until
from tidewater import Client, Closed, Grant, Snapshot, Stopped


class BlockingTest(NodeTest):
    async def asyncSetUp(self) -> None:
        await super().asyncSetUp()
        self.blocking = self.enterContext(Client(self.cluster.endpoints))
        self.session = self.blocking.join(ttl=LONG_TTL)

    async def script(self, *lines: str) -> asyncio.subprocess.Process:
        start = f"import os, tidewater\nclient = tidewater.Client({self.cluster.endpoints})"
        pipe = asyncio.subprocess.PIPE
        return await asyncio.create_subprocess_exec(
            sys.executable, "-c", "\n".join([start, *lines]), stdin=pipe, stderr=pipe
        )

    async def test_locks_cost_no_threads(self) -> None:
        threads = threading.active_count()
        grants = [self.session.acquire(f"l/{n}") for n in range(256)]
        self.assertTrue(all(grant.is_held() for grant in grants))
        self.assertIsNone(self.session.try_acquire("l/0"))
        self.assertEqual(threading.active_count(), threads)

        def work() -> None:
            for grant in grants:
                grant.wait_ended()
            for grant in grants:
                grant.release()

        holder = threading.Thread(target=work, daemon=True)
        holder.start()
        self.blocking.close()
        holder.join(30)
        await until(lambda: threading.active_count() == threads - 2)
        self.assertTrue(all(grant.wait_ended() for grant in grants))
        self.assertEqual((await self.view("l/")).snapshot().values, {})
        self.assertRaises(Closed, self.blocking.get, "k")

    async def test_a_waiter_is_woken_by_its_event_or_by_closing(self) -> None:
        await (await self.client.join(ttl=LONG_TTL)).acquire("l")
        stop = threading.Event()
        for wake, error in ((stop.set, Stopped), (self.blocking.close, Closed)):
            stop.clear()
            waiter = asyncio.create_task(asyncio.to_thread(self.session.acquire, "l", stop=stop))
            await self.until_count("l/", 2)
            wake()
            with self.assertRaises(error):
                await waiter
            await self.until_count("l/", 1)

    async def test_closing_ends_a_leaders_work(self) -> None:
        def work(grant: Grant) -> None:
            grant.put("k", "working")
            grant.wait_ended()
            grant.put("k", "finished")

        leading = asyncio.create_task(asyncio.to_thread(self.session.lead, "e", work))
        await self.until_count("k", 1)
        self.blocking.close()
        await leading
        self.assertEqual(await self.client.get("k"), "finished")

    async def test_a_callback_may_block_and_call_the_client(self) -> None:
        seen: Queue[str | None] = Queue()
        go_on = threading.Event()

        def read(_: Snapshot) -> None:
            seen.put(self.blocking.get("k"))
            go_on.wait(PATIENCE)

        self.blocking.follow(["k"])["k"].on_change(read)
        self.assertIsNone(seen.get(timeout=PATIENCE))
        self.blocking.put("k", "v")
        go_on.set()
        self.assertEqual(seen.get(timeout=PATIENCE), "v")

    async def test_a_coroutine_function_is_refused(self) -> None:
        async def never_awaited(_: object) -> None: ...

        view = self.blocking.follow(["k"])["k"]
        self.assertRaisesRegex(TypeError, "aio", view.on_change, never_awaited)
        self.assertRaisesRegex(TypeError, "aio", self.session.lead, "e", never_awaited)

    async def test_no_failure_of_a_callback_ends_its_calls_or_the_client(self) -> None:
        errors = [StopIteration, SystemExit, asyncio.CancelledError, RuntimeError]
        seen: Queue[int] = Queue()

        def fail(snapshot: Snapshot) -> None:
            seen.put(len(snapshot.kvs))
            if errors:
                raise errors.pop(0)

        with self.assertLogs("tidewater", "ERROR") as logs:
            self.blocking.follow(["k/"])["k/"].on_change(fail)
            for count in range(5):
                self.assertEqual(seen.get(timeout=PATIENCE), count)
                self.blocking.put(f"k/{count}", "v")
        self.assertEqual(len(logs.output), 4)

    async def test_ctrl_c_gives_up_the_place(self) -> None:
        self.addCleanup(self.session.acquire("l").release)
        waiter = await self.script(
            "import signal; signal.signal(signal.SIGINT, signal.default_int_handler)",
            f"try: client.join(ttl={LONG_TTL}).acquire('l')",
            "except KeyboardInterrupt: input()",
        )
        await self.until_count("l/", 2)
        waiter.send_signal(signal.SIGINT)
        await self.until_count("l/", 1)
        self.assertEqual(await waiter.communicate(b"\n"), (None, b""))

    async def test_a_forked_child_holds_no_grant_and_spares_its_parents_connections(self) -> None:
        parent = await self.script(
            "import gc, sys",
            f"grant = tidewater.Client({self.cluster.endpoints}).join(ttl={LONG_TTL}).acquire('l')",
            "client.put('k', 'before')",
            "if not os.fork():",
            "    del client",
            "    gc.collect()",
            "    sys.exit(grant.is_held())",
            "assert os.wait()[1] == 0 and grant.is_held()",
            "client.put('k', 'after')",
        )
        _, errors = await parent.communicate()
        self.assertEqual(parent.returncode, 0, errors)

    async def test_a_forked_child_is_told_to_make_its_own_client(self) -> None:
        parent = await self.script("os.wait() if os.fork() else client.get('k')")
        self.assertIn(b"does not survive a fork", (await parent.communicate())[1])

    async def test_a_partitions_thread_makes_way_for_a_starved_client(self) -> None:
        made_way = threading.Event()

        def work(_number: int, grant: Grant, _stopping: threading.Event) -> None:
            self.blocking._loop._soon(made_way.wait)
            while not made_way.is_set():
                self.assertTrue(grant.is_held())

        with (
            patch("tidewater._starvation.time", Mock(sleep=lambda _: made_way.set())),
            patch("tidewater._starvation.LONGEST_WAIT", PATIENCE),
        ):
            self.session.assign("p", 1, work, gather=0)
