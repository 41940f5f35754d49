# A full index met an unsafe name outside the profile

**Found by** a model that had not written the code, testing the second round of fixes. [The new default](sparse-index-default.md) caused it, and no release had it.

**How it showed.** An imported `.git` entry outside the profile stopped every sync and clone. After the migration of an older workspace, Git 2.39 crashed on it.
An adopted `tree:0 --sparse` clone also got a full index, and fetched trees outside its profile.

**Cause.** The fallback to a sparse index covered only the limits for trees, but a full index also refuses unsafe names. The default for `tree:0` skipped a checkout that was already sparse.

**Fix.** The fallback and the migration cover unsafe names too. The second plan still refuses one inside the profile. The `tree:0` default has no exception.

**Still open.** The migration reads only its own worktree's HEAD (`migration-in-linked-worktree-ignores-tree-past-limits`, expected to fail).

**Mounts.** The first fix covered only real files. Another model then saw `git stash` and `git checkout` abort in a mount. Its sync now checks the changed trees outside the profile with the code that checks those inside, so repeated names count too. Under an explicit `index.sparse=false` it refuses such a commit, as with real files. That costs a second walk of those trees (`unsafe-name-outside-profile-aborts-git-in-mount`).

**Cost.** None for real files. **Tests:** the cases `unsafe-name-outside-profile-blocks-sync`, `migration-breaks-git-on-unsafe-name-outside-profile` and `adopted-treeless-clone-gets-full-index`.
