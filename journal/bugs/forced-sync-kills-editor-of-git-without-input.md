# A forced sync killed the user's editor

Found by a model that had not written the code, testing the second fixes of forced syncs. It came with [the kill of hooks](hook-of-killed-git-recreates-index-lock.md), and was in no release.

**How it showed.** `git commit -a` waited for an editor, and had `/dev/null` as its standard input, as when a desktop program starts it. The editor got SIGKILL.

**Cause.** Every child of Git that read `/dev/null` counted as a hook, but an editor inherits Git's standard input.

**Fix.** A child is spared unless it is known to be a hook: it reads `/dev/null`, and either has `GIT_EDITOR=:`, which Git sets for hooks if the commit starts no editor, or has the path of a `pre-commit` script among its arguments.

**Rejected.** Recognizing the editor by `COMMIT_EDITMSG` in its arguments, or by Git's own standard input: a wrapper can change both, and a wrong guess loses unsaved files. A wrong guess in the other direction only leaves a lock.

**What remains.** In a commit that is to start an editor, the other hooks run on, and so does a pre-commit hook that has replaced itself with `exec`. Its `git add` creates `index.lock` again, until the next forced sync (`unidentified-hook-recreates-index-lock`).
The children of a known hook are killed with it, whatever programs they are, unless they have their own session. `forced-sync-kills-editor-of-hook` reproduces that with an editor, and is expected to fail.
It stays open: nothing but a guess tells an editor from a formatter that goes on to write files and run `git add`, and sparing all children brings back [that bug](hook-of-killed-git-recreates-index-lock.md).

**Test.** `forced-sync-kills-editor-of-git-without-input`.
