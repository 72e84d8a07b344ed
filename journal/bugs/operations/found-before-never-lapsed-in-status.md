# `status` failed for good on kubeadm's first member

> Area: operations. Status: current. Result: The warning of a second founding ends at the time of `--found-before`.

**How it showed.** Long after that time, `tidewater status` still said that the member would found a second cluster, and named a flag that it did not have.

**Cause.** The time was compared with the clock only at the start.

**Fix.** Status compares it again.

**What is left.** Before that time the warning is true. An emptied first member founded a new cluster while the others were down. Its flags and folder are then those of a first start.

**Test:** `TestLeaveToFoundLapsesInARunningMemberAndAfterALostDisk`.
