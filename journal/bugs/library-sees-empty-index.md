# Git libraries read a mount's index as empty

A model that had not written the code found this, testing mounts. After a killed sync, a commit by libgit2 deleted every tracked file. The pending index is a symbolic link, and reading that link failed with `EIO`. Git stops then, but libgit2 and dulwich take a path that they cannot `stat` for absent.

Now the link can always be read. After any failure (an interrupted sync, salvage, an unmount, a full disk, sizes that need an absent server) it leads to `control/unavailable-index`. That file exists, opening it gives `EIO`, and the read-only file system refuses its lock.
The search for local work takes an index that is still a link for pending.

A file with a bad signature on disk was rejected: it needs space, and Git would call the index corrupt, whose usual remedy is to delete it.

Still open: a library that already has the repository open when the mount's process dies cannot follow the link at all.

Tests: `test_virtual_index.py`, and the case `libgit2-sees-empty-index-after-killed-sync`.

The case `library-reads-empty-index-of-killed-mount` shows that. Every path through a dead FUSE connection fails `stat`, and only such a path can write the index on demand. So a fix must write the index in every sync, or [keep the connection](git-skips-files-when-mount-dies.md). Neither was built.
