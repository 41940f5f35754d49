# The storm on separate machines

## Problem
The headline figure came from agents that shared one machine's cores and wrote to tmpfs. It said 10 times Git. On machines with their own
disks the same release was 5 times Git, and no tool of the project could show that.

## Design
| Question | Choice | Why |
|---|---|---|
| How do agents start together? | Each machine polls the branch, as CI does | A coordinator needs a channel to every machine, and would hide the time until a node shows the merge |
| What is timed? | From when an agent sees the merge, and also from the start of the push | Otherwise work can move into the push and look like a gain |
| Whose CPU? | The whole machine's | A daemon and the kernel's writeback are not children of the command |
| When is the tree verified? | After a fixed delay | Hashing at once would take the cores of a host that still serves others |
| What is the peer? | One mirror on each server machine, with the merge already packed | It favours Git |

The 17 scripts of `bench/` became subcommands of `bench/run`. Those that measured withdrawn CPU targets were deleted. The C++ program
`weir-bench` was at first a second tool, with its own real clients, clone benchmark and nested results. `fleet` and `sweep` measure the same, so those
were deleted. The generator and the simulated clients need C++ for their speed, and are now the engine that `bench/run` calls.

## First runs
40 agents of 2 cores and three servers of 8. The new release was commit 23727cd, built with Clang; 0.1.0 was 59bcef1, built with GCC. The order was real files, 0.1.0, Git,
virtual files; real files, 0.1.0, virtual files, Git; real files, 0.1.0, virtual files. Git's third run was left out for time. Seconds:

| | p50 | p99 | From the push, p99 | Agent's CPU, with the job | Written, MB |
|---|---|---|---|---|---|
| Git 2.56 | 25.1, 24.6 | 39.0, 40.6 | 39.2, 41.0 | 24.0, 24.0 | 293, 264 |
| 0.1.0 | 6.3, 5.4, 5.5 | 11.5, 7.4, 7.7 | 21.3, 15.3, 14.9 | 9.8, 8.9, 9.5 | 911 |
| Real files | 4.0, 4.4, 5.2 | 7.7, 7.4, 6.5 | 17.1, 15.6, 14.2 | 7.3, 7.7, 7.9 | 860 |
| Virtual files | 0.55, 0.36, 0.45 | 0.75, 0.48, 0.53 | 9.2, 8.7, 9.0 | 6.5, 6.2, 6.6 | 5 |

## What they showed
- Real files gained 1.1 to 1.6 times at p50, and at p99 between nothing and 1.5 times. [agent-cost.md](agent-cost.md) has the profile.
- The merge's push, 8 s, now takes longer than the slowest sync. With virtual files it is nine tenths of the time from the push to a tree.
- A virtual job that reads a tenth of the tree downloads 101 MB: more than the 88 MB of the whole real sync. A miss fetches its directory's
  bundle whole, with no deltas.
- In an early run of 0.1.0, the third voter was still copying the merge's 425 MB while agents asked it for slices, and used 15 CPU-seconds against 6 for
  the others. A push needs only two copies, so the storm starts before the third. That was not changed.

## Final runs
Commit adfb3f6; the figures are in [figures-0.2.0.md](figures-0.2.0.md). Five sides three times take 35 minutes on one fleet, so three
fleets of 43 machines ran at once, for 11 minutes. Each ran all five sides, starting with another one, so every ratio comes from one set of machines.

- Every side was faster than in the first runs, 0.1.0 and Git too. Only the ratios can be compared.
- Real files went from 5.0 and 5.5 times Git at p99 to 6.3, 5.6 and 7.5. The agent's CPU went from 0.8 of 0.1.0's to 0.7, but the wait only
  to 0.8 or 0.9: both write 850 to 910 MB and flush them.
- The virtual job went from 4.3 and 6.3 times Git to 8.2, 6.2 and 8.7, and receives 73 MB in place of 101. It is now faster than real files in every run.
- Another job's read list saves 6 MB and no time. I had expected a gain, as a lone agent showed one; with a round trip of 2 ms the job is bound by CPU.
- The merge's push is slower than 0.1.0's in seven of nine runs, by 1.4 s at the median, which cancels the gain of real files for someone who waits from the push.
  Collision detection is the likely cause; these runs had no profile.
- The blob read's p99 is twice that of 0.1.0. That was not profiled either.
