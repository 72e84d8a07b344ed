"""aetcd across a leader kill. See tests/go/compat/programs_test.go for the protocol."""

import asyncio
import sys
from contextlib import AsyncExitStack, suppress
from urllib.parse import urlparse

import aetcd


async def exercise(client: aetcd.Client, prefix: bytes) -> None:
    key = prefix + b"key"
    first = (await client.put(key, b"one")).header.revision
    assert (await client.get(key)).value == b"one"
    assert await client.replace(key, b"one", b"two")
    assert not await client.replace(key, b"one", b"three")
    assert [kv.value for kv in await client.get_prefix(prefix)] == [b"two"]

    watch = await client.watch(key, start_revision=first)
    events = aiter(watch)
    assert [(await anext(events)).kv.value for _ in range(2)] == [b"one", b"two"]
    await watch.cancel()

    lease = await client.lease(30)
    await client.put(key, b"leased", lease=lease)
    assert list(await lease.keys()) == [key]
    await lease.revoke()
    assert await client.get(key) is None

    async with client.lock(prefix + b"lock") as lock:
        assert await lock.is_acquired()
        assert not await client.lock(prefix + b"lock").acquire(timeout=0)
    assert (await client.status()).leader is not None
    assert len([member async for member in client.members()]) == 5


def connect(endpoint: str) -> aetcd.Client:
    url = urlparse(endpoint)
    return aetcd.Client(url.hostname, url.port)


async def main() -> None:
    async with AsyncExitStack() as clients:
        client = await clients.enter_async_context(connect(sys.argv[2]))
        await exercise(client, b"before/")
        lease = await client.lease(30)
        seen = (await client.put(b"session", b"alive", lease=lease)).header.revision
        watch = await client.watch(b"signal")

        print("kill the leader", flush=True)
        if endpoint := await asyncio.to_thread(input):
            with suppress(aetcd.ConnectionFailedError):
                await anext(aiter(watch))
                raise AssertionError("an event came from a dead node")
            client = await clients.enter_async_context(connect(endpoint))
            watch = await client.watch(b"signal", start_revision=seen + 1)

        assert (await anext(aiter(watch))).kv.value == b"killed"
        assert (await client.refresh_lease(lease.id)).TTL == 30
        assert (await client.get(b"session")).lease == lease.id
        await exercise(client, b"after/")


asyncio.run(main())
