# A backup omitted audit entries, or failed, above 96 MiB of state

Known from the journal, and reproduced at full size by a model that had not written the code.

A restore was one log command, of at most 128 MiB. So `backup create` dropped a repository's oldest ref changes above 96 MiB, and a deleted branch could not be restored from that backup.
If the refs alone were larger, it failed, and wrote no snapshot of any repository.

## Fix

The backup has the whole image, in the same format. At format level 4 the voter splits it into parts of 8 MiB. `stage_restore_part` stores each but the last in a table that no query
and no backup reads. `complete_restore` moves them into the repository's tables in one step, with the receipts. So the objection in [hidden-defaults.md](../hidden-defaults.md), a partly restored
repository that every reader must know, does not apply: it is empty until that command.

| Case | Result |
|---|---|
| The restore is interrupted | Its parts stay until another restore begins, the repository gets a push, or it is erased |
| Two restores into one repository | The first part of one discards the other's parts, and that one fails with a conflict |
| The target is below level 4 | One command, as before. An image above 128 MiB needs the upgrade to end first |
| A backup of an earlier release | It takes the same path. Entries that it omitted stay lost |

Raising the limit of one command was rejected: about ten copies of it exist while it is submitted, and it must arrive within 16,384 log entries.

## Cost

The last command occupies each node's apply thread for as long as it takes to insert the image, and a node briefly holds it twice. Its timeout grows by 2 s for each part.

Tests: `backup-fails-above-96-mib-of-refs` and `backup-omits-audit-entries-above-96-mib`, of which the second now also restores and compares all refs, and `RestorePartsTest`. That replaces the unit test of the omission.
