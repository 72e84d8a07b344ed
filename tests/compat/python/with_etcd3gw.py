"""etcd3gw across a leader kill. See tests/go/compat/programs_test.go for the protocol."""

import sys
from contextlib import suppress
from urllib.parse import urlparse

import etcd3gw


def exercise(client: etcd3gw.Etcd3Client, prefix: str) -> None:
    key = prefix + "key"
    assert client.create(key, "one")
    assert not client.create(key, "again")
    [(value, metadata)] = client.get(key, metadata=True)
    assert value == b"one"
    assert client.replace(key, "one", "two")
    assert [value for value, _ in client.get_prefix(prefix)] == [b"two"]

    events, cancel = client.watch(key, start_revision=int(metadata["mod_revision"]))
    assert [next(events)["kv"]["value"] for _ in range(2)] == [b"one", b"two"]
    cancel()

    lease = client.lease(30)
    client.put(key, "leased", lease=lease)
    assert lease.keys() == [key.encode()]
    lease.revoke()
    assert client.get(key) == []

    with client.lock(prefix + "lock") as lock:
        assert lock.is_acquired()
        assert not client.lock(prefix + "lock").acquire()
    assert client.status()["leader"]
    assert len(client.members()) == 5


def connect(endpoint: str) -> etcd3gw.Etcd3Client:
    url = urlparse(endpoint)
    return etcd3gw.client(url.hostname, url.port)


def main() -> None:
    client = connect(sys.argv[2])
    exercise(client, "before/")
    lease = client.lease(30)
    client.put("session", "alive", lease=lease)
    [(_, session)] = client.get("session", metadata=True)
    events, cancel = client.watch("signal")

    print("kill the leader", flush=True)
    if endpoint := input():
        # This client's watches never report an error, so a renewal has to.
        with suppress(etcd3gw.exceptions.ConnectionFailedError):
            lease.refresh()
            raise AssertionError("a dead node answered")
        client = connect(endpoint)
        lease = etcd3gw.Lease(lease.id, client)
        events, cancel = client.watch("signal", start_revision=int(session["mod_revision"]) + 1)

    assert next(events)["kv"]["value"] == b"killed"
    cancel()
    assert lease.refresh() == 30
    assert client.get("session") == [b"alive"]
    exercise(client, "after/")


main()
