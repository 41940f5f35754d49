# Read lists

## The problem

At 80 ms, a fresh mount's 10% job is a chain of 120 misses on each of 8 threads, and [no guess](virtual-reads.md) finds directories that are drawn at random. The read history helped only on the
host that had it, and made one request for each directory, so it needed 40 connections.

## Fetching a list

| Option | Verdict |
|---|---|
| One request for each bundle | About 950 requests for the job. Kept where hosts serve each other, since they share only equal requests |
| Exactly the listed files | Reasoned: each file that the job has gained since costs a round trip |
| **Requests of 2 MiB, with the whole bundle if the list has half of it** | Chosen, for the read history too |

A read of a blob that is on its way waits for that request. Any other read is an ordinary miss, and the list's request leaves out what it has fetched.
Nearby, a list saves the mount a fifth of its CPU time: 2.9 to 3.1 s against 3.6 to 3.8.

## Knowing what a job has read

The kernel opens files by itself and serves them from its cache. So after a second sync the mount sees no read of an unchanged file, and its list would lack most of the job.

| Option | Verdict |
|---|---|
| Drop the cached pages at each sync | Reasoned: a repeated job would inflate and hash everything again |
| List all that is cached | The list would only grow |
| **Invalidate the attributes of the files that were read** | Chosen. The next `open` then asks for them. So does `stat`, which counts as a read too; a fresh agent would need those files anyway |

A directory listing would refresh those attributes silently, so such a file's entry gets no attribute timeout.
