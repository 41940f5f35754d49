# `git fetch --refetch` fetches only new commits

Found by a model that had not written the code, testing the remote helper.

**Cause.** Git does not pass the option on. The helper inferred it from a wanted commit that is stored, and there is none if every branch has moved.

**Fix.** A request that offers no commit, and is no lazy fetch, gets the whole history, as from any Git server.

**Cost.** So does a fetch under `fetch.negotiationAlgorithm=noop`, as in Git.

**Test.** `tests/cases/connectors/refetch-fetches-only-new-commits.sh`.
