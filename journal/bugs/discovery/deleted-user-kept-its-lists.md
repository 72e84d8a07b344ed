# A resolver whose user was deleted kept its lists

> Area: discovery. Status: current. Result: A login that shows the user's former token learns that the user is gone.

**Cause.** A login gives one error for a wrong password and an unknown user, so that strangers cannot list users. The resolver must outlast the first, and so outlasted the second too (0.4/discovery-18).

| Option | Verdict |
|---|---|
| Drop the lists at any failed login | Each change of password would stop all traffic |
| Answer a deleted user's token with "permission denied" | The node closes that user's connections, so the client logs in afresh and never shows the token. It would also differ from etcd |
| After a refused login, send the last token with the next one. If the cluster signed it for that user, and the user is gone, answer "user name not found" | Chosen. Only someone who has logged in as the user learns anything |

The Rust client shows that cause in its connection's state, which the resolver follows. Calls still fail with "authentication failed". On etcd and 0.5.0 the lists stay, as before.

**A second bug,** which the test found. A resolver that may read only some of its prefixes looks for new permissions every 3 s. It took a failed login for the loss of all of them, so a change of password did drop its lists. That look now counts only while the client is logged in.

**Test.** `a_resolver_shows_only_what_its_user_may_read` changes the password, and then deletes the user.
