# A push of a commit to a tag's name creates a branch

Found by a model that had not written the code, testing the clients. `weir push -f origin COMMIT:nightly` exited with 0 and left the tag.

**Cause.** Git refuses to guess the kind of a new ref for such a source, so `weir` always added `refs/heads/`.

**Fix.** It adds the prefix only if the remote says that it has no such tag. Otherwise Git resolves the name.

**Cost.** One listing of the tags for such a refspec.

**Test.** `tests/cases/client/push-of-commit-to-tag-creates-branch.sh`.
