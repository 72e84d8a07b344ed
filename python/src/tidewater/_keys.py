"""Plain reads and writes."""

from dataclasses import dataclass

from ._store import Call, Store
from ._wire import Json, check_name, created_at, delete_op, get_op, key_in, put_op
from .errors import Fenced, OutcomeUnknown, TimedOut

# Seconds for which a read or a write waits for the store, unless its caller says otherwise.
TIMEOUT = 10.0


@dataclass(frozen=True)
class Fence:
    """A write with a fence is applied only while its lock is held. Any process may use it."""

    key: str
    token: int

    def __post_init__(self) -> None:
        # A key that is absent counts as created at 0, so that fence would let every write pass.
        if self.token <= 0:
            raise ValueError(f"a token is positive, not {self.token}")


async def get(store: Store, key: str, timeout: float | None) -> str | None:
    check_name(key)
    async with store.limit(timeout, call := Call()):
        [(response, _)] = await store.transact([get_op(key)], call)
    return kv.value if (kv := key_in(response)) else None


async def write(store: Store, operation: Json, fence: Fence | None, timeout: float | None) -> int:
    """Returns the store's revision after the write, which is repeated only after a refusal."""
    conditions = [created_at(fence.key, fence.token)] if fence else []
    call = Call(timeout or TIMEOUT, is_repeatable=False)
    try:
        async with store.limit(timeout, call):
            request = {"compare": conditions, "success": [operation]}
            reply, origin = await store.call("kv/txn", request, call)
    except TimedOut as error:
        if call.unanswered:
            raise OutcomeUnknown(f"the write may be applied: {error}") from None
        raise
    if fence and not reply.get("succeeded"):
        raise Fenced(f"the lock with the token {fence.token} has ended")
    return origin.revision


def put(key: str, value: str) -> Json:
    check_name(key)
    return put_op(key, value)


def delete(key: str) -> Json:
    check_name(key)
    return delete_op(key)
