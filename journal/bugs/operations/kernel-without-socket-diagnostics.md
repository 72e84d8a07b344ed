# Without two kernel modules, a local cluster did not form and did not say why

> Area: operations. Status: current. Result: A failed greeting names `inet_diag` and `tcp_diag` if the kernel lacks them.

**Found by** running a loopback cluster on a kernel without those modules. Each node logged only `early eof`.

**Cause.** A peer port without certificates asks the kernel who owns the caller's socket. A kernel without the modules gives the same error as for a socket that does not exist. So each node took the others for strangers, and hung up without a word.

**Fix.** When a greeting fails on such a port, either end asks for the list of sockets that are in no state. That succeeds exactly if the modules are there. If it fails, the error names them. Refusing to start was weighed, but a sole node needs no peers and works on such a kernel.

**Test.** `a_missing_module_is_named_and_a_present_one_is_not_blamed` asks about a protocol that has no module. The fix was not run on a kernel without these two.
