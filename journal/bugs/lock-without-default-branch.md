# A lock is bypassed in a repository with no default branch

**Known from the journal**, and reproduced by a model that had not written the code. With a lock from an empty repository or from 0.2.0, another user created a branch whose name sorts first, and brought its version to the real trunk.

**Cause.** Without a default branch, the first branch by name served as the trunk, and anyone may take the trunk's version.

**Fix.** In that state no trunk is trusted: only the owner may change a locked file on any branch, including one that is created again. The refusal names `set-default-branch`.
Refusing locks in an empty repository would not have covered those of earlier releases.

**Cost.** Until the default branch is set, others cannot merge the owner's edits.

**Tests:** `earlier-branch-name-bypasses-lock-of-earlier-release` and `earlier-branch-name-bypasses-lock`.
