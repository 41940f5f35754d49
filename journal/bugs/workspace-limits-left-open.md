# Limits of a workspace that were examined and stay (open)

All are known from the journal. The cases `chmod-reaches-packs-of-other-workspace`, `cleaning-sync-keeps-attributes-of-earlier-job` and `cleaning-sync-keeps-driver-of-earlier-job` and `fsck-fails-under-tree-filter` show some of them, and are expected to fail.

| Limit | Finding |
|---|---|
| `git fsck` and `git gc` report missing trees under `tree:0` with a profile | Reproduced, and the cause is now known. Git 2.39 expands the sparse index with lazy fetches off, so it cannot read the subtrees outside the profile. The "missing" ids are in no commit: Git computes them from that partial index. Only fetching every tree avoids it, which the filter exists to prevent. The message of `git repack` in a mount did not reproduce |
| Git's defects of the sparse index | They remain only where [the sparse index](sparse-index-default.md) does. libgit2 is refused with both kinds of index, and no page offers `index.sparse=false` to it any more. `tree-filter-loses-staged-changes` reproduces the loss under `tree:0`, where a full index would need the trees that the filter omits |
| A mixed `git reset` of Git before 2.54 crashes | Git reads freed memory while it lists what to fetch, before it starts the helper. A mount intervenes through its file monitor hook. Real files have none, and installing one would displace the user's and slow every Git command. `mixed-reset-crashes` reproduces it. The first version of that script made glibc overwrite freed memory and turned its thread cache off, and Git then did not crash. With glibc's defaults it does |
| A cleaning sync keeps the configuration, `info/` and the root's mode | [Fixed in part](cleaning-sync-keeps-conversions.md) |
| `chmod -R` reaches shared packs | Hard links share the mode. It exposes only bytes that the first workspace has too, but can take the group's access from the second. Copies would end the host store's saving of space. A reflink would keep it only on XFS and Btrfs, and a symbolic link would break when the store is deleted, which is allowed at any time |
| Pins after a move to another disk, or without a stored credential | Nothing records where the workspace went, and renewing the last pins without it would keep those of deleted workspaces for ever. Its next fetch registers it. A move to a local disk is [fixed](pins-stop-after-move-to-other-disk.md) |
| An unforced sync refuses a moved submodule | The old directory may hold the user's work, and the manual promises exit code 3 and names the remedy. [A new name with a new URL](renamed-submodule-and-damaged-blob.md) is fixed |
