# The repair of a submodule's object sent `WEIR_TOKEN` to another cluster

A model that had not written the code found this, testing the checkout of submodules. It took `clone.filterSubmodules`, a submodule on another origin, and a damaged blob in its pack. That origin received the workspace's token.

**Cause.** The token was bound to the workspace's cluster only for child processes. Since `weir` [writes a submodule's files itself](save-lost-in-submodule.md), an `ObjectFetcher` in the same process
downloads for the submodule, and took that one's remote for the token's origin. By reading, `weir verify --clean` of release 0.3.0 could do so too.

**Fix.** `SubmoduleGit` binds the token in its own process, before any submodule is opened. Only a clone, a sync and `verify` create one, and they use no other remote afterwards.

**Rejected.** A fetcher that makes no request: the damaged blob would fail the sync, although the user may have a credential for that origin.

**Test.** The case `submodule-pack-repair-sends-token-to-other-cluster`.
