# Java and its Spring starter failed in documented use

> Area: clients. Status: current. Result: The starter has a reactive client, and parses more addresses.

**Found by** the test of the Java client on real processes.

| Find | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| 0.4/java-5 | With WebFlux, the load balancer found no instance | It then asks only reactive clients | The starter offers one | `StarterTest` |
| 0.4/java-11 | Instances with an underscore, or in etcd's form, were left out | `URI.getHost` is null for the first, and the second was not parsed | Both are parsed | `StarterTest` |
| 0.4/java-10 | An application was listed during its runners | It joined in the context's refresh | It joins when it is called ready | `StarterTest` |
| 0.4/java-13 | `tryLock(100 ms)` took 10 s in an outage, and threw | The client's time-out came on top | It is false 2 s after its time | `StarterTest` |
| 0.4/java-7 | A worker without threads kept partitions | The error ended only a step of the client's loop | `assign` ends with it, and the worker leaves | `SharingTest` |
| 0.4/java-8 | Ed25519 and P-521 keys did not work | Netty's key reader and TLS provider lack them | The JDK's are used | `TestRuleOfCertificates` |

**What failed.** A client's Ed25519 key was then refused as not the certificate's. That check signed an empty message, which Java 17 does not verify. On busy cores the first try of a starting JVM took over 2 s, and was false for a free lock. So tries before the first session keep the client's time-out.

**Cost.** An application whose runner never returns is never listed. A timed try takes a thread, and is false for a free lock if the store needs over 2 s. The speed of the JDK's TLS was not measured.
