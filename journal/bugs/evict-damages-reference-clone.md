# Eviction damages a clone that borrows a workspace's objects (fixed in part)

Known from the journal.

## How it shows
`git clone --reference WORKSPACE` or `--shared` makes a full clone that relies on the workspace's blobs. `weir evict`, or automatic maintenance, removes some. The clone has no promisor remote to fetch them from.

## Fix
An eviction that has chosen blobs first searches for a borrower, with the search that follows moved workspaces: the nearest 50,000 directory entries of the file system, outside other working trees.
It repeats that search from the root of each [other local file system](pins-stop-after-move-to-other-disk.md), since a workspace on a small disk and a full clone on a large one is an ordinary layout.
If a repository there names the workspace in its `alternates` and has no promisor remote, nothing is removed, and the error says how to dissociate it. Automatic maintenance logs that.
Keeping only what the borrower needs would gain little, since a full clone needs the whole history. Copying packs into it would change a repository that Weir was not asked to touch.

## Why no fix is complete
The borrower only reads the workspace: the clone succeeds from a read-only mount of it, which is how the remaining case makes it. So the workspace is the same, bit for bit, whether or not a borrower exists, and a borrower may be in a container or on another machine.
Any eviction that removes a blob in the first situation removes it in the second. The server cannot help either: a fetch with haves does not say that they are borrowed, and `--shared` never contacts it.

| Other idea | Why not |
|---|---|
| A hook or a configured command | `core.alternateRefsCommand` is the borrower's setting, and Git ignores a repository's own `uploadpack.packObjectsHook` and trace targets |
| An empty `info/grafts`, for which Git refuses `--reference` | It refuses a clone that works today, and does not cover a hand-written `alternates` file |
| Access times of packs | Every Git command sets them, and many mounts do not |
| Never evict | Large files would fill the disk |

Git documents the same hazard for `git gc` in the lending repository. `git clone --dissociate` avoids it, as do `--filter=blob:none` in the borrower and `extensions.preciousObjects` in the workspace.

## Cost
For each eviction that removes something, one bounded search of its file system and of up to 32 other mounts, which wakes sleeping disks. Not measured.

## Tests
The case `evict-damages-reference-clone`, and `test_workspace_loss_windows.py` for bare, partial and dissociated clones. `evict-damages-distant-reference-clone` has the borrower on another file system, and fails without the second search.
`evict-damages-reference-clone-in-other-container` hides that file system from the eviction, and is expected to fail.
