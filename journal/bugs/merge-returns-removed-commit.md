# A submitted merge returned a removed commit

**Found by** a model that had not written the code, testing submits after `weir admin ref restore`.

**How it showed.** An administrator removed a commit with a secret from main. Its author merged a local topic branch that had it, and submitted.
The secret was on main again without `reapply`, in two cases: the commit had been replayed, or the side also had a newer removed commit that another branch kept.

**Cause.** Merged commits had a second, weaker copy of the check for first parents. It did not look up replayed ids. It also took the newest
match and then applied the exemption for commits on other branches, so one exempt commit hid all older ones.

**Fix.** Both checks call `find_removed_commit`, which looks up both ids. The exemption now filters the merged commits before the search, so it applies to
each commit. The filter walks other branches' history, so it runs only after a first search has found a match.

**Cost.** One lookup in the state for each merged commit. The merged sides are now listed in one walk, and not one for each merge.

**Tests:** `tests/cases/trunk/submit-merge-returns-removed-replayed-commit.sh` and `submit-merge-hides-older-removed-commit.sh`.
