# A slow object store refused changes of members

Found by a model that had not written the code, testing the operator's tools. Release 0.3.0 has no such check, so this was a regression of [the check of a new voter's store](voter-without-object-store.md).

**How it showed.** With 1.2 s for each request to the store, `member add`, `remove` and `replace` failed with "cannot use the object store". Above 1.5 s they succeeded, even with a wrong bucket.

**Cause.** Each probe had 3 s. The write takes two requests to the store and the read three, so the write passed and the read timed out. Above 1.5 s the write timed out too, which counts as an outage and skips the check.

**Fix.** The write has 15 s, shared by the voters that try it, and the read 45 s. A voter that does not answer `/healthz` still costs only 3 s. A failed read counts only if the writer can then read the probe
itself, so a store that fails between the write and the read refuses nothing.

**Rejected.** A read timeout that scales with the write's duration refuses a new voter that is further from the store than the writer. Letting the receiving voter write first would let a voter with a wrong bucket
vouch for itself. Ignoring read timeouts accepts a voter whose packets to the store are dropped.

**Cost.** With a store that hangs, each check waits up to 12 s longer. A store that takes more than 5 to 7 s for each request counts as down, and then only a voter with no table is refused.

**Tests.** `test_a_slow_store_refuses_no_change` and `test_a_slow_store_does_not_hide_a_wrong_prefix`. They replace the tester's script, which passes too. No test covers a failure between the write and the read.
