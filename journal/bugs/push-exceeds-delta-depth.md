# A push of over 10,000 commits from a workspace was always refused

Found by a model that had not written the code, testing the fixes of locks and submits. Release 0.4.0 has it too.

**How it showed.** `git push` through the remote helper failed with "a delta chain is longer than 10000". Stock Git pushed the same commits.

**Cause.** The client encodes each version of a tree or file against the one before. The root tree changes in every commit, so its chain was as long as the history. The server bounds a chain.

**Fix.** `write_outgoing_pack` sends a whole object after 1,000 deltas. Every push and submit writes its pack there. Raising the server's bound would only move the limit.

**Cost.** One whole version for each 1,000. A shorter push is unchanged.

**Test.** `push-of-long-history-exceeds-delta-depth.sh`.
