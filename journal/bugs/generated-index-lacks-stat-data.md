# The generated index made clean files look changed

A model that had not written the code found this, testing mounts. After a sync, `git diff-index` reported each converted file, and after a remount `git apply --index` refused files that Git had written. Plumbing does not refresh the index, and the generator gave stat data only to files that had their blob's very bytes and the mounted tree's id.

`LocalFileVerifier` now hashes each written file against its entry, staged or not, and then applies the attributes in both directions. Links are hashed too. A file whose executable bit alone differs gets stat data and is marked for a check, so `core.fileMode` decides.
Git compares whole seconds, so a file that changed in the current second is hashed again after that second. Giving it no stat data, as before, would have kept the bug for a command right after a sync. Copying Git's old stat data was rejected, since a sync has no old index to copy from.

Cost: the first Git command after a sync or a mount can wait up to a second longer. A file with a filter driver whose bytes differ from its blob, or whose `.gitattributes` only the server has, still gets no stat data.

Tests: `test_virtual_index.py`, and the cases `diff-index-reports-converted-files` and `apply-index-fails-after-remount`.
