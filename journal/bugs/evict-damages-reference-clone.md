# Eviction damages a clone that borrows a workspace's objects (open)

Known from the journal.

## How it shows
`git clone --reference WORKSPACE` or `--shared` makes a full clone that relies on the workspace's blobs. `weir evict`, or automatic maintenance, removes some. The clone has no promisor remote to fetch them from.

## Why it is open
The borrower writes one line into its own `objects/info/alternates`, and nothing into the workspace. No hook or configured command of the workspace runs. So eviction cannot know of it. These were considered, and none was built:

| Idea | Why not |
|---|---|
| Search the disk for `alternates` files | Unbounded, and it misses other users, containers and machines |
| An empty `info/grafts`, for which Git refuses `--reference` | It refuses a clone that works today, and does not cover a hand-written `alternates` file |
| Access times of packs | Every Git command sets them, and many mounts do not |
| Never evict | Large files would fill the disk |

Git documents the same hazard for `git gc` in the lending repository. `git clone --dissociate` avoids it, as do `--filter=blob:none` in the borrower and `extensions.preciousObjects` in the workspace.

## Test
`tests/cases/known/kc4-evict-damages-reference-clone.sh`, expected to fail.
