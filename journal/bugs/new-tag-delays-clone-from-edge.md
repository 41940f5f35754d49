# A new annotated tag made a clone from an edge wait for an unrelated download

Found by a model that had not written the code, testing the operator's tools.

**How it showed.** An edge behind a slow link was downloading 60 MB of another branch. After `git tag -a release main` was pushed, a single-branch clone of the unchanged `main` took 26 to 28 s. With a lightweight tag it took none.

**Cause.** The pack must include the tag, which is later in the log than the download. An edge passes a request that waits too long to a voter, but only before its response has started, and the tags were looked up after that.

**Fix.** If a fetch has `include-tag`, can still be passed on, and the edge's catalog is behind, `Fetch` reads the refs before it writes anything. If the edge lacks a tag whose target it has, the fetch waits for the catalog under the usual
limit of 2 s, and then goes to a voter. The same refs select the tags later, so no newer tag can cause a second wait. The step is in the constructor, so it covers both protocol versions, negotiation and shallow fetches.

**Other places.** The only other wait for a catalog in `Fetch`, for names and missing wants, precedes the response too.

**Rejected.** Omitting the tag, as 0.3.0 did: a single-branch clone does not ask again. Selecting the objects first would be exact, but needs a bulk slot, whose wait needs keepalives, which start the response.

**Cost.** While such a tag is behind a slow download, a fetch with `include-tag` goes to a voter even if its pack would not have the tag's target. While an edge's catalog is behind, each round of a negotiation takes a read barrier.

**Not covered.** A request that has already got a keepalive waits, as the manual says. So does one that arrives before the edge has applied the log entry of any pending download; listing the refs on that edge applies it.

**Test.** `tests/cases/known/new-tag-delays-clone-from-edge.sh`.
