# Fault testing

## Problem

The guarantees concern what clients see while nodes fail. The integration tests each stage one failure,
written by whoever wrote the code, so they find only what that author expected. The checker in
`tests/fault` was written from the design, the manual and `--help`, without reading `src/`. Source was
read afterwards, to write the mutation patches and to locate bugs.

## How to check a history

| Option | Verdict |
|---|---|
| A general linearizability search, as in Knossos or Porcupine | Reasoned about only. Exponential in concurrent and unanswered writes, and a long run has hundreds of the latter |
| Compare the nodes' logs or states | Rejected. It trusts the system's own account, and misses a stale answer |
| Unique values, and compare-and-swap for every write | Chosen. Each write names its predecessor, so the order of a ref is read off the record. The check is one sort |

Git's protocol sends the old value even for a force-push, so all three clients fit. Only absence is not
unique. The workload therefore never creates a deleted ref again, and an absent ref counts as deleted
only once it is known to have existed.

No check depends on speed. Expiry is compared with the last time at which the value was certainly
current, and delays are reported but not asserted. So the short run is sound on a loaded machine.

## How to inject faults

| Fault | Chosen | Instead of |
|---|---|---|
| Power loss | ext4 on a loop device, and its shutdown ioctl without a log flush. A probe confirmed that a synced file survives and an unsynced one does not | SIGKILL, which keeps the page cache; a preloaded library, which Go's etcd bypasses |
| Partition | A namespace for each node, and a wrong static neighbour entry. It is silent, works in one direction, and needs no firewall | TCP proxies, which need other peer URLs and acknowledge what they drop |
| Lag | A token-bucket queue | `netem`, which the kernel used here lacks |
| Cleanup | The whole run is inside process, mount and network namespaces | Teardown code, which a killed run skips |

## Bugs found

None lost an acknowledged push or served a stale ref. All were fixed in the product.

| Symptom | Fault | Cause |
|---|---|---|
| A node aborted, 6 times in 4 faults | Full disk | An assertion in RocksDB's info log, after a failed write |
| The healthy voters stalled for 0.6 to 2.5 s, 6 times of 6 | A rebooted voter returns | etcd's leader blocked on the socket of the dead member |
| Pushes stalled for 8 s | The leader stops during a sweep | The sweep had to expire by itself |
| Pushes through edges needed 2.1 to 2.8 s | The leader's machine dies | Edges waited 2 s for the dead voter, and then suspected each other |
| Edges served no ref for 9.8 s | One voter on a slow link | They stayed with that voter |
| A voter waited forever, at minute 10 of a long run | Two voters replaced, then an empty disk | Its configuration named only removed voters |
| `weir` exited with 7 | One clock a year ahead | That node alone judged a token's expiry |
| `weir push` ended with "may have taken effect", 5 times in 31 minutes | Any lost node | Another client had moved the ref before the repetition arrived |
| Ref reads on healthy nodes took up to 10 s, or failed | The leader's link is congested | It kept the leadership, and each barrier crossed its link |
| `weir admin` hung until it was killed after 300 s | Power loss | The HTTP client that replaced libcurl kept the kernel's TCP keepalive time of 2 hours |
| `weir sync` reported a segment as not found, 4 times in 31 minutes | None needed | A node that lagged behind a compaction named the same replaced segments in four plans in a row |
| Fetches on healthy edges failed for 20 s | A voter on a slow link | Voters deleted a segment that an edge was still attaching, since it was in neither its catalog nor its index |
| `weir admin` failed in 1 of 24 short runs on two loaded cores | None needed | It has one node to ask, and allowed 2 s for the handshake |

The runs with 200 clients were the first to show five of these. The failures on edges break no rule of the
checker, since a node may refuse: they showed in the count of error responses from healthy nodes, which is
reported for that reason.

The slow leader took two fixes. Handing the leadership over cut the longest push-to-visible time from 10.7 s
to 2.8 s in one run, but left 8.1 s in the next: at 2 Mbit/s the handover itself was stuck on the link. With an
election forced after that, the longest of 9 faults was 4.8 s.

## What a clean run did not show

Comparing the workload with the thresholds in the manual showed that the early clean runs had skipped
the product's main paths.

| Hole | Closed by |
|---|---|
| Every tree had at most a few files, and `weir` asks for a checkout plan only from 128. No checkout slice was ever sent | A default branch of 1,080 files, with clients that move between its versions and between profiles |
| Large files had 6 MiB. Nodes chunk from 4 MiB, but `weir` transfers chunks from 8 | Files of 9 MiB as well |
| A commit could expire early unnoticed if only a descendant or a pin retained it | The record has parents and pins |
| A node under SIGTERM was excused for cutting a response | Graceful faults excuse no truncation |
| A command that hung was excused if its node had a fault | A hang is always a violation |
| Revocation and backups were not in the record | A client that uses revoked tokens; a restored backup is checked as one read |

## Mistakes in the harness

- Clients chose a random node for each request. Within seconds of a silent failure nearly all of them
  were waiting on the dead node, so the load vanished when it mattered. Each now keeps to two nodes for a
  while, and every node has its own reader and pusher.
- A push-to-visible time of 17 s was the poller's own 20 s timeout on a connection that a power loss had
  left open. Pollers now give up after 2 s.
- A failover time of 17 s counted a node that was not a member at the time.
- Bit flips in etcd's files would mostly hit the preallocated zeros of its write-ahead log. They now avoid a
  file's trailing zeros.
- `member replace` ran before the new node listened, and was rightly refused.
- Every node reported 167 MiB of peak memory: `ru_maxrss` survives `exec`, so this was the harness's own
  size. The run reads `VmHWM`.
- When one wrong clock failed `weir` commands, the first response was to give the clients 1,000-day
  tokens, since the behaviour was documented. Review found that this hid a real bug. The default lifetime
  is back, and any client's refusal now counts unless all clocks are ahead.
- The recorder wrote under a mutex. In the overload run, threads queued on it for up to 26 s, away from the
  cluster: the nodes refused 180 requests in 47 s with the mutex, and 2,337 in 95 s without it.
- A run of 200 clients reached 5 GB and was killed at minute 22, when the machine ran out of memory. glibc
  raises its threshold for `mmap` after a large `free`, and each thread's arena then keeps such blocks. With a
  fixed threshold the harness had 360 MB at minute 12.
- In an overload run with a retention of 10 s, 11 `weir clone` commands that had been queued for longer than
  that ended with `expired`. A clone fetches every branch, and some had been force-pushed. That is within
  the guarantee, but says nothing about overload, so that run uses 300 s.

## Broken builds

`scripts/mutation-test` runs 10 clients for 40 to 90 s against each.

| Defect | Fault | Violations of the expected guarantee, in two runs |
|---|---|---|
| Acknowledge before the majority | Empty disk | 5 and 5 |
| Skip the sync of segments | All machines lose power | 5 and 5 |
| Skip the read barrier | Partition, slow link | 321 and 518 |
| Skip the rejoin check | An old disk beside a lagging voter | 63,012 and 29,538 |
| Ignore retention | Kill | 95 and 113 |
| Ignore pins | Kill | 28 and 45 |
| Skip the lock check | Kill | 10 and 8 |
| Trust a token from a state of any age | Partition | 1 and 3 |

Three were missed at first, because chance seldom hits their window.

| Missed | Why | Change |
|---|---|---|
| Early acknowledgement | The other copies were complete by the time of the kill. It had been detected earlier, by luck | The throttled voter is sent a 2 MiB push, and dies as soon as it answers |
| Ignored pins | A random pin rarely outlived its commit's own retention | One client renews a pin for three retention periods |
| Stale tokens | Tokens were replaced faster than the 4 s in which they may still work | Each stays in use for 9 s after its revocation, on every node |

## The check of release 0.2.0

Comparing the manual with the record again showed these holes.

| Hole | Closed by |
|---|---|
| No client watched | Two watchers, killed or stopped by `--count` and resumed from a position file |
| Each client had its own host store, and no host served another | Hosts of three or four clients with one store of 48 MiB and one daemon. Files of the store are damaged, it is deleted, and the daemon is paused or killed |
| Any failure of a virtual workspace was excused, and its rejected pushes counted as unanswered | They are judged like those of `weir` |
| Submits left the tree unchanged, so a replay could drop a file unnoticed | Submits that add a file, which the audit finds at the tip |
| No push met a rule | A client that rewrites a protected branch and pushes `aux.c` |
| Store faults ran only by themselves | Runs with the store under every other fault |
| Nothing showed that a feature did any work | The report has the counters of garbage collection, the store and the hosts |
| The live test of a push between the mark and the sweep had been removed | 200 pushes at about their commit's expiry. It found `skip-mark-in-sweep` in 1 of 2 runs, so the simulation remains the sure test |

| Symptom | Run | Cause |
|---|---|---|
| `git commit -a` in a virtual workspace found nothing to commit, twice in 19 minutes | Seed 103 | The index took the file's old stat data, waited for the next second, and was dated then. An edit of equal size during the wait looked unchanged to Git. The first guess was a stale kernel dentry |
| A deleted workspace had a `.git` again, 17 times in three runs | Seeds 101, 103, 104 | The daemon's renewal of pins created `.git/weir`. It now records nothing there. Only not creating directories would have left `rm -rf` a race |
| A voter cut a response with `RequestTimeTooSkewed` | Seed 103, `clock-jump` | S3 signatures carry the local time. libcurl 7.88 sends a given date twice, so Weir now signs, with the store's time |
| Fetches took up to 5 minutes, and some then lost their replaced segment | Seeds 103, 105 | With a block cache of 1 MiB, as with a full disk, each entry cost a block's download: 34 GB for 226 MB of evicted segments. Voters now keep the last 32 blocks in memory. The first guess was a leaked admission slot |
| A restore failed with an empty reply from the store, after `clock-jump` | Seed 106 | The first fix kept an offset from the wall clock, which was wrong again once that returned, and an upload is not repeated. The store's time now runs on the monotonic clock |
| A killed clone could not be resumed: `cannot fast-forward` | Seed 105 | Its branch had been force-pushed meanwhile. A resumed clone now resets a branch that has no local commit |
| A damaged pack index entered a workspace from the host store | Seed 105 | The file was replaced between its check and the hard link to its name. The link now goes through a descriptor whose content is compared. Only the fault run covers this |
| `weir clone URL .` called its own files untracked, once | Seed 105 | Not fixed. From reading: the download outlasted the retention period of 10 s, its commit had been force-pushed away, and the retry started over the files of the first attempt |

With seed 105 again, the store sent 0.48 GB for 351 MB of evicted segments, and no command hung. Seeds 101 to 104 were
not repeated after the fixes; seed 106 was, with no violation.

The last runs were built with Clang, and ran beside other work at a load average near 90. The local ones had
`--clients 30 --interval 0.5 --hold 5 --duration 330`. The counts are in that release's docs/guarantees.md.

| Commit | Seed, duration | Faults | Violations |
|---|---|---|---|
| `5f1b379` | 201, 351 s | 31: processes, power, network, a slow or absent store | 0 |
| `5f1b379` | 202, 350 s | 24: disks, faults during a rejoin, wrong writes of the store | 0 |
| `5f1b379` | 203, 373 s | 15: clocks, membership, backups, slow operations, wrong reads of the store, the tier off and on | 0 |
| `5f1b379` | 205, 69 s | `overload`, with the default clients | 0 |
| `5f1b379` | 204, 317 s | 15, on separate machines, with `workload --clients 50 --interval 0.7` | 0 |
| `244a395`, after two small changes to `weir watch` and its errors | 206, 174 s | 15 of 7 kinds, with `--hold 4`; 21,528 operations | 0 |

On separate machines, the record was checked again with each fault's own nodes and interval, up to 10 s after its end,
in place of `--external-faults`, which excuses every failure. Three more machines synced the default branch 1,488 times,
served each other, and compared every file with its id. After each of their 8 power losses, `git fsck` and `weir verify`
passed. The virtual workspaces and the other hosts were all on the workload's machine.

In the run with seed 203, an edge refused connections for 27 s during a rolling restart. A TLS connection that has sent no request
has that effect: the drain waited for its 30 s header timeout. Such a connection now gets 2 s, and a request that outlasts them is logged.

## The long runs of release 0.1.0

`scripts/fault-test run DIRECTORY --clients 200 --extra-faults frozen-disk --duration SECONDS --seed SEED`,
on 12 cores of one machine, with 3 to 5 voters, 2 edges, TLS and a retention period of 30 s.
[figures-0.1.0.md](figures-0.1.0.md#failover-and-cleanup) has the failover times.

| | 30 minutes | 20 minutes, after four more changes |
|---|---|---|
| Commit | `b6091b6` | `ef65332` |
| Duration, seed | 1,814 s, 32 | 1,226 s, 35 |
| Faults | 94, of 33 kinds: all but `overload` | 61, of the same kinds |
| Operations by `weir`, stock Git and light clients | 55,450, 16,194 and 307,656 | 35,816, 11,172 and 204,537 |
| Acknowledged pushes | 65,541 | 42,950 |
| Successful ref reads | 165,479 | 109,695 |
| Fetches that succeeded; that ended with `expired` | 71,303; 19,941 | 48,955; 12,183 |
| Locks granted | 1,536 | 975 |
| `weir` commands killed; workspace checks | 2,619; 35,587 | 1,707; 23,427 |
| `weir` commands that failed | 0, and 28 refused while every clock was a year ahead | 1 clone from a dead node that the client did not know yet, and 16 refused likewise |
| Longest time from a push until a healthy node served it | 4.09 s | 3.36 s |
| **Violations** | **0** | **0** |

On separate machines: `scripts/fault-test workload URL... --clients 100 --interval 1 --retention 30` against 3 voters
and 2 edges, each a VM with the Debian packages and TLS. A power loss there drops unsynced writes and does not close
connections.

| Commit | Duration, seed | Faults | Operations | Acknowledged pushes | `weir` commands that failed | Violations |
|---|---|---|---|---|---|---|
| `227c381` | 607 s, 41 | One node or a minority at a time: 15 power losses, 16 partitions, 1 pause | 101,149 | 19,869 | 0 | **0** |
| `5e46e2d` | 426 s, 43 | Likewise: 9 power losses, 11 partitions, 2 pauses | 70,042 | 13,708 | 0 | **0** |
| `5e46e2d` | 426 s, 42 | With outages: 3 power losses of all voters and 1 of both edges, 2 emptied disks, 2 three-way partitions, a power loss during a partition, a pause of all voters | 69,233 | 13,423 | 103, which the check allows in a run with outages | **0** |
| `ef65332` | 246 s, 44 | With outages: power losses of one voter, all voters and both edges, 1 emptied disk, 3 partitions | 40,869 | 8,008 | 0 | **0** |

## Three faults after the last long run
The short runs of the test suite, with a retention period of 5 s, then found what 30 s had hidden: `weir --json watch` ended with a multi-line
error, a cut watch was repeated from its first position and so expired early, and a [submit landed twice](submit.md#a-submit-that-outlasted-the-retention-period).
After the third fix only those five short runs were completed. The run on separate machines predates all three.

## The second check of release 0.2.0

| Hole | Closed by |
|---|---|
| No client lost power under a mount | The fault `client-power-loss`: a workspace of each kind on its own ext4 image, with a power loss at a random moment of a sync and after a synced edit |
| Mounts read only whole files | A client that reads random ranges of a 10 MiB file, of which each version replaces the last by a force-push |
| No lock was released by a push | Half of the pushes of `weir`'s lock clients have `-o unlock`. The lock must then be gone if and only if the push was accepted |
| ext4 hid a missing `fsync` | Every image is mounted with `noauto_da_alloc` |

| Symptom | Run | Cause |
|---|---|---|
| After a power loss the index was empty, in 5 of 6 workspaces, real and virtual. A finished sync was lost, and every `weir sync` failed | Separate machines, the first power loss | `git status` had replaced the index, and Git does not sync it by default. `weir clone` now sets `core.fsync=index` |
| `weir daemon status` exited with 6 | 2 of 5 short runs of the test suite | The daemon was killed during the call. It now counts as not running |
| An edge refused connections for 26 s | Seed 301, `rolling-restart` | The cause above: a TLS connection with no request. One such connection, opened by hand, delayed a drain by 30 s |
| `git checkout` in a mount died under `ulimit -v` of 8 GB | From reading, then a script | Git kept a window of 1 GiB for each blob that it read from the computed pack. A mount now sets smaller limits |

The empty index is the lesson. The new local fault had passed 48 power losses just before, with the same commands. By default ext4
writes a file's data before a rename that replaces another file, so it forgives the most common omission of `fsync`. The
virtual machines' disks do not. With `noauto_da_alloc`, and a `git status` before the power loss, the local run failed at once.
Only the index is synced: syncing refs without their loose objects would trade one damaged state for another, and syncing
those costs a disk flush for each added file. The cost of the index's flush for `git status` was not measured.

These runs found nothing else. The first three had the object store.

| Commit | Seed | Retention | Duration, faults |
|---|---|---|---|
| `1d57ad2` | 301 | 6 s | 216 s, 14 |
| `4f34484`, with `cache.memory` of 1 MiB, so that entry tables are read from damaged and failing disks | 304 | 8 s | 232 s, 20 |
| `0317010` | 306 | 7 s | 258 s, 15 |
| `8addd5d` and `82bfe88`: the test suite's groups, at load averages of 30 to 160 | 0, 321, 322 | 5 s | 17 runs of about a minute |

In the run with seed 306, each edge took 9 to 12 s to drain. Its handlers were still asking the voters for a replaced
segment, for history slices. No `weir` command took longer than 6 s meanwhile.

### The last runs

The local runs had `--clients 30 --interval 0.5 --hold 5 --duration 300`, beside other work at load averages of 50 to 460.
Those on separate machines had `workload --clients 50 --interval 0.7`. Three changes to the client followed `adfb3f6`, so everything
was run again, and once more after the fix to filter drivers in `3ba043c`.


| Faults | Retention | `adfb3f6`: seed, duration, faults | `4f79f53` | `3ba043c` | Violations |
|---|---|---|---|---|---|
| Processes, power, network, a slow or absent store | 30 s | 401, 405 s, 19 | 411, 319 s, 21 | 421, 334 s, 24 | 0 |
| Disks, faults during a rejoin, wrong writes of the store | 10 s | 402, 390 s, 13 | 412, 361 s, 15 | 422, 319 s, 17 | 0 |
| Clocks, membership, backups, slow operations, a frozen disk, wrong reads of the store, the tier off and on | 30 s | 403, 397 s, 10 | 413, 359 s, 10 | 423, 340 s, 10 | 0 |
| `overload`, with the default clients | 300 s | 404, 82 s, 1 | 414, 73 s, 1 | 424, 76 s, 1 | 0 |
| Separate machines | 30 s | 405, 324 s, 14 | 415, 315 s, 14 | 425, 315 s, 13 | 0 |

The first two rows count one `client-power-loss` each. On separate machines, the record was checked again with each fault's own
nodes and interval, up to 10 s after its end. For seed 405 those were the planned times, which the faults lagged by up to 15 s, so that
run gives no time to visibility. One of its clones failed, on a voter without power that was the only node that the client knew.
Three clones of seed 425 failed likewise, on a host whose cache the test deletes and damages. That run omitted the schedule's
last power loss of a voter, which could have fallen after the end of the load. The workload has no filter driver, so only
`test_workspace_filters.py` covers the fix itself.

In the last run, three more machines synced a real and a virtual workspace 1,584 times, served each other, and compared every
file with its id. After each of their 24 power losses, both workspaces passed `weir verify`. In 37 of these 48 cases the
last sync had finished, and its commit and files were intact. A file that had been saved with `fsync` was never lost.

## All mutations, for 0.3.0

The 29 patches had only been run a few at a time. They were now all run on `42a83d2`, in four batches on 8 cores, at load averages of 160 to 390.
Two of them have both a fault run and a simulation, so there were 31 checks. 27 detected their defect, and four did not:

| Mutation | Result | Cause | Change |
|---|---|---|---|
| `delete-without-revocation` | Did not compile, which ended the script without a message | It left a private field unused | The patch is repaired, and the simulation finds it at seed 21. The script reports a failed build and goes on |
| `evict-unverified-upload` | Found by the simulation, and not by the fault run | Since [checked copies](checked-copies.md), a voter reads the object again before it evicts, so no client sees a loss | The simulation keeps this patch. The fault run gets `evict-without-any-check`, which removes both checks |
| `ignore-pins` | No violation | The starved pinning client pinned twice, 7 s apart, with a retention period of 10 s | The fault `pinned-deletion` lasts until a pin has been a commit's only root for three periods: 8 and 6 violations in two runs |
| `trust-stale-tokens` | No violation | It needs a token that is granted before a partition, revoked in it, and used on the isolated node 4 s later. The starved client replaced its token every 11 s | The fault `revocation-in-partition` takes those steps in order: 1 violation in each of two runs |

The last two had been missed before, and the fix then only improved the odds. A check that a random client reaches by chance is silently absent
on a loaded machine, and the run still reports no violation. Both faults are now default faults, and a group of the test suite, which the unchanged build passes.

With these changes all 30 patches are detected. The narrowest results were `trust-unsynced-journal-name`, at seed 8,132 of 30,000, and `skip-read-barrier`,
with 4 violations. The fault runs of `skip-read-barrier`, `skip-lock-check`, `forget-submits` and `ignore-retention` still rely on the random clients.

### Are the replacements as strict?

A model that had not written these changes reviewed them. No limit, seed or workload was loosened, and the random clients still run under every fault.

| Change | Judgement | Now |
|---|---|---|
| `revocation-in-partition` in place of `partition`, for `trust-stale-tokens` | Stricter in time, at 4.1 s, but weaker in two ways. It never cut off an edge, which `partition` may do. Its one request could time out, and the run then passed | An edge is cut off too, and each node must respond. The mutation gives 2 violations, one on each node |
| `pinned-deletion` in place of `kill`, for `ignore-pins` | It passed if garbage collection had not run, or if every fetch failed | It lasts until an unpinned commit that was deleted later has expired on a node, and that node has then answered for the pinned one. The mutation gave 39 violations in a run of 72 s |
| `evict-without-any-check` in place of `evict-unverified-upload` | As strict as a client's record allows: a loss needs both checks removed. Each check alone keeps its mutation in the simulation | Unchanged |
| The repaired `delete-without-revocation` | The same defect, with a statement that has no effect | Unchanged |
| `scripts/mutation-test`: a limit on jobs, and failed builds | As strict. A failed build gives exit code 1, and the patterns and run options of the other mutations are the same | Unchanged |

Both mutations were in one build for that run. The unchanged build passes both faults. Three weaknesses remain:

- A pinning client that is starved for a whole retention period loses its pin legitimately, and that run shows nothing about pins.
- No mutation now shows that the random pin and token clients detect anything during other faults.
- Three plans accept a violation of `recovery`, which any timeout of the harness also causes. On a loaded machine, read their logs.

## The last runs of 0.3.0

All on `a896e8a`, the last change to the code, with the options above. The local runs shared the machine with the test suite.
The counts are in that release's docs/guarantees.md.

| Faults | Seed, duration, faults | Violations |
|---|---|---|
| Processes, power, network, a slow, hung or absent store | 501, 360 s, 21 | 0 |
| Disks, faults during a rejoin, wrong writes of the store | 502, 328 s, 18 | 0 |
| Clocks, membership, recovery, a cloned cluster, backups, slow operations, wrong reads of the store, the tier off and on | 503, 398 s, 11 | 0 |
| `overload` | 504, 2 faults | 0 |
| Separate machines, with no object store | 505, 315 s, 9 | 0 |

The last record was checked only with `--external-faults outages`, and not with each fault's own interval. So it shows safety, and says little about availability.

## The second check of 0.3.0

The fencing of old voters, the lock rules, node histories and admission changed after `a896e8a`. A model that had written none of the code ran the checker again on `6c6e6b0`, with the
options above and no repetition. Other work kept the load average between 50 and 310 on 32 cores. There was no new run on separate machines,
and none after two later changes: that of one error message, and `5abd937`, which affects only `--clean` with `--no-flush`.

| Faults | Seed, retention, duration, faults | Longest time until a push was served | Violations |
|---|---|---|---|
| Processes, power, network, a revocation in a partition; a slow, hung or absent store, and cut reads | 601, 30 s, 523 s, 22 | 15.6 s | 0 |
| Disks, a frozen one too, faults during a rejoin, a pinned deletion, wrong writes of the store | 602, 10 s, 344 s, 16 | 2.3 s | 0 |
| Clocks, membership, recovery, a cloned cluster, backups, slow operations, wrong reads of the store, the tier off and on | 603, 30 s, 514 s, 11 | 5.3 s | 0 |
| `overload`, with the default clients | 604, 300 s, 94 s, 1 | 5.2 s | 0 |

Together they had all 49 kinds of fault. Two things in the records are no violations, but needed a cause.

| Seen | Cause |
|---|---|
| 14 samples of the time until a push was served exceeded 5 s, 12 of them during `store-hung` | In each run's worst sample the poller had begun no read for 15.6, 5.2 and 4.7 s, though it pauses for 0.25 s. Its next read took 0.1, 0.1 and 0.9 s, and had the push. The clients are threads of one process, to which `store-hung` adds 800; that they starve the poller is a guess. The measure needs pollers in their own process |
| Three clones failed at once with `1 tried` during `recovery`, for a client that had cloned before | A user's node list counts only for the URL that gave it, which keeps tokens from other servers. A probe showed the same with one dead voter. guarantees.md said "first clone from a cluster", and is corrected. `WeirClient._cached_nodes` still assumes that, so a run can report a false violation of failover. Here the outage excused it |

### Promises that the record does not check

| Promise | What the record shows | Tests |
|---|---|---|
| Saved, never backwards, fetchable, verified, never truncated; submits, watches, revocation | Checked, with seconds in place of 14 days | |
| A push is visible everywhere within 5 s | No answer is stale, but refusals and delays are only reported | None |
| A node that lacks an object waits or proxies | It never calls one unknown. A 503 from a healthy node is only counted; there was none | `test_edges.py` |
| Old voters stop after a recovery | `recovery` deletes their etcd data first. It shows only that the fence stops no right cluster | `test_recovery.py` |
| Positions of two histories are never compared | The furthest voter is recovered, so no acknowledged push is abandoned. No client can reach the clone | `test_recovery.py`, `test_moved_names.py` |
| Work under a lock stays protected | One owner, on one branch, with no merge. Edit branches, scopes and rules 2 to 4 are not checked | `test_lock_routes.py`, `test_lock_model.py` |
| A workspace survives a full disk | Only host stores fill | `test_workspace_crashes.py` |
| A write that succeeded is never lost | Synced files across a power loss. No save races with a sync of real files, and no power loss follows a local commit | `test_concurrent_saves.py`, `test_virtual_writes.py` |
| Moved workspaces, output directories, submodules, `--no-flush`, SHA-256, libgit2 and dulwich, an edge's rights | Not in the workload | Each has its own file |
| A queue that advances does not time out | `overload` lasts 30 s | `test_overload.py` |

### Are the new exceptions unavoidable?

The fault model had gained three rows under "Why no design avoids it", and a paragraph on a workspace's configuration. Each is unavoidable only in part.
The probes used real processes and no load.

| Exception | Judgement | Probe |
|---|---|---|
| Old voters that reach neither the recovered voter nor the bucket | Unavoidable, if a majority must work without them. A conditional write to the bucket for each commit would close it, and stop all pushes in an outage of the store | |
| The same after a recovery at a new URL | Avoidable. The operator knows whether it is a clone, and `recover` could put that in the token | Only read |
| An image from when a voter was alone | Unavoidable while the others are unreachable, unless each reboot of a single voter needs an operator. Otherwise it is a race that asking first avoids | With the others paused, it served an old ref and acknowledged a push |
| An empty disk, and a configuration with no other voter | Avoidable: an empty disk need never found a cluster without a command. It breaks the rule that such a node catches up before it answers | With the others paused, it denied that the repository exists, and acknowledged a push to a new one |
| An image that predates two recoveries | Avoidable with a list of ancestor histories, which [histories.md](histories.md#old-voters) rejected: an old image is of an ancestor, and a new recovery is not. The row was also wrong for voters that reach the recovered one | They stopped within 5 s of their start, in 3 of 3 probes. That a token alone does not stop them was only read |
| The configuration after a power loss | Git's write cannot be made durable, but `weir` could restore a synced copy, and write upstreams itself | Only read |
| "Files and commits stay intact" | Too strong, and the exception was unnamed. Git syncs neither loose objects nor refs by default | A power loss after `git commit` left an empty object and a malformed branch, and `weir status` exited with 8. With `core.fsync=all` the commit survived |

The surprise in the fifth row led to a defect. The latest voters stop for a wrong reason. From reading: they announce their membership, the lone voter
learns it and reports it as its own, and so it has their count of recoveries and a quorum in another etcd cluster. That is the evidence for two recoveries from one image.

An old image gives the same evidence. In 4 of 4 probes, a voter was imaged alone after one recovery, and rebooted from that image after a second. It served an old ref and
acknowledged a push, **both healthy voters stopped**, and their error told the operator to delete their etcd data and join it, which would lose every push since the image.
Since `a96c191` the error warns of this case. The runbook already forbade that image, and now has the way back, which worked in its one probe. A first way, which left the restored voter down, did not: a voter without its
continuity marker waited for it.

It is fixed: a voter gives its etcd cluster id as evidence only if its state is of the history that it reports, and it stops when it learns of a later one
(`test_an_image_of_an_earlier_recovery_stops_only_its_own_voter`). The price is that the voters of the fifth row no longer stop for that wrong reason, as the fault model says.
The list of ancestors would close both. The fault runs above predate this fix.

### Three failures of the suite

| Test | Cause | State |
|---|---|---|
| `test_absent_segments`, in 2 of 5 runs | A fault of the product. An edge kept forwarding pushes to a voter that had a quorum and disk space, but could not load the repository. I first blamed the test's timing, and then looked for an HTTP error, but the voter fails the push in its report | An edge now asks last the voter that has last failed a push. The test is unchanged, and a new one breaks each voter in turn |
| `test_request_cost_runs_every_operation`, once | It exceeded its 180 s at a load average of up to 300 | Unchanged |
| The fault group `store-stalls`, in 1 of 3 runs | `store-hung` needs 768 of its 800 fetches to wait. Its threads took 57 s to start, beside a large deletion on the same disk. The first 690 waited and then succeeded. The other 110 came after the outage was 40 s old, and were refused with a retry hint, as documented | **Open**, as a weakness of the test on a starved machine. It is unchanged, and the run was not repeated |

## Handovers, lost responses, combined overload and returning edges

The fault runs of 0.3.0 missed bugs that models found with [handovers](bugs/stale-read-after-handover.md) and [closed connections](bugs/git-resends-push.md). These faults add those kinds.
Each waits for its trigger, fails without it, and counts it in the report. They run only if named, so that a seed keeps its sequence of the default faults.

All runs had 3 voters, 1 edge and 10 clients, at load averages of 200 to 460 on 32 cores. Each lasted under 3 minutes.

| Faults | Trigger in one run | 0.3.0 | 0.4.0 |
|---|---|---|---|
| The four `handover` faults | 16 changes of the leader | No violation in one run, so they have **not** shown the stale read, which is a race | No violation |
| `lost-responses` | 64 dropped responses, at least 4 of each type | Three rejected pushes took effect. 15 admin commands failed without saying that the outcome is unknown | No violation but the one below |
| `stopped-edge`, `paused-edge` | 355 segments merged and 853 objects deleted meanwhile | No violation | No violation |
| `overload-pause`, `store-overload` | Refusals before and after the pause; refusals and reads from the store | No violation | No violation |

In `handover-cut`, an ordinary election that the requested voter wins counts as a handover too. `lost-responses` never delivers a request late, and its `weir lock` and `weir unlock` share one count.

### The time until a push is visible

| Run | Longest time on a healthy node |
|---|---|
| Every run on 0.4.0 without `handover-slow`, once the pollers were independent | 0.3 to 0.8 s |
| `handover-slow` | 1.5 s in one run, and **6.5 s** in another. 0.3.0 had 2.5 s in its one run |

**The 6.5 s was Weir's.** The leader's incoming link was congested, and it had handed over. The two other voters served, while three reads in a row on the edge timed out after 2 s each.
The edge answered about when the link was healed. A probable cause, only read: an edge asks the voters in turn, and its timeout has grown during the rounds in which none could answer. It then waits that long for the congested voter.
I did not change it: the growing timeout is what lets reads succeed on [slow disks](bugs/slow-syncs-stop-reads.md). Asking the other voters meanwhile keeps both, and [was done later](bugs/edge-waits-for-congested-voter.md).

### Mistakes

- **A process of its own did not free the poller.** It sent the refs that it had read to the harness, which fetches them later. Under `store-overload` that pipe filled, the pollers stopped, and the report said 22 s.
  They now queue what they send, and the same fault gave 0.6 s. So the harness's interpreter does starve threads for that long, which fits the 15.6 s of earlier runs.
- **`lost-responses` needs a longer retention than the suite's 5 s**, and so is not in it. In one of nine runs, a push through the remote helper took 17 s, during which its replaced base expired.
  The helper said so, and the push had not taken effect. The checker knows only Git's own message for that, and reported a failure. I left its classification alone.
- Stock Git rarely won a race for a shared ref on the loaded machine, so its drops took up to a minute. It has its own ref now.
- Dropping the first four responses of each type hid the bug of 0.3.0 in one run, since the answer to the resent copy was dropped too. An identical request is now dropped once.
- A congested leader hands over before the injector can ask it to, so `handover-slow` only waits for that.

## Stock Git outlived `timeout`

In one suite run, `sparse-filter-runs-on-after-client-leaves.sh` waited for over 7 minutes for a `timeout 8 git clone`. Git 2.39 had survived the SIGTERM: its two children had ended, and it still read from a pipe.
No program of Weir was among its processes. Why Git survived was not traced. Cases that let a background clone or fetch expire now add `--kill-after`, so the client leaves as the trigger says.
