"""The messages of the JSON gateway."""

from base64 import b64decode, b64encode
from dataclasses import dataclass
from typing import Any

Json = dict[str, Any]

# gRPC's codes for a lease that has ended, and for a tenant's limit or a lack of space.
NOT_FOUND, EXHAUSTED = 5, 8
FAILED_PRECONDITION, UNIMPLEMENTED = 9, 12


@dataclass(frozen=True, slots=True)
class KeyValue:
    """A key as the store had it. Bytes that are not UTF-8 are kept as os.fsdecode keeps them."""

    key: str
    value: str
    create_revision: int
    mod_revision: int
    lease: int


@dataclass(frozen=True)
class Origin:
    """Which cluster gave a reply, at what revision, and when its request was sent."""

    cluster: str
    revision: int
    sent: float


def encode(text: str) -> str:
    if not isinstance(text, str):
        raise TypeError(f"keys and values must be str, not {type(text).__name__}")
    return b64encode(text.encode(errors="surrogateescape")).decode()


def decode(field: str) -> str:
    return b64decode(field).decode(errors="surrogateescape")


def check_name(name: str) -> None:
    if not encode(name):
        raise ValueError("a key, a view or a lock needs a name")


def range_of(name: str) -> Json:
    """A name that ends in a slash is a prefix. Any other is one key."""
    if name.endswith("/"):
        return {"key": encode(name), "range_end": encode(name[:-1] + "0")}
    return {"key": encode(name)}


def get_op(key: str) -> Json:
    return {"request_range": {"key": encode(key)}}


def put_op(key: str, value: str, lease: int = 0) -> Json:
    return {"request_put": {"key": encode(key), "value": encode(value), "lease": lease}}


def delete_op(key: str) -> Json:
    return {"request_delete_range": {"key": encode(key)}}


def if_op(conditions: list[Json], then: list[Json], otherwise: list[Json] | None = None) -> Json:
    return {"request_txn": {"compare": conditions, "success": then, "failure": otherwise or []}}


def created_at(key: str, revision: int) -> Json:
    """A condition. A key that is absent was created at 0."""
    return {"key": encode(key), "target": "CREATE", "create_revision": revision}


def not_put_since(key: str, revision: int) -> Json:
    return {"key": encode(key), "target": "MOD", "result": "LESS", "mod_revision": revision + 1}


def leased_by(key: str, lease: int) -> Json:
    return {"key": encode(key), "target": "LEASE", "lease": lease}


def key_value(kv: Json) -> KeyValue:
    return KeyValue(
        decode(kv["key"]),
        decode(kv.get("value", "")),
        int(kv.get("create_revision", 0)),
        int(kv["mod_revision"]),
        int(kv.get("lease", 0)),
    )


def keys_in(response: Json) -> list[KeyValue]:
    """Returns what a read found, or what all the reads of a nested transaction did."""
    if "response_txn" in response:
        parts = response["response_txn"].get("responses", [])
        return [kv for part in parts for kv in keys_in(part)]
    return [key_value(kv) for kv in response.get("response_range", {}).get("kvs", [])]


def key_in(response: Json) -> KeyValue | None:
    return next(iter(keys_in(response)), None)
