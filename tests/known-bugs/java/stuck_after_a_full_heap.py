"""Ten requests of a Java service fail with OutOfMemoryError, while keys are added to its view. Then all is quiet for 20 s.

`control` has the requests take a tenth of the heap.
"""

import time

import jvm
import rig

jvm.classpath("Hog", "plain")
node, count, stop = rig.cluster(1)[0], 0, False


def write():
    global count
    while not stop:
        node.must(
            "kv/txn",
            {
                "success": [
                    {"request_put": {"key": rig.b64(f"/config/{count + n}"), "value": rig.b64("x")}}
                    for n in range(10)
                ]
            },
        )
        count += 10
        time.sleep(0.01)


services = []
writer = rig.background(write)
for n in range(4):
    services.append(
        jvm.Program(
            "Hog",
            node.url,
            n,
            10,
            25_000 if rig.CONTROL else 10**9,
            options=["-Xmx64m", "-XX:+UseG1GC"],
        )
    )
for it in services:
    it.hear("done", 90)
stop = True
writer.join()
time.sleep(20)
wrong = []
for n, it in enumerate(services):
    if it.process.poll() is not None:
        print(n, "exited", it.output[-3:])
        continue
    it.tell()
    keys, is_stale, age, state = it.expect("view").split()
    is_listed = node.has(f"/services/s/{n}")
    print(
        f"{n}: {keys} of {count} keys, stale {is_stale}, age {age} ms, {state}, listed {is_listed}"
    )
    lies = int(keys) != count and is_stale == "false"
    wrong += [n] * (lies or is_stale == "true" or state != "LISTED")
rig.verdict(wrong, f"{len(wrong)} of {len(services)} services have not recovered")
