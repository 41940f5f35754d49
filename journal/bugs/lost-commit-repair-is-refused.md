# The documented repair of a lost commit was refused

Found by a model that had not written the code, testing the operator's tools.

**How it showed.** After `restore --allow-damage`, the push of a lost commit failed with "none of 0 peers supplied ...".

**Cause.** The checks of paths and locks ran before the push replaced the damaged entry. They need the history index, whose update read that entry.

**Fix.** If the checks meet unreadable bytes and the push has entries to replace, it replaces them first, and the checks run again in the next attempt. No ref moves without them.
A push that the checks can refuse is still refused before it stores anything.

**Cost.** Such a push stores its objects even if it is then refused. Garbage collection deletes those that nothing reaches.

## A lost commit that is the value of a ref

This was known from the journal. Git never sends a commit that the server advertises, so each such ref had to be moved back first, which a tag or a restored repository may not allow.
With the header `Weir-Repair`, the advertisement lists no refs, and the same push brings the commit.

Omitting the refs of lost commits from every advertisement was rejected: ordinary pushes to them would be sent as creations, and fail.

**Open.** `weir push` reads stored copies for only 5 s, so it may omit a file whose damage nobody has found yet. Without that limit, a push that reuses a large evicted file would wait for all of it.
Asking for every unchecked file was rejected: a partial clone may not have it, and `weir push` must download nothing. The damage is silent and on every voter, which is outside the fault model, and the manual states the limit.

**Tests.** The cases `lost-commit-repair-is-refused` and `lost-commit-of-ref-cannot-be-repaired`.
