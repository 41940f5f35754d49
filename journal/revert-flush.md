# Flushes of `weir revert` and `submit -m`

[The check of careless input](check-input.md) found that 5,000 files took 25 to 77 s on a busy disk, and under 2 s on tmpfs. `strace -f -c` showed four syncs for each file in a revert, and two in a submit.

## Revert

Each step now runs for all files, and a flush follows it: create the copies' directories, move the files there, write the new files under temporary names, and rename those into place.
So every copy is durable before the first file is replaced. A moved file's content is now synced too; before, only its name was. A repetition after a kill first flushes the copies that it finds.

A flush follows [the checkout's rule](file-flush.md): one `syncfs` for more than 128 files, unless the machine has much other dirty data. Otherwise each file and directory is synced, on up to 32 threads.
That is always so on Windows, where only an administrator can flush a volume, and in a mount, whose daemon a `syncfs` does not reach. There the count still follows the number of files. Neither was timed.

5,000 small files in 50 directories, on ext4, with two cores at a load average of 170 to 200. The programs alternated, three times each. The counts are from a fourth run, and include Git's.

| Command | Syncs before | After | Seconds before | After |
|---|---|---|---|---|
| `revert` | 20,057 | 5 `fsync`, 5 `syncfs` | 8.9, 4.8, 13.3 | 2.7, 2.7, 2.3 |
| `revert --restore` | 20,054 | 3 `fsync`, 5 `syncfs` | 17.1, 19.5, 62.6 | 2.2, 2.8, 10.3 |

The cost: an interrupted restoration can leave all selected files absent until its repetition, as a revert always could. Before, it was one file.

`test_revert_durability.py` checks the counts, the order of separate syncs, and a power loss on ext4.

## Submit: unchanged

`submit -m` makes 10,414 calls of `fsync`. Git syncs each loose object, one after the other. Weir then syncs each object in a changed directory again, concurrently, before it moves the branch.

| Option | Result |
|---|---|
| `core.fsyncMethod=batch` | 5.5, 4.7 and 5.8 s, against 9.1, 12.8 and 20.5 s. Git still waits for each object, in 5,052 calls of `sync_file_range`. Its manual for 2.39 and for 2.56 vouches for the mode only on macOS and Windows, and Git for Windows has it by default. Not taken |
| `core.fsync=none`, then one flush | Not run. A power loss in between would leave empty objects under their final names, which is [a bug that was fixed](bugs/power-loss-after-commit.md) |
| Weir writes the blobs into one pack | Not built. It would give a constant count for files that no attribute converts, and is the next step |
