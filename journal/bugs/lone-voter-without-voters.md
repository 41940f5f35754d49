# An upgrade step left a lone voter without `[[voters]]`

Found by a model that had not written the code, testing the operator's tools.

**How it showed.** A voter that was added later lists only earlier voters. If it is the only one left, "remove former voters" empties the list, and the start failed with "voters: this key is required".

**Cause.** The upgrade step, and the message of a voter that waits for former voters, assumed that a voter lists itself.

**Fix.** A voter with an etcd log may omit `voters`, which then means only itself. That is the same as writing its own entry, so the checks at its start are unchanged. Without a log the key is still required,
since an omission must not found a cluster on an empty disk.

**Rejected.** Only rewording the step: the operator would have to copy three values into a new table, for no gain in safety.

**Cost.** None. **Tests:** `tests/cases/operator/upgrade-step-empties-voters-of-lone-voter.sh` and `NodeConfigTest.RequiresTheVotersOfANodeWithoutALog`.
