# A refused transfer lost its age, and could starve

Known from the journal ([studio-storm.md](../studio-storm.md), "Mass clones"), where 15 of 250 clones were refused until the others had finished.

**Cause.** A node serves the oldest syncs first, and measured the age by the connection. A refused request came back after a pause, often on another connection or node, as the youngest. A full queue refused every newcomer, whatever its age.

**Fix.** `weir` sends `Weir-Refusal-Age-Ms` in each repetition, the time since the request's first refusal. A running transfer counts as at most 15 s old, and this age has no such cap, so after 15 s a refused request precedes all others of its rank,
and refused ones are served in order. In a full queue it displaces the youngest request whose client retries, of an identity with at least as many queued. Stock Git is never displaced by it.

The identity with the fewest slots still goes first, so a false age wins only ties.

**Rejected.** Remembering refusals on the node: the requests of a fleet have one identity and equal bodies, and a repetition may go to another node.

**Not covered.** Older clients send no age. If the load exceeds the capacity for ever, waits still grow, for all clients alike. The mass clones were not measured again.

**Tests.** `refused_requests_test.cpp` and `test_refusal_age.py`.

**Overload that never ends** is a stated limit and no bug. The guarantee is that no command fails for overload alone while the queues advance, and `weir.retryTimeout` is documented to start again then. A total limit would fail the mass clones that this guarantee is for. A queue that stops advancing ends the wait, and so does Ctrl-C.
