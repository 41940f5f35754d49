# One recorded run of release 0.6.0

A model that had written none of the product listed the promises, built one run with all of the release's features, and checked its record. Every run shared four cores with builds, at load averages of 70 to 260 on 32 cores.

## The promises

| Promise | Check | Result |
|---|---|---|
| An acknowledged push or submit is saved, once, and a refused one is not | One chain for each ref; the branch's log; a mirror clone from each node | Held |
| No ref goes backwards, and a push is visible within 5 s | Every read, and every sync by name, in real-time order; a poller for each node | Held: at most 4.93 s |
| A served object is never unknown, and does not expire early | Fetches of current, replaced and expired values, with a retention of 60 s | Held |
| A sync that exits with 0 has the commit's files, from whatever source | The farm's files against what the pusher sent, and not against the workspace's trees | Held |
| A healthy or draining node cuts no pack, and no `weir` command fails beside a majority | Each outcome against the faults in force | Held; two requests were [far too slow](#finds) |
| A lock has one owner; rules hold; watchers skip nothing | The existing checks | Held |
| A revoked or expired token, or a disabled user, is refused within 4 s, and not before | Tokens go on fetching, reading refs, pushing and signing in | Held |
| Tokens renew by themselves, through a short outage of the provider and a new key | Tokens last 60 s, for `weir`, stock Git, mounts and followers | Held |
| A dead, slow or unreachable host costs only time | Partitions between hosts, slow links, killed and paused daemons, damaged stores | Held |
| A rolling upgrade from 0.5.0 keeps data, backups and clients | A fault after each voter's upgrade; five clients stay at 0.5.0, and two upgrade with their workspaces | Held |

## The design

`scripts/fault-test studio` adds clients and faults to the existing workload and checker. A second checker would have had to repeat the rules for refs, submits and locks.
The rule for tokens was too weak for sign-in: it excused every refusal of a token that the run had created, and looked only at fetches. It now knows when such a token must still work.

The farm is a second bridge, 20 ms from the office. With one bridge the edge is near, and hosts share only in a storm of eight syncs a second.
Followers first received under 1 MB in two minutes, since they synced as soon as the other agents did. They now wait up to 30 s. A count of 0 fails the run, so no feature can drop out unnoticed.

**The checker can fail.** Fifteen wrong events were planted in a real record, one at a time, and each was reported: two stale reads, a lost and a falsely rejected push, a lost and a repeated submit, a second owner of a lock,
three wrong answers to a token, an unknown and an early expired commit, a failed sync, a cut pack and a gap in a watch. A wrapper of `weir` that altered a file after 6 of the farm's syncs caused 6 violations.

## The runs

| Seed | Build | Faults | Pushes | Farm syncs | MB from hosts; nodes | Result |
|---|---|---|---|---|---|---|
| 0 | Before both fixes | 8 | 986 | | | An edge did not stop in 90 s: the first find |
| 1 | First fix | 37 | 2,690 | 435 | 239; 554 | No violation |
| 2 | First fix | 6 | 525 | | | An edge of 0.5.0 did not stop, for the same reason |
| 2 | First fix | 30 | 2,036 | 217 | 161; 368 | No violation |
| 3, other faults | First fix | 14 | 3,001 | 345 | 225; 523 | A mirror clone from the edge did not end in 300 s: the second find |
| 3, most of the remaining ones | Both | 22 | 2,486 | 210 | 110; 258 | No violation, with that clone |
| 4 | Both | 30 | 1,967 | 214 | 156; 287 | No violation |
| 5 | Both, at b13b482c | 30 | 1,946 | 215 | 127; 317 | No violation |

The failed runs had no wrong answer. Release 0.5.0 cannot be fixed, so the upgrade now kills its node 20 s after SIGTERM, as systemd does after 60 s. A node of this release must still stop by itself.
The first list of faults took over 12 minutes, and lost seven kinds that had passed. Hosts supplied only 30% of the farm's bytes: it has five hosts and three profiles, and their stores are deleted at random.

## Finds

Both are one mistake: an edge read scattered blobs that nothing had prefetched, for one round trip each. No earlier fault run had latency, a small cache and such requests for long enough.

| Request | Symptom | Fix | Requests to the voter in its test |
|---|---|---|---|
| A history slice under `--filter blob:limit` | It ran for 99 s, and for 226 s with 0.5.0. Its client had long used another node, so it showed only as an edge that did not stop | The slice's blobs are prefetched | 301, now under 25: `test_the_blobs_of_a_history_slice_are_filled_together` |
| A stock Git pack beyond the one prefetch, of 256 MiB or a quarter of the cache | A mirror clone got 34 MB in five minutes | Each 16 MiB of the pack are prefetched before they are read | 604, now 43: `test_a_pack_beyond_the_first_prefetch_is_filled_together` |

The first may be why an edge took 52 s to stop in the runs of 0.5.0. I first blamed the second on the machine's load; `git index-pack` had used no CPU time.

## Data of earlier releases

The 38 tests of `test_release_data.py`, `test_upgrade.py`, `test_downgrade.py` and `test_workspace_upgrade.py` passed with none skipped, as did those of a backup and a mount's journal of 0.5.0.

| Release | Opened | Not covered |
|---|---|---|
| 0.1.0 to 0.4.0 | Three voters, one of them crashed, and an edge; every ref, a file of 9 MiB, a lock and a token's record; a backup, verified, restored and continued; a workspace with local work; from 0.2.0, four mounts | TLS, SHA-256, an object store, submodules, profiles, and more than a few commits |
| 0.5.0 | The same, made by its programs. The run adds TLS, profiles of directories and a backup under load. Two single tests, which were not kept, added SHA-256 and evicted segments in SeaweedFS, with their backups | Submodules |

## Changed tests

`test_a_storm_receives_each_byte_once` [now has one voter](changed-fault-tests.md#a-storm-that-took-a-second-copy). I read that change: its bounds, hosts and faults are the same, and three other tests of its file bound the nodes' share with three voters.
I also read two others, and ran neither. `store-hung` sends the same 800 fetches from one thread, under the same checks. `daily-restarts-prevent-garbage-collection` waits for 60 ticks of the retention clock as well as 150 s, and still fails if no cycle runs.

## Leads

| Lead | State |
|---|---|
| An edge goes on with a history slice whose client has left | Seen. It is now short |
| An edge fetches the chunks of a large file for stock Git with read-ahead alone | By reading; not timed |
| After the leader's power loss, one healthy node completed no push for 2.7 to 9.4 s, mostly the edge. The longest times were at format level 5 | Measured under this load only |
| A kill between the provider's replacement of a refresh token and its storage must end the session | By reasoning. The run kills no signed-in user |
| Offline reads, a change of the voters, overload and an object store, together with the farm | Not tried |

## After the last fix
Commit 0ec55afe ran seeds 4 and 6 side by side, on eight cores each, in 506 and 500 s. Neither had a violation or an error from a healthy node. A push was visible on every healthy node within 2.07 and 1.90 s,
and after a lost leader a healthy node completed no push for 3.1 to 4.6 s. [The manual](../docs/guarantees.md#the-last-run) has the counts of seed 4. Seed 6 had 2,048 pushes, 895 submits and 193 syncs of the farm.
