# The tag of a rejected branch passed a lock

Found by a model that had not written the code, testing the core.

A push had a branch with a lock scope of its own, and a tag of the same commit, which edited a file that another user had locked in the default scope. The branch was rejected as stale, and the tag was created.

**Cause.** A tag is exempt if a branch of the same push passes the lock check with its commit. That was decided before the log compared the branch's old value.

**Fix.** A branch exempts a tag only if its old value is that of the checked state.

**What remains,** by reading: the branch can move between that state and the commit, and the tag is then created alone. It gives its user nothing new, since he may push the commit to another branch of that scope and tag it there.
Making such a push atomic was rejected, since it would fail unrelated refs.

**Cost.** One lookup for each branch.

**Test.** The case `tag-of-rejected-branch-passes-lock`, which fails without the fix.
