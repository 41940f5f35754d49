# The full-size run

## Problem

The [object-store tier](object-store.md) had run on 1.5 GB on one machine. The claim is that small voters serve a repository
far larger than their disks, as fast as large ones would. [figures-0.2.0.md](figures-0.2.0.md#the-object-store) has the figures;
this is how the comparison was chosen, and what went wrong.

## What to compare with

The stand-in takes 57 GB on a server, and a VM has 24 GB free.

| Option | Why not |
|---|---|
| A scaled-down stand-in on local disks | Other file sizes, so another storm |
| The same cluster with a cache that holds the tip | It still reads through the tier's code |
| Other machines with the same trees | The VMs' processors differ by up to 2 times, and the target is 1.2 |
| **A second cluster on the same machines, with the trees of the last 100 commits** | Chosen. The agents fetch the same blobs from both. It has 16.5 GB, which fits in the page cache, so it is the best case of local disks |

The stand-in's `team-` profiles took two of its 25 modules, 8% of the tree where the documents said 3%. They now take two or three
directories of the next level. That is still 805 MB for the average agent, so 300 clones move 243 GB.

## What the run showed

- **The load ran at 59 MB/s of blob versions, 22 minutes, where the guess was 5.** A VM's link carried 210 MB/s in a plain TCP test.
  At first one voter took the pushes and was also the leader, so each byte crossed its link five times: in, to two voters, to the
  store and back. The leadership was moved by hand after 14 minutes. Uploads then went from about 35 to 60 MB/s, through one S3
  gateway of 2 cores.
- **Uploads fell behind, and the 8 GiB disks filled.** 19 pushes were refused with "the disk is full", and the generator repeated them.
  Uploading from every voter was considered. With pushes spread over three voters, the busiest direction of the leader's link
  would fall from 2 bytes for each one pushed to 1.33. That did not seem worth a second way to take over a dead voter's work.
- **A full disk could have stayed full.** At one point 2.4 GB of a voter's 7.6 were neither uploaded nor waiting for an upload. A merge
  wants four times its size free, and only segments of 128 MiB were uploaded, so small segments pile up whenever the disk is
  nearly full; a `cache_size` above the disk's size does the same. The run got out of it when the backlog drained, but nothing
  guaranteed that. Letting merges use the reserve fails for a merge of 512 MiB. The leader now uploads segments from 4 MiB on when it has
  nothing left to evict, which needs no space, and eviction leaves room for merges. This was tested by itself, not in a second run.
- **GC deleted 9,200 entries and 2.2 GB during the load**, when every blob was reachable. The likely cause is chunks that parallel pushes of
  versions of one file had each stored. The agents read only recent trees, so they would not have noticed a loss. That is why the step
  `verify` exists: stock Git fetched all 14,653 blobs of the history, 80.2 GB, with the right hashes.
- A cycle that deleted 241 objects took 10.8 s, against 0.1 s for the next. It has to read the manifests, most of them from the store.

## A mistake in the method

Between storms the agents went back to their bases and ran `weir evict`. That leaves the chunks of replaced versions in the host store, by design.
So the second and third storms fetched 15 and 5 MB for each agent, about the new commit alone, and the first 61 MB. Only the first
read much from the store, and the machines were gone when the byte counts were read. The benchmark now deletes the host stores.

The storms are also bound by the agents' single core: each machine took nearly the same time on both sides, from 5 to 18 s. The clones are the
harder test, since they keep the voters' links busy for two and a half minutes with a working set above the cache.
