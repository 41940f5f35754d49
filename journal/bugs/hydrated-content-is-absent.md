# Hydrated content is absent offline

Found by a model that had not written the code, testing the client and mounts.

| How it showed | Cause | Fix |
|---|---|---|
| Maintenance evicted a hydrated large file that `weir add` had staged | `hydrate` marked only promisor packs, and a pushed blob's pack becomes one later | It marks every large blob that is loose or in a local pack too |
| In a mount, a renamed file of an earlier commit gave `EIO` offline | `hydrate` covered refs, and the file keeps its old blob | Without arguments it also covers the commits that the mount still shows files of |

**What remains.** Those commits are covered within the profile, so a file that was renamed before the profile dropped its old directory is not. Asking the mount for its nodes would be exact, but a mount process of an earlier release could not answer.

**Cost.** While such a file exists, `hydrate` loads each commit that was checked out since.

**Tests.** The cases `hydrated-large-file-is-evicted` and `hydrate-omits-files-of-older-commit`.
