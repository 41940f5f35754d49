# The removal of `index.sparse` looked at one worktree

Found by a model that had not written the code, testing [the new default](sparse-index-default.md). If the first command after the upgrade ran in a linked worktree, `git status` in the main one expanded 2^40 paths.

**Cause.** `is_head_past_limits` read the HEAD of the current worktree, but the key is shared.

**Fix.** If the key is in the repository's configuration, the HEAD of every worktree is checked. A key in `config.worktree` concerns only its own.

**Cost.** One walk of each worktree's tree, once.

**Test.** The case `migration-in-linked-worktree-ignores-tree-past-limits`.
