# Submits: a fair queue for one branch

## Problem

The cluster took 1,200 pushes a second to distinct refs. On one branch, with 64 pushers, a success took 49 tries, and a
client that needed 1 s between pull and push won 0 of 123. Each lost push also sent its bytes again.

## Where the replay runs

| Option | Against |
|---|---|
| In the state machine | It has no objects, and every node would do the work |
| A lease on the branch, held by a client while it rebases | One slow or dead client stops everyone, and stock Git cannot take it |
| On the voter that received the pack, retrying the compare-and-swap | Three voters race; the farthest from the leader starves, as the clients did |
| **On one voter, in batches; the result is an ordinary compare-and-swap** | One more hop |

The voter is the first by name that answers, not etcd's leader: only the leader knows that it leads, and nothing depends
on the choice being unique. Two queues at once only repeat work.

## Two log entries, not one

A submit first commits its pack as an upload, and then joins the queue with a request of 100 bytes. One entry would need
the queue's voter to hold uncommitted segments of other voters, and a replayed tree to be verified against several
staged packs. Two entries cost one more commit of latency and give three things for nothing: a slow upload is outside
the queue, a refused submit never uploads again, and the lock and rule checks read stored objects, with the same code
as for a push. They check the *submitted* commits, since a replay makes the same change to the same versions. Only the
rule about names reads the replayed tree: `Readme` and `README` may come from two submits of one batch.

## What is a conflict

One could compare the paths of the submitted commits with those of every commit since their base. That
costs the branch's traffic since the base. Here each commit's old entry must equal the tip's entry, which costs only the
submit's own directories, and is Git's three-way merge without content merging. A path that was changed and changed back
is no conflict. An identical change on both sides is one, although cherry-pick accepts it.

## Exactly once

| Option | Against |
|---|---|
| Rely on the conflict of a second replay | Fails after a revert, for empty commits, and for commits that cancel out |
| The push's nonce | Stock Git has none, and a user who runs the command again has a new one |
| A trailer in the message | Messages must stay as they are |
| **Record submitted id -> landed id, for each branch** | One record for each commit, for the retention period |

The record also lets a user keep committing on top of submitted commits. By itself it would answer "already landed"
after a force-push had dropped the landed commit, which is an acknowledgement with no effect. So a record counts only
while its commit is on the branch, or for a copy with the same nonce. A batch names the branch's latest change id, not
its value, since a rewind brings a value back.

The fault workload submits a pair of commits that add a file and remove it. With one plain edit, a broken record would
have been hidden by the conflict.

## Merges

Refusing every merge would leave the merge of a release branch with the race that submits remove. A merge is replayed
with a new first parent if its other parents are on a pushed branch and bring the same commits to the tip as to the
base. Without the second condition, a merge of a newer trunk could bring back a change that the trunk has since reverted.

## Watchers

3,000 threads on the replica's condition variable would take the mutex that every push needs, at each log entry. One
thread follows the replica and wakes the watchers of a repository through a futex, at most every 50 ms. A long poll for
each event would cost a request, an authorization and a barrier for each watcher and batch, so a response streams for 5
to 10 s. Its end bounds how long a revoked token works. A stale node's changes are right and in order; only its silence
proves nothing, so a heartbeat is sent only after a read barrier.

## Measurements

`bench/run submit --seconds 12` and `bench/run watch --pushes 20` at 36935a4, three voters and all clients on one otherwise
idle 32-core machine, without TLS. The tree has 2 million files. Each run is listed.

| Clients | Commits a second | p50 | p99 | Attempts for each commit |
|---|---|---|---|---|
| 256 light (one run; the output of two was cut off) | 1,097 | 187 ms | 325 ms | 1 |
| 16 beside them whose upload takes 1 s, from their last byte | 13 | 165 ms | 290 ms | 1 |
| Light, at ten times the studio's mean rate (about 60 submits a run) | 2.6, 2.3, 2.6 | 25, 25, 23 ms | 36, 36, 37 ms | 1 |
| 1 `weir submit`, with its checkout | 8.4, 8.5, 8.0 | 93, 94, 100 ms | 121, 110, 129 ms | 1 |
| 1 `git pull --rebase` and push, on the peer | 1.7, 1.9, 1.7 | 547, 499, 557 ms | 724, 631, 736 ms | 1 |
| 64 `weir submit` | 71, 69, 64 | 306, 302, 335 ms | 551, 508, 555 ms | 1 |
| 64 on the peer | 0.8, 0.9, 0.8 | 6.7, 4.0, 3.5 s | 12.1, 12.1, 10.5 s | 54, 46, 49 |

On the peer 54 to 57 of the 64 landed nothing, and its times count only those that did. The rates of real clients include
their `git add` and `git commit`. A commit costs the three voters and their etcd members 9.6 CPU-ms in all; a profile was
flat, with thread switches on top. The queue's batching was not measured against a queue without it.

Two more runs shared 32 cores with compilers, at a load average over 100. The 256 light clients landed 195 and 295 commits
a second, and p99 at the studio's peak rate was 125 and 614 ms (about 40 submits each).

3,000 `weir watch` processes printed a push at most 156, 69 and 110 ms after it began, and the push took 9 to 10 ms. With the
leader killed just before, the maximum was 425, 401 and 655 ms, which includes the election. None missed, repeated or
reordered an update.

## A submit that outlasted the retention period
A fault run with a retention of 5 s landed one submit twice. Its request stayed open for 20 s, through an edge and several outages. The record
of what a commit landed as expired with its ref change, so a repetition after that would be taken for a new submit. The records now last at least
an hour, whatever the retention period is.

## Commits from elsewhere

`weir submit release` from a checkout of `main` replayed all of `main` on the release branch, and a submit brought back a commit that an
administrator had removed. Both exited with 0. The cause is one: a submit lands what the branch lacks, and that is not always the sender's work.

| Test for "not the sender's work" | Against |
|---|---|
| The author is someone else | A release engineer wrote some of `main`; a pair's or a bot's commits are legitimate |
| The server had the commit before | Refuses every pushed topic, and every second attempt |
| The client compares with its remote-tracking refs | Stock Git has no such check, and a shallow workspace has one ref |
| **A protected branch reaches it, or the target dropped it** | Needs the protected tips and the target's rewinds at each submit |

The state has neither by itself. A pattern such as `refs/heads/*-stable` makes listing the protected branches a scan of all, and the ref changes
are ordered by id, not by ref. A table of rewinds in the state machine would need a format level, would miss the rewinds before the upgrade, and
would have to trust the submitter to say what is a rewind, since the state machine has no objects. So the queue's voter derives an index, and
reads only the new changes into it. A change is classified when a submit to its branch first needs that, so force-pushes of topics cost one entry.

The commits form one first-parent chain, and a position in the history index is a generation number. So only tips at or above the oldest commit's
position can reach any. For work that was never pushed there are usually none, and for a pushed topic the walk covers the history since its push.

A replayed commit is dropped under its new id, while a user of stock Git still has the old one. The first design missed that. The record of landings
links the two. Submitting such a commit again used to land it on purpose; it now needs `reapply`, since the outcome would otherwise depend on whether
the first submit happened to be a fast-forward.

The server's CPU time for one submit, with one voter, as many branches as commits, and every branch protected, which is the worst case. `reapply`
skips the check. Each figure is the median of 30, in three alternating rounds, on a machine with a load average over 100. 2 million commits were not run.

| Commits and branches | With `reapply` | Checked | The first checked submit |
|---|---|---|---|
| 2,000 | 5.6, 5.4, 5.2 ms | 4.9, 5.6, 4.8 ms | 10 ms |
| 200,000 | 6.0, 7.1, 6.2 ms | 6.9, 6.8, 6.6 ms | 901 ms |

That run showed an older cost: a replayed merge read every branch to learn whether its other parent was pushed, for 81 to 105 ms at 200,000 against
9 to 10 at 2,000. The index now answers that too, and the submit takes 8 to 29 ms. It holds every tip only from the first such merge on, which took
1.7 s. Building it before the first submit would take that wait from a user, and is not done.

## A refusal does not stop an earlier command

A submit stalls in a paused node, the user runs the command again, a lock refuses it, the lock is released, and the first request lands. Recording
the refusal by author, branch and commit would stop that, but it would stop the user's third attempt too: Git sends the same bytes each time, and
echoes nothing from the advertisement. An order by the time at which a node began the request fails for a request that waited in a socket buffer.
No answer is wrong here: the first command's outcome was unknown, and the second did not land. The docs say so, for `weir` as well.
