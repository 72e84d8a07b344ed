# A node of `dev`, the drill or a test could find its port taken

> Area: testing. Status: current. Result: Ports come from outside the kernel's own range.

**Found by** `serve::an_empty_member_beyond_loopback_warns_at_once_and_serves_only_if_its_cluster_has_passwords`, which failed once
with "Address already in use".

Each such node has a random loopback address, which outgoing connections never use. But its ports came from the kernel's own range,
and a listener on every address, with a port of the kernel's choice, could take one before the node started or while it was down.
The ports are now below that range. It costs nothing, and no test forces the collision.
