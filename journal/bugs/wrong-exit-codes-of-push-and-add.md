# `weir push` and `weir add` exit with the wrong code

Found by a model that had not written the code, testing the clients.

| Case | Cause | Fix |
|---|---|---|
| A push on an expired base exited with 3, and named no path | Every refusal of the objects was a conflict | After the last attempt, it asks the server for the absent objects that the new commits add, and exits with 5 and their paths |
| An add on a full disk exited with 2 | Every failure of `git add` was invalid input | Git's messages are read as for submodules, and give 9 |

The push asks only after a failure, so one that succeeds pays nothing. The messages of `git add` are now always in English.

**Tests.** `push-on-expired-base-exits-with-conflict.sh` and `add-on-full-disk-exits-with-invalid-input.sh` in `tests/cases/client`.
