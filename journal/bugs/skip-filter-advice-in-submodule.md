# The advice after a failed driver in a submodule named no repository

A model that had not written the code found this, testing the checkout of submodules. The error said to set `weir.skipFilter`. In the workspace that changed nothing, since a submodule has its own configuration.

**Fix.** The message names the repository, and the manual says that a submodule has its own value.

**Rejected.** Inheriting the workspace's value: Git makes the first and the forced checkouts of a submodule and ignores the key, so one setting would give pointers in some syncs and content in others.

**Test.** The case `skip-filter-advice-fails-in-submodule`.
