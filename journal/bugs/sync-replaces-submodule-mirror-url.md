# An unforced sync replaces a submodule's mirror URL

Known from the journal. If the user's mirror was down or behind, the sync replaced its URL by that of `.gitmodules`.

**Cause.** The sync could not tell a URL that the project has changed from one that the user has chosen.

**Fix.** `submodule.NAME.weirListedUrl` records the configured URL whenever it is known to come from `.gitmodules`: at initialization, after a replacement, and when the two are equal. An unforced sync replaces only that value. Otherwise it fails, as Git does, and names `git submodule sync`. So a missing record, the reason for which this was rejected earlier, loses nothing.

**Rejected.** Fetching from the listed URL for one command: a user may have chosen the mirror to stay off that host, and a URL that has really changed would fail first in every sync.

**Cost.** With a mirror that is behind, the sync now fails. So does the first sync after a change of a relative URL that an earlier release or stock Git has configured.

**Tests.** `unforced-sync-replaces-submodule-mirror-url.sh`, and `test_sync_obstacles.py` for a relative URL.
