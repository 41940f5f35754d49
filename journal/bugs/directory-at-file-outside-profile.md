# A directory stays at the path of a file outside the profile

Found by a model that had not written the code, testing the clients. Git then shows the file as deleted, `git pull --rebase` refuses to run, and `git clean` skips the directory, so `sync --force --clean` left its files.

**Cause.** A directory counted as being in the way only of a file that the checkout writes.

**Fix.** It is also in the way of an entry outside the profile. A forced sync removes it, in mounts too. An unforced sync of real files removes it if it holds no file, and otherwise lists the files and changes nothing, as inside the profile. Such a directory goes after the other removals, which may lie below it.

**Rejected.** Deleting its ignored files, as Git does: an unforced sync protects them everywhere else.

**Mounts.** The first fix left out their unforced sync, which a second model then found. It now follows the same rule, for a file that is new, changes or leaves the profile (`mount-sync-makes-file-outside-profile-look-deleted.sh`, `test_virtual_outside_profile.py`).

**Tests.** `clean-keeps-directory-at-path-of-sparse-file.sh` and `sync-makes-file-outside-profile-look-deleted.sh` in `tests/cases/client`, and `test_sync_obstacles.py`.
