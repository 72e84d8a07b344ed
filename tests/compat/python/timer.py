"""The Python package's timer. scripts/bench-calls.py has the protocol."""

import sys
import threading

import tidewater


def follow(view: tidewater.View, keys: int) -> None:
    reached = threading.Event()
    view.on_change(lambda snapshot: reached.set() if len(snapshot.kvs) == keys else None)
    reached.wait()


def main() -> None:
    with tidewater.Client(sys.argv[1]) as client:
        session = client.join(ttl=30)
        for line in sys.stdin:
            verb, key, digits = line.split()
            number, answer = int(digits), 0
            match verb:
                case "put":
                    client.put(key, "v" * number)
                case "get":
                    answer = len(client.get(key) or "")
                case "lock" | "permit":
                    with session.lock(key, limit=number if verb == "permit" else None) as grant:
                        answer = grant.token
                case "hold":
                    grants = [session.acquire(f"{key}{n}") for n in range(number)]
                    answer = len({grant.token for grant in grants})
                    for grant in grants:
                        grant.release()
                case "join":
                    keys = {f"/services/{key}/{n}": "127.0.0.1:80" for n in range(number)}
                    client.join(ttl=30, keys=keys)
                case "view":
                    views = client.follow([key])
                    answer = len(views[key].snapshot().kvs)
                case "follow":
                    follow(views[key], number)
                    views.close()
                    answer = number
                case _:
                    raise ValueError(verb)
            print(answer, flush=True)


if __name__ == "__main__":
    main()
