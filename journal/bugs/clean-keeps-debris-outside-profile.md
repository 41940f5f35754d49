# A cleaning sync keeps repositories, pipes and directories outside the profile

Known from the journal, by reading. It reproduced with real files and in a mount, with both kinds of index, and `verify --clean` passed.

**Cause.** `git clean` enters a directory that has index entries, but leaves it, its pipes and its `.git`. Weir removed those only inside the cone, since `git check-ignore --no-index` misses the `.gitignore` files outside it.
In a submodule with a reftable, Weir left the clean to Git, because it could not open the repository.

**Fix.** The clean also visits each directory on disk that is a tree of HEAD and not wholly in the cone, and asks Git with the index what is ignored there. It enters no gitlink and no mount.
A submodule's clean needs only the index, which it now reads without opening the repository. That part has no test of its own: the installed Git has no reftable.

**Cost.** One `git ls-tree` for each such directory that exists.

**Test.** `test_clean_removes_repositories_and_pipes_outside_the_profile`.
