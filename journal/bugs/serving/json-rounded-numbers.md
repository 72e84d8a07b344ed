# The gateway rounded large numbers, and took a field twice

> Area: serving. Status: current. Result: Each request is first walked by its descriptor (`crates/server/src/web/spelling.rs`).

**Find:** clients-34, by the tester of the clients, beside etcd 3.7.5.

**How it showed.** `{"ID":9007199254740995.0}` granted lease ...996. A deletion with both `range_end` and `rangeEnd` took the last.

**Cause.** prost-reflect reads any number with a point or an exponent as a float, and does not notice a repeated field.

**Fix.** Each request is first walked by its descriptor (`crates/server/src/web/spelling.rs`). That refuses a repeated field, and rewrites a
64-bit number in digits from its text. One that is not whole, or does not fit, is refused. The walk replaces the second, slower way of
reading a request.

**Cost.** Every JSON request is scanned once more. A request with a repeated field now gets 400, as from etcd.

**Left.** The find's other two differences change no answer, and docs/compatibility.md lists them.

**Tests.** In `spelling.rs`.
