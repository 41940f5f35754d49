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

## Results

Separate VMs, whose traffic goes through tunnels and whose processors differ by up to a factor of 2: three 4-core servers, eight 2-core agents, TLS, `weir.notifyWatchers=false`.
0.2.0 ran with its own servers. `bench/run fleet clone --depth 1 --virtual-percent 100 --read-percent 10` at 80 ms; each agent ran each row once, in rotating order. Seconds:

| Side | Clone and job, every run | Median | Median of the clone alone | MB |
|---|---|---|---|---|
| Git 2.56 | 26.9, 29.3, 29.7, 31.3, 33.0, 33.3 | 30.5 | 29.8 | 598 |
| 0.2.0 | 13.0, 13.4, 13.7, 14.0, 14.4, 14.5, 14.7, 14.8 | 14.2 | 3.8 | 169 |
| No list | 12.4, 14.6, 15.1, 15.4, 15.8, 16.6, 16.7, 17.2 | 15.6 | 4.2 | 163 |
| **The job's list from 300 commits earlier** | 5.6, 5.7, 5.9, 6.9, 8.9, 9.0, 9.3, 10.3 | **7.9** | 4.6 | 79 |

Two more runs of Git failed verification. They were the two that started while the mirrors' branch was being moved to the merge.

**Both targets are missed**: 1.8 times 0.2.0 against 2, and 3.9 times Git against 6. The list takes the job from 10.6 to 3.2 s, which is its time near the server. The rest is the
clone, at 2.0 to 6.2 s for 3.5 MB; 0.2.0 takes 2.4 to 3.9 s. [One slice](#why-the-clone-takes-seconds-at-80-ms) causes much of that. The list had every file of the job, since the generator's merge adds none that it reads.

Nearby, in **one storm** for each release, the sync and the job took:

| Side | Every agent | Median |
|---|---|---|
| 0.2.0 | 2.7, 2.8, 3.1, 3.3, 3.4, 4.0, 4.6, 5.0 | 3.3 |
| Now | 2.8, 3.0, 3.5, 4.4 | 3.2 |
| Now, with the branch followed for 30 s | 2.1, 2.5, 2.9, 3.2 | 2.7 |

Git's mirrors were down during these storms. A later run on machines of the same sizes had both sides, with build 72654f9, default settings and seed 2029. Each storm of Weir had
fresh mounts, which followed the branch for 30 s:

| | Sync, p99, s | With the job, p50, s | With the job, p99, s | Agent, CPU-s | MB in the storm | MB and CPU-s ahead |
|---|---|---|---|---|---|---|
| Git, one storm | 28.6 | 24.0 | 29.9 | 23.3 | 230 | |
| Weir | 0.18, 0.17, 0.17 | 3.54, 3.09, 2.79 | 4.16, 3.71, 3.72 | 6.0, 5.4, 4.9 | 42, 40, 40 | 245 to 262, 8.9 to 10.1 |

**The target of 10 times is missed**, at 7.2 in the worst storm. The job is bound by the agent's two cores, which need 2.4 to 3.0 s of the 3.0 that the target allows. Following brings only the
changed files, so the job still downloads the unchanged ones that it reads.

## Why the clone takes seconds at 80 ms

Three voters with TLS ran in one network namespace, and `weir clone --depth 1 --virtual` of 100,000 files in another. A relay between two TUN devices delayed each packet by 40 ms and logged it.
The MTU was 1,500 and the congestion control BBR. The machine's load was 360, so the times include waits for a core. Ten clones took 2.4 to 3.5 s; six of them lost 0.2% of their packets, which made no visible difference.

| Step | Seconds |
|---|---|
| Until the plan has arrived: TCP, TLS, the node list, the probe of distances, the refs and the plan, each after the other | 0.8 to 1.1 |
| **One slice of 3.56 MB**, which is nine tenths of the bytes | 0.8 to 1.9 |
| Indexing, starting the mount and the switch, with no wait for the network | 0.6 to 1.0, and once 1.9 |

The server cuts a tree slice at 4 MiB, so nearly all of this clone comes over one connection, in slow start. That needs at least 9 round trips. Each slice goes to a random node, so the large one
got the open connection in six clones and a new one, for two more round trips, in the other four. One of those also made a seventh request. The 6 s of the separate VMs were not reproduced; their tunnels may add to that one flow's time.

Nothing was changed. By arithmetic, the floor of this design is about 18 round trips, or 1.5 s:

| Reasoned about only | Saves |
|---|---|
| Slices of 1 MiB | Two round trips of slow start, which the new connections' handshakes take back |
| Give the largest slice the open connection | Two round trips in four clones of ten |
| Probe the distances beside the first requests | Two round trips |
