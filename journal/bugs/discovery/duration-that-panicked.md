# One GET ended the resolver

> Area: discovery. Status: current. Result: All of them use `tidewater_host::parse_duration`.

**Found by** the check of guards and bad input (`0.4/rights-1`).

**How it showed.** `?wait=18446744073709551615s1000000000ns` aborted the process, and with it DNS, HTTP and xDS.

**Cause.** `humantime` 2.4.0 panics if exactly one second of nanoseconds carries into the largest count of seconds. Flags and `register`'s files reached the same call.

**Fix.** All of them use `tidewater_host::parse_duration`. It refuses a text of over 48 bytes, or a number of over 11 digits, and nothing shorter can reach that sum. `humantime` skips spaces within a number, so the count does too.

**Test.** `a_wait_that_overflows_is_refused`.
