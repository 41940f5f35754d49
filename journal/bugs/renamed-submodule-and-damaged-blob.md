# A sync failed on a submodule with a new name and URL, or with a damaged blob

Both were known from the journal.

| Failure | Cause | Fix | Test |
|---|---|---|---|
| An unforced sync exited with 3 after a submodule had changed its name and its URL at one path | It keeps the repository of the old name. That remote's URL differed from the new name's setting, and so counted as the user's choice | It does not count as such if it is the URL that `weir` recorded from `.gitmodules` for the repository's own name | `test_a_sync_follows_a_new_name_with_a_new_url` |
| A forced sync failed for ever on a damaged blob | `git fsck --connectivity-only` reads no blob | If that passes after a failed update, a full check runs. Only its messages of a wrong checksum or hash count. Its exit code also counts malformed objects, for which a mere outage would have moved an intact repository | `test_a_forced_sync_replaces_a_repository_with_a_damaged_blob` |

**Cost.** A forced update that fails hashes the objects of its submodules before it reports the error.
