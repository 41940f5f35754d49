# A later `text` rule overrode the migration guide's repair

Found by a model that had not written the code, testing the operator's tools.

**How it showed.** With `* text=auto eol=crlf` after the LFS patterns, each former LFS file without a NUL byte got CRs. Under Git LFS that rule had converted only the pointer. `merge=lfs-text` became `-text-text`, with the same result.

**Cause.** The repair put `-text` in the place of `filter=lfs`, and the last matching line wins. It checked nothing afterwards.

**Fix.** Every line that sets or unsets `filter` moves to the end of its file, in order, so exceptions such as `small.obj !filter text` still win. Attributes are removed as whole fields. Before the commit, Git itself lists the
files with `-text` and with `lockable`, and the commands stop unless they are the former LFS and `-text` files, and the same lockable ones. That catches what no edit of one file can repair, such as a rule in a subdirectory.

**Rejected.** Appending only the LFS patterns overrides their exceptions. A line for each file covers no new file.

**Not checked by the commands.** `ident` and `working-tree-encoding` also applied only to the pointer. The guide says to unset them.

**Cost.** Some repositories need one line by hand. **Tests:** `tests/cases/operator/lfs-attribute-repair-loses-to-later-text-rule.sh` and `test_repair_commits_only_attributes_that_keep_the_bytes`, which run the guide's commands.
