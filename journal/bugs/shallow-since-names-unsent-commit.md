# A `--shallow-since` clone could not be unshallowed

Found by a model that had not written the code, testing connectors. Git's own server has the same defect.

**How it showed.** After `git clone --shallow-since` across a merge, each `git fetch --unshallow` failed with "error in object: unshallow".

**Cause.** Every selected commit with an unselected parent was named as shallow. But a shallow merge hides all of its parents, so a boundary commit behind it was named and not sent. Git later cannot parse it.

**Fix.** `cut_at_range`, which also serves `--shallow-exclude`, names only the boundary commits that are reachable without passing another one, from the wants or from a commit that the request unshallows.
The pack is unchanged. A cut by depth is a search from the tips, and never had the fault.

**Not covered.** An existing clone keeps the extra line in `.git/shallow`. The server cannot tell that the client lacks that commit.

**Test.** The case `shallow-since-clone-cannot-be-unshallowed`. `test_deepen_since_and_deepen_not_equal_git` required Git's unsent commits too, and now requires exactly those of Git's shallow commits that are in Git's pack.
