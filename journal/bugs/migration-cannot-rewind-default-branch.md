# The migration guide's last step could not rewind the default branch

**Found by** a model that had not written the code, testing the operator's tools.

**Cause.** The guide said that its mirror push rewinds refs as the old server did, but the default branch is protected, and `-o import` does not lift a protection.

**Fix.** The guide removes the protection for that push, and sets it again.

**Rejected.** Letting `-o import` force a protected branch: a mirror push that is repeated by mistake, after work has begun, would then drop that work. The tester's script ran the old commands and
not the guide's, so it was not kept.

**Cost.** None. **Test:** `test_last_step_brings_what_the_old_server_got_during_the_import`, which now rewinds main.
