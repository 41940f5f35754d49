# `weir submit` acknowledged a commit that it never sent

**Found by** a model that had not written the code, testing submits under unusual Git settings.

**How it showed.** With `push.recurseSubmodules=only`, `weir submit` printed "Commit X is on main as X" and exited with 0. The server never got X.

**Cause.** `weir submit` runs `git push`, and took "no ref was rejected" for success. With that setting Git pushes the submodules, sends no ref of the
superproject, and exits with 0. The landing query then had no record, and an empty answer also means "landed under its own id".

**Fix.** Success needs a positive report: Git's porcelain output must list the submit ref as sent. That also covers a second trigger, found by
reading: release 0.1.0 could store a real ref below `refs/submit/`, and Git sends nothing if that ref has the value already. A refusal alone would fail work
that should succeed, so a submit reads `only` as `check`: it lands, or Git says which submodule to push first.

**A failed attempt.** The first version used `on-demand`. A later tester showed that Git then passes the submit's refspec on to the submodule, where it fails. My test had no submodule;
`tests/cases/trunk/submit-fails-with-unpushed-submodule.sh` has one.

**Rejected.** Checking afterwards that the branch reaches the commit: a force-push in between would turn a landed submit into a reported failure.
`weir push` keeps Git's meaning of `only`, and lists no ref as pushed.

**Cost.** None. **Test:** `test_submit_lands_although_git_is_set_to_push_only_submodules`.
