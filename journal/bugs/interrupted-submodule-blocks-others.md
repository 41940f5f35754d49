# An interrupted update of one submodule blocks edits in all

Known from the journal, by reading, and reproduced with a failing filter driver.

**Cause.** The marker named no submodule, so each edit anywhere counted as possible damage.

**Fix.** Before its first write, each submodule adds its directory and its repository to the marker, and only those are hashed. A power loss can damage all that were written since the last flush, so the list grows until then, and keeps an earlier update's entries.
An empty marker of an earlier release stands for all, and an earlier release reads the list so too.

**Cost.** One durable write for each submodule that is written, instead of one for each update.

**Test.** `test_an_interrupted_update_blocks_no_edit_in_another_submodule`.
