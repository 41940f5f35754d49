# A check of the fault tests that were changed after a failure

A model that had not made these changes compared each test with its earlier version. Load averages were 300 to 900 on 32 cores.
Each stricter integration test below passed 10 of 10 runs in its final form.

| Change | Verdict | Now |
|---|---|---|
| 6d1ddc6a: the test of the erasure runbook clones with stock Git | **Weaker:** no erasure followed a native clone | Every request of a `weir clone` goes to the edge, which the test restarts with the shorter retention too. A second test lets the edge's lease end with no restart. Without a restart, the lease delays an erasure by a tenth of the edge's own setting, at most 10 minutes |
| The lock oracle accepts a refusal while any two branches have conflicting merge bases | **Weaker** than necessary: it applied to every seed, and 5 of 2,000 need it | The first 12 seeds pass without it, and no longer get it. The suite runs four |
| The lock oracle lets a topic lose the newest version once the trunk has it | Right: the trunk must then have that version, so nothing is lost | Unchanged. The model still has no modes, second scope or concurrent requests |
| Two narrowed expectations of [pass 5](review-cluster.md) | Not compared: I have only that page's description. Both allow a refusal or a wait, and neither a loss | Unchanged |
| 044144a8: the clone that survives its URL's node first clones from that node | As strict for the promise as it now is. It still kills and pauses that node | Unchanged |
| `WeirClient._cached_nodes` | **Wrong**: it expected a failover from nodes that had given no list | It has the nodes of all successful clones. The group `processes` passed once |
| 39787382: the lost entries' keys are listed after the kill | As strict. A key that the voter deleted before the kill says nothing about the survivor, and the list must now have two keys | Unchanged |
| c463f3cd: the tests of expiry during a checkout use one voter | **Weaker** | Three voters, and the blob must have expired on each. See below |
| 6f5c3d29, 789597e7: the chunk index is saved before it is damaged | **Weaker:** it had no unsaved keys | A chunked file is pushed just before the kill, and read after the rebuild |
| 6f5c3d29: the planned slice checks the client's statuses, and not the nodes' 404 count | As strict for the promise: the client gets no 404. The count included an edge's correct search among voters | Unchanged |
| 579e55e2: the test of postponed deletions scrubs each second | As strict: only the set-up changed | Unchanged |
| `overload` runs with a retention of 300 s, and alone | No check was loosened, since the checker accepts `expired` after the retention period. It covers less | One run of `--faults overload kill --retention 10` had no violation. It has still not run with the object store |
| `keep-stalled-slots` accepts `recovery` | **Weak** | Its log must also have "a store that hangs stops", as it did |
| `evict-without-any-check` accepts `recovery` | **Weak** | It needs `saved`, and gave 5 |
| `count-stale-receipts` accepts `recovery` | **Empty:** three runs of `slow-push` with the defect had no violation | `test_receipts.py` replaces that plan, and failed with the defect. The simulation keeps it too |

The three mutations were in one build, which I ran by hand with the script's options. Four other plans still rely on random clients, and a starved pinning client still checks nothing.

## What the stricter tests found

- **A bug that stays open.** With three voters, `test_undo_restores_a_partly_written_file` failed in 4 of 20 runs, in a push of its set-up.
  That is [a refusal of a valid push](bugs/push-of-collected-duplicate-is-refused.md), which has its own case now. The set-up no longer pushes expired blobs again, and its checks are the same.
- **`slow-push` proves little at a retention of 10 s.** Two of its four pushes got that refusal, which the checker accepts. The other two lost nothing despite the
  defect, probably because repair copied the segments before the last disk was replaced.
- **A race in the tests' helpers.** A new node logs its request for `member add` before it listens. `wait_for_unlisted_node` waits for both.

## Not resolved

- The suite's one unnamed error has no log, and I did not repeat the whole suite.

## A second check of two of these changes

By a model that had made neither.

| Change | Verdict | Evidence |
|---|---|---|
| `test_receipts.py` replaces the plan `count-stale-receipts` | **Stricter** than a plan that detected nothing. It shows that the commit refused the stale receipts, and not that a push would be lost | It failed with the defect at "stale receipts counted", and passed without. That counter has one increment, after a commit that lacks a majority. The simulation remains the check of the outcome |
| `test_undo_restores_a_partly_written_file` pushes the base in place of a new tip | **As strict.** The same blob expires, on every node, and the assertions are the same | Both cases pass. Without that push and the wait, both fail, since the checkout is completed and not undone |

I tried to see whether the final clone of the receipts test detects the defect alone. That run ended in the set-up, after 90 s of waiting for "an early copy", at a load average of about 460.
The set-up needs an early copy on every voter, and a failed one is not repeated until the push ends. That may be the cause; the logs do not say.

## A set-up that did not wait for a lagging voter

Found by a model that read the tests for races; no run is known to have failed for it. Several set-ups waited for `under_replicated_bytes` to be 0 before they damaged or copied
every voter's files. A voter counts a segment as missing only after it has applied the entry that adds it, so one that lags by an entry reports 0 without having the file.
`Node.wait_for_replication` has the same condition, and also waits until each voter has applied the latest entry. The faults and the checks are unchanged.

## Tests under pauses and overload

A model ran about 450 server tests while their own test workers, servers and etcd members were paused at random, for up to 1.2 s, at a load average of about 200.

| Test | Finding | Change |
|---|---|---|
| `test_a_restore_outlasts_failed_uploads`, once | The store had a restored segment under two rounds. A new leader begins a round, and the pauses exceeded the election timeout, so an election during the upload is the likely cause. The product allows that, and deletes the first object later | Unchanged. It and its neighbour counted segments in place of keys for a while; a second model showed that they then accept any number of duplicates, so that was undone |
| `test_request_cost_runs_every_operation` | It had exceeded its 180 s several times, at load averages of 200 to 930; the niceness of its watchers made no difference. It does not hang. It starts three clusters and runs 176 commands in sequence, and took 191 to 256 s in three runs without pauses. In the two profiles, the 16 clones of 1,000 files took a third or more, and the rest was spread over all steps. It asserts no speed and injects no fault | Its command has 900 s in place of the 180 s meant for one command. A command that times out gets SIGTERM first, so a benchmark stops its servers |
| `test_a_clone_of_a_clone_adds_a_voter_of_the_original`, once | Its `dev-cluster` ended during its start with no message, as a SIGTERM or SIGKILL would make it. Process ids wrapped every 12 s, so a signal for an ended process could reach it. The product and the tests have no such sender. At about that time, a cleanup by hand on the same machine sent SIGTERM to three processes that had probably just ended | Unchanged. The error now has the exit status |

## A set-up that asserted speed

`repeated-watch-events-stop-intact-majority` appends 10,500 log entries one by one before its fault, and allowed 180 s for that. It failed in its set-up twice, beside other work.
With tokens and one voter cut off, at a load average of 150, an entry took 19 ms, and 11 ms with release 0.4.0; a write now takes one more barrier. The three cases that append thousands of entries allow 450 s.
Their counts, faults and checks are unchanged. Parallel requests were rejected, since batches would make fewer Raft entries.

## Two races in the set-up of a replica test

`Replica.GrowsToFiveVotersAndRemovesTheFounders` failed once in a whole run: a removal was refused as concurrent. The test had waited for the edge to see the previous change, and then submitted on a voter that had not applied it.
The routes take a barrier before such a change, and the test now does too. Eight copies at once then showed a second race, in which two processes chose the same ports before either had bound them. Ports are now reserved. The checks are unchanged.

## A report that flapped, and a poll of /proc

`test_archived_objects_are_reported_until_they_are_restored` failed once in a whole run, and in 6 of 40 copies at once. The node's report of an archived object vanished for about a second. By reading, a request for a range past the object's end
had counted as a successful read. The server now ignores that answer, and the test is unchanged. Of 80 copies, 78 then passed; two gave no result within the 40 s that the experiment allowed.

`test_readers_of_one_page_share_one_failure` failed once while it waited for its readers: `realpath` raised for a descriptor that a starting process had just closed. That now counts as not yet open. The fault and the checks are unchanged.

## The changes after e3be6834

By a model that had made none of them, at load averages of 80 to 150 on 32 cores. Each of the three cases ran once on the unchanged programs.

| Change | Verdict | Evidence |
|---|---|---|
| A server encrypts up to 256 KiB in one call, so `WEIR_TLS_FAULT=corrupt` changed one byte where it had changed 16 | **Weaker** for a response with several checksums. Restored: it changes a byte in each record | No test used that variable, only the fleet benchmark. `test_a_piece_that_is_corrupted_in_transit_comes_from_a_node` now does. Of a file of 2 MiB, the nodes sent 702 bytes without the fault, and all with it |
| `WEIR_TLS_FAULT=stall` sleeps once for 256 KiB | As strict. The reader still gets nothing for 10 s, against a timeout from 0.6 s. One that waited longer would get 16 times as much | In the same set-up the host delivered 0 bytes. That is no test, since load scales the timeout. The fleet benchmark itself was not run |
| `crash-after-space-alarm-loses-push` adds Raft entries by deletions in place of reads | As strict: the indexes and checks are the same | It ends at "no alarm", as it has since [the fix](bugs/crash-after-space-alarm.md). With that fix taken out, 3 of 3 runs reported the lost push |
| `test_concurrent_syncs_download_once_and_leave_a_bounded_store` has one voter | As strict for its promise, that three syncs share one download: the bounds are the same. It covers less, since it no longer bounds the bytes of hedges | By reading |
| `starting-edge-cuts-clone-after-merge` slows the link during the merge, and waits 60 s for it in place of 20 | As strict. Only the set-up changed, and the kill comes at the former rate | It still reports its known defect |
| `edge-follows-paused-voter-for-lag-timeout` is no known issue | **Stricter:** a wrong result now fails the suite | It passed |
| `limit_download_rate` replaces a queueing discipline | As strict: the parameters are the same | By reading |
| A failed case prints its logs, which the search for shell errors skips | As strict: all of the script's own output precedes them | By reading |
| Listings of `/proc` and of partial files skip entries that vanish | As strict. They raised before, and hidden directories such as `.git` are still entered | By reading |
| `test_following_faults.py` names `followed-2` | As strict. The set-up requires exactly one match of that name, so the removal is not empty for a wrong one | By reading |
| `jitter.cpp` | Only adds delays, under `--jitter` | |

Another model read the change to `corrupt`: it alters one byte in each 16 KiB of a write, as it did when each write had that size.

## A storm that took a second copy

`test_a_storm_receives_each_byte_once` failed under load, and [the system is fixed](bugs/refusal-splits-swarm.md). The test also depended on time: a host whose hedge wins, after 1 s of silence, claims at another tracker by design.
One of 39 starved storms had such a hedge. So the test now has one voter. Its hosts, files, faults and bounds are unchanged. It no longer shows that hosts agree on one of three trackers; the file's other tests and two new unit tests do.
It still depends on a host not being silent for 2 s, and on the probe of the nodes. Neither cost a copy in 67 starved storms. Eight copies at once passed with random delays, on three cores at a load average of 280.

`test_concurrent_syncs_share_the_answer_to_a_hedged_request` covers the hedges that the test of concurrent syncs lost with its second voter. A proxy never answers the first request for a piece. The test requires a second request
at another node while the first is open, the right files, and that only one of three syncs requests each piece. It counts clients, so further hedges under load change nothing.

## Three set-ups that a slow machine failed

No check was changed. [rare-failures.md](rare-failures.md#a-second-search) has the causes.

| Test | Change | Why it is as strict |
|---|---|---|
| The fault `store-hung` | Its 800 connections open before the store hangs, in another process, and one thread writes the requests | The requests, the 768 that must wait, the record and the limits are the same. They arrive faster |
| `daily-restarts-prevent-garbage-collection` | It ends after 150 s and 60 ticks of the retention clock, in place of 150 s | It passes after about 48 ticks. With the bug no cycle ever runs. Only a machine with slow restarts gets more time |
| `path-filters-block-resumed-clone` | The default `weir.retryTimeout`, in place of 5 s | The trigger is a kill, and the failure a refusal because of `index.lock` |

## The changes after 9177b363

By a model that had made none of them. [check-last-commits.md](check-last-commits.md) has the rest of that review.

| Change | Verdict | Evidence |
|---|---|---|
| `test_a_storm_receives_each_byte_once` has one voter | The bounds are as strict. It **covers less**: no test has a real voter's refusal and the choice of a tracker in one storm | Added `NodeSetTest.ClientsWithDifferentOrdersLoadsAndRefusalsAgreeOnTheOwner`. It and the fix's two unit tests fail with the fix reverted. Other tests of that file still need hosts to agree among three voters |
| `store-hung` sends from one thread | As strict: the same requests, counts and checks | It detects `keep-stalled-slots`. The former version missed its trigger with that build |
| `daily-restarts-prevent-garbage-collection` also waits for 60 ticks | As strict for its bug, in which no cycle runs. The limit grows only while the retention clock is behind, and any other log entry shortens it | By reading |
| `path-filters-block-resumed-clone` has the default `weir.retryTimeout` | As strict: the check of a lock's owner does not read that setting | By reading |
| `forced-sync-misses-overwrite-before-power-loss` changes the boot id | **Stricter** for a reboot: three files, and no known issue. Its former trigger is the known issue `forced-sync-misses-overwrite-before-remount` | By reading |
| `save-is-lost-in-submodule-without-cone-setting` is no known issue | **Stricter** | By reading |
| The checker of tokens | **Stricter:** it adds reads and pushes, takes the earliest revocation, and checks denials of sign-ins | By reading |
| `test_status_knows_a_synced_branch_outside_the_refspecs` passes `--offline`, and deletes a ref | As strict. Online, the server would hide a wrong local result, and the commit could not expire while that ref reached it | By reading |
| `test_unusual_names_and_large_files_travel` has UTF-16 in place of UTF-8 with a byte order mark | As strict: the unit test of the shared `split_trimmed_lines` has the latter | By reading |
| `test_index_version` keeps its setting for the second command | As strict. Without it a profile now gives version 4, which other tests require | By reading |
| `delay_syncs` waits until `strace` has attached; the messages in `test_path_history.py`, `test_import.py` and `test_workspace_commands.py` | As strict, or stricter | By reading |
| Two tests of `test_editing.py` are skipped under a sanitizer | As strict in the ordinary build | By reading |
