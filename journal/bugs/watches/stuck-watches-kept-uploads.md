# Watch streams that stopped in mid-request blocked others' long puts

> Area: watches. Status: current. Result: `Inbound::attend_during` goes on receiving one message during such a wait.

**Found by** a tester's script (0.4/streams-7). 60 clients were each owed a long event, began a request of 1.5 MB, and stopped. A
bystander's put of 300 kB had no answer after 45 s.

**Cause.** An upload is found too slow only while its handler reads. A watch's handler did not read while it waited to send, and so kept
its grant of the room for uploads.

**Fix.** `Inbound::attend_during` goes on receiving one message during such a wait. The put now takes 1 s. A stream of renewals is also
left unread while it is full, so a renewal's message may now have at most 8 KiB, and is never an upload. A real one has 11 bytes.

**Test.** `TestWatchesThatStopInTheMiddleOfAnUploadBlockNoPut`.
