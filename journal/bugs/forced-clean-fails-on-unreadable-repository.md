# A forced clean failed on a nested repository with an unreadable `.git`

Found by a model that had not written the code, testing the clients as a user other than root. Every `sync --force --clean` exited with 9.

**Cause.** Git lists nothing in such a directory, so Weir removed the `.git` itself. `Directory::remove_recursively` granted access through a descriptor, and could not open one.

**Fix.** It grants access by name first, at every depth and for every caller. That alone left the empty directory, so the clean runs again after it has removed such a `.git`.

**Test.** The case `forced-clean-fails-on-unreadable-nested-repository`.
