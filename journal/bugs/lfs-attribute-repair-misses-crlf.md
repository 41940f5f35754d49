# The migration guide's repair missed CRLF, so checkouts changed binary files

**Found by** a model that had not written the code, following the migration guide.

**How it showed.** With `* text=auto eol=crlf`, the repair after `git lfs migrate export` succeeded, and every later checkout inserted CRs into the former LFS files.

**Cause.** `.gitattributes` is itself checked out with CRLF, and the guide's `sed` pattern ended in `diff$`. The second pattern also assumed the exact order and spacing that
`git lfs track` writes, and that the line has `-text`.

**Fix.** The first pattern allows trailing white space. The others remove each LFS attribute by itself, and put `-text` in the place of `filter=lfs`.

**Also wrong.** The guide said that older commits are checked out with the right bytes. They keep the appended line, so that is false under an `eol` attribute, and the guide now gives the
override. The workspace of the repair has converted files too, so the guide says to delete it.

**Cost.** None. **Test:** `tests/cases/operator/lfs-attribute-repair-misses-crlf.sh` and `lfs-attribute-repair-misses-tab.sh`, from a later tester. They run the guide's own commands.
