# The tag of a rejected branch passed a lock

Found by a model that had not written the code, testing the core.

A push had a branch with a lock scope of its own, and a tag of the same commit, which edited a file that another user had locked in the default scope. The branch was rejected as stale, and the tag was created.

**Cause.** A tag is exempt if a branch of the same push passes the lock check with its commit. That was decided before the log compared the branch's old value.

**Fix.** A branch exempts a tag only if the log would accept it in the checked state. `predict_rejections` runs the log's own code on a copy of that state.
The first fix compared only the old value, and the same kind of tester then passed the lock with a branch whose name conflicts with an existing one. Checking each update alone would refuse the tag when one push replaces `a` by `a/b`, and miss two new branches that conflict.

**What remains,** by reading: the branch can move between that state and the commit, and the tag is then created alone. It gives its user nothing new, since he may push the commit to another branch of that scope and tag it there.
Making such a push atomic was rejected, since it would fail unrelated refs.

**Cost.** A push of a tag copies the state, at one pointer per leaf, and writes its branches to the copy. Not measured.

**Tests.** The cases `tag-of-rejected-branch-passes-lock` and `tag-of-branch-with-conflicting-name-passes-lock`, which fail without the fix. `tag-of-branch-that-replaces-its-prefix-is-refused` checks what must not change.
