# `weir status` in a mount read every tree outside the profile

Two reports had this cause. A model that had not written the code, testing the clients, saw `status --offline` fail in a `tree:0` mount. And it was known from the journal that `status` ran out of memory if a directory outside the profile was past the limits for trees.

**Cause.** With a file monitor, `status` asked `git diff-files` for the changed paths. Git 2.39 expands a sparse index for that command. The check of submodules used it too, also with real files.

**Fix.** Both use `git diff`, which keeps the index sparse, with options that override the user's settings for it.

**Tests.** `test_virtual_outside_profile.py`.
