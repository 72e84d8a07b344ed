"""gRPC's C core with a list of addresses, which it also sends as `:authority`.

etcd's C++ client connects in the same way. See tests/go/compat/programs_test.go for the protocol.
"""

import sys

import grpc
from aetcd import rpc

addresses = ",".join(endpoint.removeprefix("http://") for endpoint in sys.argv[2:])
with grpc.insecure_channel(f"ipv4:{addresses}") as channel:
    kv = rpc.KVStub(channel)
    kv.Put(rpc.PutRequest(key=b"key", value=b"one"))
    assert kv.Range(rpc.RangeRequest(key=b"key")).kvs[0].value == b"one"

    print("kill the leader", flush=True)
    input()

    assert kv.Range(rpc.RangeRequest(key=b"signal"), wait_for_ready=True).kvs[0].value == b"killed"
