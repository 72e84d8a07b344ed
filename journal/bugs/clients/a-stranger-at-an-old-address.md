# Java and Python wrote into a cluster that had taken over an old address

> Area: clients. Status: current. Result: Each new connection to a name checks the cluster's id.

**The problem** (0.4/fix15-1). A name once had an address that has since passed to another cluster. When the client's node failed,
it dialled that address, and read, wrote and registered there. Python needed a name server that was down or slow. Java needed none,
since the JVM keeps each answer for 30 s. Two [earlier fixes](redial-without-a-look-up.md) made a dial wait for a look-up, which only narrowed the window.

**The rule.** A new connection to an address of a name asks for the member list, and compares the cluster's id with that of the last answer.
Another cluster is entered only if its generation is of the client's line, or if a look-up that began after the meeting still gives the address.
The wait for a look-up before a dial is gone, and with it the time-outs of short calls while a name server is silent (0.4/fix21-5).

| Option | Verdict |
|---|---|
| Never enter another cluster | A cluster that is rebuilt, or imported from etcd, has a new id and no generation. Its clients would all need a restart |
| Dial only the address in use while the name server is down, as Rust and Go did | It costs the session when that node fails (0.4/fix15-4), and that address can pass to a stranger too |
| Send the expected id in a header, for the node to refuse | No round trip, but etcd and 0.5.0 would ignore it |
| Check only addresses whose look-up is over 5 s old | It leaves those 5 s open, and Java cannot tell an answer's age |
| In Java, wait out the JVM's 30 s before entering another cluster | Every session that `import --keep-sessions` keeps would be lost behind a name |
| In Java, confirm with another spelling of the name | Chosen. The JVM's cache is keyed by the exact text, and names ignore case. A name of two letters has only three other spellings, so it can get an answer from an earlier confirmation |

**Details that mattered.**

- A renewal does not wait for the check, since a node under load lets renewals pass and may refuse the question. Its own answer shows the cluster, and a stranger's "no such lease" is not believed.
- A stranger that rejects the login shows no id. Both clients took that for a changed password, and would have stayed there for good. It now counts as another cluster.
- No generation is learnt from an unchecked connection. A stranger's could sort above the client's own, and end its protection from a superseded cluster.
- Python takes a connection for each call. Its watches now leave the last checked connection to the calls, or each new stream would have cost a check.

**Cost.** One round trip on each new connection to a name, after the first answer. Literal addresses pay nothing, and are trusted as before.
The password still goes to a stranger if there is no TLS, since the member list needs a login.

**Tests.** `TestRuleOfNames` now has a real name server, so it can be played against all four libraries. Before the fix, `stranger while the name server is down`
failed in both languages, and `address that its name has left` in Java, which it had spared by turning the JVM's cache off.
