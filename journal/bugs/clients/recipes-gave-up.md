# The Java and Python recipes gave up on a healthy cluster

> Area: clients. Status: current. Result: A call is repeated with a new login.

**Found by** the check of the Go module (go-8, go-9, go-13) and that of the clients (clients-28, clients-33).

| Finds | How it showed | Cause | Fix |
|---|---|---|---|
| go-8, go-13 | When a login token ended, Java's `lead` threw, and a session lost its keys for good | `UNAUTHENTICATED` was final. jetcd also gives that code to a login that met an outage | The call is repeated with a new login. A failed login is judged by its cause |
| go-9 | Behind nginx, Python's `lead` raised in an outage | A 502 was taken for a refusal, and so was a limit | Both are waited out |
| go-8, go-9 | A waiter went on throwing afterwards | The refusal was never cleared | The next answer clears it |
| clients-28 | With a round trip of over an eighth of the TTL, a candidate held the election and did no work | Renewals arrived, but no answer was waited for | Each timeout makes the next half as long again, up to the TTL. A renewal starts from the last one's round trip |
| clients-33 | An outage of 3.6 s at a TTL of 8 s stopped the work | Renewing after a third left no time for the pause between attempts | They renew after a quarter, and pause for less at first |

**Cost.** A third more renewals. In the first seconds of an outage a session dials up to twice as often at a TTL of 8 s.

**Tests.** In `tests/go/compat/member_test.go`: "session outlasts its tokens", "leader outlasts its tokens and failed logins", "wrong password", "bad gateway" and "slow link". clients-33 is a margin of a fraction of a second, which a test on a crowded machine cannot assert. Its script stopped no Java or Python holder.
