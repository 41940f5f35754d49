# `weir adopt` overwrote the clone's own `gc.pruneExpire`

Found by a model that had not written the code, testing the fixes for local work.

## How it showed
The value became `never`, and in a partial clone `--undo` left it so. In a sparse clone it also left `extensions.noop-v1`.

## Cause
Only the upgrade of an older workspace checked the workspace's own file. The extension comes with the next command, so the adoption had no record of it.

## Fix
Both use `erase_user_settings`. The adoption of a sparse clone records that the extension was absent. If the profile came later, the extension stays, as in any clone that Weir made sparse.

## Tests
`tests/cases/client/adopt-overwrites-prune-expiry.sh`, and the test of undoing an adoption in `test_local_work_survival.py`.
