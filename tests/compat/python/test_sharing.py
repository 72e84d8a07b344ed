"""Semaphores, read-write locks and partitions."""

import asyncio
import queue
import threading
from dataclasses import dataclass, field

import tidewater
from rig import LONG_TTL, PATIENCE, NodeTest, until
from tidewater import aio


class SharedLockTest(NodeTest):
    async def test_a_semaphore_admits_its_limit_in_order(self) -> None:
        session = await self.client.join(ttl=LONG_TTL)
        kept, last = [await session.acquire("/pool", limit=2) for _ in range(2)]
        self.assertIsNone(await session.try_acquire("/pool", limit=2))
        waiters = {asyncio.create_task(session.acquire("/pool", limit=2)) for _ in range(20)}
        await self.until_count("/pool/", 22)
        while waiters:
            self.assertFalse(any(waiter.done() for waiter in waiters))
            await last.release()
            with self.assertRaises(tidewater.Fenced):
                await last.put("/ledger", "late")
            [won], waiters = await asyncio.wait(waiters, return_when="FIRST_COMPLETED")
            self.assertGreater(won.result().token, last.token)
            last = won.result()
        await kept.put("/ledger", "still held")

    async def test_readers_share_and_queue_behind_a_writer(self) -> None:
        session = await self.client.join(ttl=LONG_TTL)
        async with session.lock("/t", shared=True), session.try_lock("/t", shared=True) as second:
            self.assertIsNotNone(second)
            writer = asyncio.create_task(session.acquire("/t"))
            await self.until_count("/t/", 3)
            self.assertIsNone(await session.try_acquire("/t", shared=True))
            reader = asyncio.create_task(session.acquire("/t", shared=True))
            await self.until_count("/t/", 4)
            self.assertFalse(writer.done())
        written = await (await writer).put("/ledger", "alone")
        self.assertFalse(reader.done())
        await self.revoke_lease_of(writer.result().fence.key)
        self.assertGreater((await reader).token, written)

    async def test_mistakes_are_refused_and_leave_no_key(self) -> None:
        session = await self.client.join(ttl=LONG_TTL)
        await session.acquire("/pool", limit=2)
        with self.assertRaisesRegex(tidewater.Rejected, "limit=2"):
            await session.acquire("/pool", limit=3)
        for shared, limit in [(False, 0), (False, True), (False, 2**31), (True, 2)]:
            with self.assertRaises(ValueError):
                await session.acquire("/pool", shared=shared, limit=limit)
        await self.until_count("/pool/", 1)
        await self.client.put("/jammed/key", "")
        with self.assertRaises(tidewater.PlainKey):
            await session.acquire("/jammed", shared=True)


@dataclass
class Stint:
    """One run of a partition's work, which is slow to stop."""

    number: int
    grant: aio.Grant
    cancellations: int = 0
    may_return: asyncio.Event = field(default_factory=asyncio.Event)


class Worker:
    def __init__(self, session: aio.Session, partitions: int) -> None:
        self.session = session
        self.stints: asyncio.Queue[Stint] = asyncio.Queue()
        self.task = asyncio.create_task(session.assign("/orders", partitions, self.work, gather=0))

    async def work(self, number: int, grant: aio.Grant) -> None:
        self.stints.put_nowait(stint := Stint(number, grant))
        while not stint.may_return.is_set():
            try:
                await stint.may_return.wait()
            except asyncio.CancelledError:
                stint.cancellations += 1


class PartitionTest(NodeTest):
    async def worker(self, partitions: int) -> Worker:
        return Worker(await self.client.join(ttl=LONG_TTL), partitions)

    async def test_a_partition_moves_only_after_its_work_has_ended(self) -> None:
        first = await self.worker(2)
        stints = [await first.stints.get() for _ in range(2)]
        with self.assertRaisesRegex(tidewater.Rejected, "partitions=2"):
            await (await self.worker(3)).task
        second = await self.worker(2)
        await until(lambda: any(stint.cancellations for stint in stints))
        kept, moving = sorted(stints, key=lambda stint: stint.cancellations)
        saved = await moving.grant.put("/progress", "saved")
        moving.may_return.set()
        moved = await second.stints.get()
        self.assertEqual((moved.number, kept.cancellations), (moving.number, 0))
        self.assertGreater(moved.grant.token, saved)

        closing = asyncio.create_task(first.session.close())
        await self.until_count("/orders/", 3)
        await kept.grant.put("/progress", "saved")
        self.assertEqual((closing.done(), kept.cancellations), (False, 1))
        kept.may_return.set()
        await asyncio.gather(closing, first.task)

        (await second.stints.get()).may_return.set()
        await until(lambda: moved.cancellations)
        moved.may_return.set()
        await second.task
        await self.until_count("/orders/", 0)

    async def test_a_worker_outlasts_the_loss_of_its_keys_and_its_lease(self) -> None:
        worker = await self.worker(1)

        async def delete_claim(_: str) -> None:
            keys = (await self.view("/orders/")).snapshot().kvs
            await self.client.delete(next(key for key in keys if "+partitions" in key))

        stints = [await worker.stints.get()]
        for lose in (self.client.delete, delete_claim, self.revoke_lease_of):
            await lose(stints[-1].grant.fence.key)
            await until(lambda: stints[-1].cancellations)
            stints[-1].may_return.set()
            stints.append(await worker.stints.get())
            self.assertGreater(stints[-1].grant.token, stints[-2].grant.token)
        stints[-1].may_return.set()
        await worker.task

    async def test_partitions_whose_reply_was_lost_are_released(self) -> None:
        session = await self.relayed.join(ttl=LONG_TTL)

        def lose_first_assignment(request: bytes) -> bool:
            self.relay.loses_replies = b"gather_ms" in request
            return False

        self.relay.keeps = lose_first_assignment
        worker = Worker(session, 4)
        await self.until_count("/orders/", 5)
        worker.task.cancel()
        await self.until_count("/orders/", 0)
        self.assertTrue(worker.stints.empty())

    async def test_blocking_work_is_stopped_and_its_failure_raised(self) -> None:
        client = self.enterContext(tidewater.Client(self.cluster.endpoints))
        session, stop = client.join(ttl=LONG_TTL), threading.Event()
        with session.lock("/pool", limit=1), session.try_lock("/pool", limit=1) as second:
            self.assertIsNone(second)
        saved: queue.Queue[int] = queue.Queue()
        all_running = threading.Barrier(256, stop.set)

        def work(number: int, grant: tidewater.Grant, stopping: threading.Event) -> None:
            all_running.wait(PATIENCE)
            stopping.wait()
            grant.put("/progress", "saved", timeout=PATIENCE)
            saved.put(number)

        session.assign("/orders", 256, work, gather=0, stop=stop)
        self.assertEqual(sorted(saved.queue), list(range(256)))

        def exit_program(*_: object) -> None:
            raise SystemExit

        with self.assertRaises(SystemExit):
            session.assign("/other", 2, exit_program, gather=0)
        await self.until_count("/orders/", 0)
        await self.until_count("/other/", 0)
