# Journal

One file for each design decision: the problem, the options with their numbers, and what failed. The figures and
commands are those of the day; [docs/performance.md](../docs/performance.md) has the current ones. An entry that a
later one supersedes says so at its top.

## Results

- [The targets of 0.6.0: met, missed and not run](targets-0.6.0.md)
- [A check of the operators' procedures](check-manual.md)
- [A check of careless input, and of scripts written for 0.5.0](check-input.md)
- [Ordinary work against release 0.5.0](against-0.5.0.md)
- [A first review of bundles, admission, sites, sign-in and the barrier](review-0.6.0.md)
- [Small operations against release 0.2.0](against-0.2.0.md)
- [The targets of 0.2.0: met, missed and not run](targets-0.2.0.md)
- [The figures of releases 0.3.0 to 0.5.0](figures-0.5.0.md)
- [The figures of release 0.2.0](figures-0.2.0.md)
- [The figures of release 0.1.0](figures-0.1.0.md)

## Replication

- [The log on etcd: unconditional puts, numbered by revision](replicated-log.md)
- [A read barrier without a sync](staged-heads.md)
- [A small push or submit in few sequential steps](few-steps.md)
- [What a slow voter costs, traced](degraded-voters.md)
- [Resuming after a power loss, and one start decision](resume.md)
- [A parallel import, and a backup that reads less](import.md)
- [The replicated state: one copy-on-write sorted map](replicated-state.md)
- [When an etcd member may start](rejoin.md)
- [The push path: one file per push, copied to each voter's own queue](push-path.md) (superseded in part)
- [Counting copies when a command is applied](durability-at-commit.md)
- [Repeated requests: one outcome for all copies](repeated-requests.md)
- [The format level: new commands in a cluster that is upgraded one node at a time](format-level.md)
- [Five ways in which one bad node still hurt](failover-gaps.md)
- [The cost of an idle node](idle-cost.md)
- [Positions from two histories](histories.md)

## Storage

- [Segment format and pack assembly](segment-format.md)
- [The object index](object-index.md) (superseded in part)
- [The chunk index on disk](chunk-index.md)
- [The object index within a memory budget](paged-tables.md)
- [Ingest of a push](ingest.md) (superseded in part)
- [Hashing, inflating and delta encoding](object-codecs.md)
- [One delta resolver for pushes and clones](delta-resolver.md)
- [Garbage collection](garbage-collection.md)
- [Compaction](compaction.md)
- [When a segment file may be deleted](segment-removal.md)
- [The object-store tier](object-store.md)
- [The full-size run](full-size.md)
- [Backup is one response; restore goes through the log](backup.md) (superseded in part)
- [Good bytes are dropped only for bytes that were checked](checked-copies.md)
- [Two clusters with one key prefix](bucket-fence.md)
- [A slow or absent object store](store-outages.md)

## The checkout storm

- [The baseline](baseline.md)
- [The storm's bottleneck](storm.md)
- [The storm on separate machines](fleet-benchmark.md)
- [Slices, and what a node caches](slices.md)
- [Bundles](bundles.md)
- [Trees in bundles](tree-bundles.md)
- [Bytes under hard traffic](hard-traffic.md)
- [Edges cache ranges of segments, and fill from each other](edge-cache.md)
- [Slices move from busy nodes to idle ones](load-balance.md)
- [Hosts serve each other](swarm.md)
- [One request for each source, and a simulation of 10,000 hosts](piece-scheduler.md)
- [The download of a lone agent, and a slow first host](lone-download.md)
- [The storm on 100 and on 500 machines](fleet-size.md)
- [Sites: one declaration in place of a setting on every host](sites.md)
- [Each byte crosses an office's link once, and a cut-off office still reads](offices.md)
- [An independent test of offices, `resume`, the barrier and backups](check-offices.md)
- [One recorded run with an upgrade, sites, a farm and sign-in](check-0.6.0.md)
- [Who gives way under overload](overload.md)
- [Small reads beside bulk transfers](small-reads.md)
- [One connection for a small sync](one-connection.md)
- [Who is served first in a storm](storm-order.md)
- [Admit syncs, not requests](admission.md)
- [The storm of 3,000 agents, against its targets](storm-3000.md)
- [The studio's storm and 3,000 fresh clones](studio-storm.md)
- [Where the full storm's time goes](storm-table.md)
- [A floor for the storm](storm-floor.md)
- [Trees as edits](tree-edits.md)
- [Short deltas in groups](delta-groups.md)
- [Tree slices](tree-slices.md)
- [Moved files and useless deltas](moved-files.md)
- [Following](following.md)
- [The push of a 40,000-file merge](large-push.md)

## Real files

- [Planning a checkout](checkout-plan.md) (superseded in part)
- [Storing a received delta](client-delta-storage.md)
- [Writing 40,000 files](file-writes.md) (superseded in part)
- [What a sync costs an agent](agent-cost.md)
- [An agent's single pass](single-pass.md)
- [What an agent adds to the floor](agent-critical-path.md)
- [An agent against the floor, call by call](agent-floor-gap.md)
- [Waiting for the disk](file-flush.md)
- [The build agent's workspace](agent-workspace.md)
- [The platform layer](platform.md)
- [The Windows client](windows-client.md)
- [An independent check of the Windows client](check-windows.md)
- [Not waiting for the disk](no-flush.md)
- [File times](file-times.md)
- [The index of two million files](index-file.md)
- [Running filter drivers](filter-drivers.md)
- [Crash safety of the client](client-crash-safety.md)
- [Saves that race a checkout of real files](concurrent-saves.md)
- [The sparse index as the default](sparse-index.md)
- [A sparse index that an older Git cannot damage](safe-sparse-index.md)
- [Editing without Git](editing-without-git.md)
- [Flushes of `weir revert` and `submit -m`](revert-flush.md)
- [Cached opens in a mount](cached-opens.md)
- [Submodules by general rules](submodules.md)

## Virtual workspaces

- [Virtual workspaces: the mount, its journal and its processes](virtual-workspaces.md)
- [Stock Git in a mount](virtual-git.md)
- [Reading content in a mount](virtual-reads.md) (superseded in part)
- [Read lists](read-lists.md)
- [A mount's writes against its syncs, and damage against a torn tail](virtual-write-order.md)
- [A path is not an identity](workspace-identity.md)
- [Output directories](output-directories.md)
- [Killing a process that waits in a mount](interrupted-requests.md)
- [Events for file watchers](file-watchers.md)

## Clones and stock Git

- [Selecting objects without a walk](history-index.md)
- [The memory of the history index](history-memory.md)
- [Costs that followed the repository](request-cost.md)
- [History slices](history-slices.md)
- [Indexing and resuming a clone](parallel-indexing.md)
- [The cold clone against its roofline](cold-clone.md)
- [Shallow workspaces](shallow-workspaces.md)
- [Serving stock Git](upload-pack.md)
- [The remote helper](remote-helper.md)
- [Prefetch](prefetch.md)
- [Changed-path filters](changed-path-filters.md)
- [A path's history on the server](path-history.md)
- [The features of 0.6.0 at 2 million commits](two-million-commits.md)
- [Timing every feature beside Git](feature-sweep.md)

## Large files, locks and submits

- [Chunk size](chunk-size.md)
- [Transfer of large files](large-file-transfer.md)
- [Enforcing locks without reading them all](locks.md)
- [Submits: a fair queue for one branch](submit.md)

## The client

- [Writing a Git directory without Git](local-store.md) (superseded in part)
- [Git as the authority on Git](git-as-authority.md)
- [One object fetcher](object-fetcher.md)
- [Start-up time of the client](start-up-time.md) (superseded in part)
- [The HTTP client](http-client.md)
- [The shared cache](shared-cache.md) (superseded)
- [The host store](host-store.md)
- [One content layer](content-layer.md)
- [Showing, evicting and renewing promises](client-promises.md)
- [Keeping a long-lived workspace in shape](client-maintenance.md) (superseded in part)
- [Collecting garbage outside the user's wait](detached-maintenance.md)

## Security

- [Tokens, revocation and the first administrator](authentication.md) (superseded in part)
- [An edge has a cache's rights](edge-rights.md)
- [Limits, and the cost of inputs below them](limits.md) (superseded in part)
- [SHA-1 collision detection at a push](sha1-collisions.md)
- [Where WEIR_TOKEN goes](token-scope.md)
- [Single sign-on](sign-in.md)
- [Files, archives and listings over HTTP](downloads.md)
- [The web interface](web-interface.md)

## Testing

- [The test loop: one queue, stored releases, and cheaper linters](test-loop.md)
- [Rare test failures: finding them before CI does](rare-failures.md)
- [A check of daily work](check-daily-work.md)
- [A check of the storm's path](check-storm.md)
- [A check of sign-in, files over HTTP and the web interface](check-web.md)
- [A review of the last commits of 0.6.0](check-last-commits.md)
- [Fault testing](fault-testing.md)
- [A check of the fault tests that were changed after a failure](changed-fault-tests.md)
- [Review of the cluster's promises](review-cluster.md)
- [Reviews of the workspaces](review-workspaces.md)
- [Review of the content layer and the transport](review-content.md)
- [Review by a demanding user](review-user.md)
- [Review of costs against the repository's shape](review-shape.md)
- [Simulating the life of a segment](segment-simulation.md)
- [Fuzzers and sanitizers](fuzzing.md)
- [The repository generator](generator.md)
- [Turning off one optimisation at a time](ablation.md)
- [Warnings in the manual that hid a fault](hidden-defaults.md)

## Foundations

- [Blocking threads, not coroutines](concurrency.md)
- [Clang instead of GCC 12](compiler.md)
- [The structure and size of `src/` in 0.6.0](source-structure.md)

## Bugs

One file for each bug: who found it, how it showed, its cause, the fix, the failed attempts and the test.

- [After a recovery, acknowledged bytes were only in files that no command read](bugs/abandoned-merge-loses-segment.md)
- [After an abandoned recovery, no voter became ready](bugs/abandoned-recovery-blocks-quorum.md)
- [An optional process driver that is not installed fails the sync](bugs/absent-process-driver-fails-sync.md)
- [`weir adopt` overwrote the clone's own `gc.pruneExpire`](bugs/adopt-overwrites-prune-expiry.md)
- [`weir adopt --undo` leaves most settings](bugs/adopt-undo-leaves-settings.md)
- [Concurrent pushes exhausted a data limit that their budget fitted](bugs/arenas-exhaust-data-limit.md)
- [One backup under a wrong clock disabled the backup's age](bugs/backup-age-after-wrong-clock.md)
- [A backup omitted audit entries, or failed, above 96 MiB of state](bugs/backup-of-large-state.md)
- [One ref that cannot be created fails the whole fetch](bugs/blocked-ref-fails-whole-fetch.md)
- [A byte order mark in `ca.pem` kept a voter from ever being ready](bugs/byte-order-mark-in-certificate.md)
- [A cancelled removal took effect again](bugs/cancelled-removal-takes-effect.md)
- [A carriage return in the name of any mapped file failed a sync](bugs/carriage-return-in-mapped-name-fails-sync.md)
- [A large chunked request never counted as received](bugs/chunked-request-never-received.md)
- [A clean deletes the outputs if the output directory is itself a submodule](bugs/clean-deletes-outputs-that-are-submodule.md)
- [A cleaning sync keeps repositories, pipes and directories outside the profile](bugs/clean-keeps-debris-outside-profile.md)
- [A cleaning sync kept the conversions of an earlier job (fixed in part)](bugs/cleaning-sync-keeps-conversions.md)
- [A cleaning sync removed `weir.skipFilter` from a mount, and kept its LFS pointers](bugs/cleaning-sync-keeps-pointers-in-mount.md)
- [The cleanup after lost races starved a push of many refs](bugs/cleanup-starves-large-push.md)
- [A clone fails if the node in its URL is dead and unknown, or removed](bugs/clone-from-removed-node.md)
- [Garbage collection deleted the repaired base of a live delta](bugs/collection-deletes-repaired-base.md)
- [A combined filter omitted a moved directory](bugs/combined-filter-moved-directory.md)
- [A command accepted the mount of a daemon that was already killed](bugs/command-accepts-mount-of-killed-daemon.md)
- [A `git commit --fixup` without the lock stopped a forced sync](bugs/commit-with-fixup-stops-forced-sync.md)
- [A committed push was answered with status 429](bugs/committed-push-answered-as-overload.md)
- [Two concurrent pushes of a lock's owner forgot an edit branch](bugs/concurrent-owner-pushes-forget-edit-branch.md)
- [Concurrent removals check a stale list of voters](bugs/concurrent-removals-use-stale-voters.md)
- [The backup of the configuration keeps a proxy's password](bugs/config-backup-keeps-proxy-password.md)
- [The configuration accepted values that cannot work](bugs/configuration-accepts-unusable-values.md)
- [A copy of another voter's directory stopped the cluster](bugs/copy-of-another-voter.md)
- [A crash just after etcd's space alarm lost an acknowledged push](bugs/crash-after-space-alarm.md)
- [A crash at exit in `pthread_detach` had no test](bugs/crash-at-exit-in-pthread-detach.md)
- [One cut link hid pushes on a voter that reached a majority](bugs/cut-link-hides-pushes.md)
- [The renewal of pins fails at a mount of another user or group](bugs/daemon-commands-fail-at-inaccessible-mount.md)
- [One damaged membership file stopped dev-cluster](bugs/damaged-membership-file-stops-dev-cluster.md)
- [A damaged pack index gave a file another file's bytes](bugs/damaged-pack-index.md)
- [A dead learner kept other voters out](bugs/dead-learner.md)
- [An idle member did not defragment its large database](bugs/defragmentation-waits-for-next-write.md)
- [Deleting someone else's edit branch gets the lock granted](bugs/deleted-edit-branch-frees-lock.md)
- [A directory stays at the path of a file outside the profile](bugs/directory-at-file-outside-profile.md)
- [A forced sync fails on a directory at the path of a submodule's removed file](bugs/directory-at-removed-submodule-file.md)
- [Voters removed the segments that a draining edge still read](bugs/draining-edge-loses-replaced-segment.md)
- [Dropping a voter silently shortened retention](bugs/dropped-voter-shortens-retention.md)
- [A push relied on a damaged duplicate, and collection deleted the intact one](bugs/duplicate-copies.md)
- [An edge delayed a small push behind a large one](bugs/edge-delays-small-push.md)
- [After a slow transfer, an edge follows a paused voter for over 5 s](bugs/edge-follows-paused-voter.md)
- [A push through an edge failed when its voter was removed](bugs/edge-push-fails-when-its-voter-is-removed.md)
- [An edge waited for a congested voter while others served](bugs/edge-waits-for-congested-voter.md)
- [A boot with empty disks founded a new cluster, and erased the position files](bugs/empty-disks-erase-position-files.md)
- [An empty HEAD in a linked worktree stopped the sync of the main one](bugs/empty-head-of-linked-worktree-stops-sync.md)
- [An empty `SessionToken` stopped all access to the object store](bugs/empty-session-token.md)
- [The names of encodings differ from Git's](bugs/encoding-names-differ-from-git.md)
- [`repo erase` removed a repository that `repo restore` had just returned](bugs/erase-removes-restored-repository.md)
- [Erased bytes stayed in a voter's cache of the object store](bugs/erased-bytes-stay-in-store-cache.md)
- [An erased repository stayed in the object store for up to two days](bugs/erased-repository-in-store.md)
- [An error printed the token in a remote's URL](bugs/error-shows-password.md)
- [Eviction damages a clone that borrows a workspace's objects (fixed in part)](bugs/evict-damages-reference-clone.md)
- [`weir evict` frees nothing on a full disk (fixed in part)](bugs/evict-frees-nothing-on-full-disk.md)
- [`weir evict` corrupted a clone without a promisor remote](bugs/evict-without-promisor-remote.md)
- [Maintenance evicted the blobs of an interrupted sync](bugs/eviction-during-checkout.md)
- [One failed allocation corrupted the history index](bugs/failed-allocation-corrupts-hash-table.md)
- [A failed forced sync leaves a filtered file absent](bugs/failed-forced-sync-leaves-filtered-file-absent.md)
- [One voter's failure during a removal stopped the cluster](bugs/failure-during-removal-stops-cluster.md)
- [A fetch removed the private directory of a running fetch of 0.2.0](bugs/fetch-removes-directory-of-old-fetch.md)
- [A filtered submodule does not fail over](bugs/filtered-submodule-does-not-fail-over.md)
- [A kill during the backup of the configuration left a temporary file in a finished clone](bugs/finished-clone-keeps-temporary-file.md)
- [A power loss after a successful sync lost work that Git had written](bugs/flush-omits-git-files.md)
- [A forced clean failed on a nested repository with an unreadable `.git`](bugs/forced-clean-fails-on-unreadable-repository.md)
- [A forced sync deleted users' files named `*.lock`](bugs/forced-sync-deletes-files-named-lock.md)
- [A forced sync deletes a submodule's repository, or a submodule outside the profile](bugs/forced-sync-deletes-nested-repository.md)
- [A forced sync deletes the outputs in a submodule that the commit removes](bugs/forced-sync-deletes-outputs-in-removed-submodule.md)
- [A forced sync deletes a repository inside a submodule, or a bare one](bugs/forced-sync-deletes-repository-inside-submodule.md)
- [A forced sync does not flush the correct files that Git wrote](bugs/forced-sync-does-not-flush-kept-files.md)
- [A forced sync fails on an edited assume-unchanged file of a submodule](bugs/forced-sync-fails-on-assume-unchanged-submodule-file.md)
- [Every forced sync fails on a socket or a long path that is in its way](bugs/forced-sync-fails-on-socket-or-long-path.md)
- [A forced sync of a mount kept a wrong executable bit](bugs/forced-sync-keeps-executable-bit.md)
- [A forced sync keeps Git LFS pointers](bugs/forced-sync-keeps-lfs-pointers.md)
- [A forced sync killed the user's editor](bugs/forced-sync-kills-editor-of-git-without-input.md)
- [A forced sync removed the lock of a `git commit` whose hook used another index](bugs/forced-sync-misses-holder-whose-hook-has-other-index.md)
- [A forced sync removed the lock of a `git commit` that it could not identify (the loss is fixed; the sync is refused)](bugs/forced-sync-misses-holder-without-index-variable.md)
- [A forced sync removed the lock of a running `git commit -a`](bugs/forced-sync-removes-lock-of-running-git.md)
- [The status forgot a lost object when all voters restarted](bugs/forgotten-damage.md)
- [A voter that had forked kept the position of its fork](bugs/forked-voter-keeps-position.md)
- [An edge forwarded writes to a voter that could not load the repository](bugs/forwarding-to-voter-that-cannot-load.md)
- [The check of free space is too low](bugs/free-space-check-is-too-low.md)
- [A full index met an unsafe name outside the profile](bugs/full-index-meets-unsafe-name.md)
- [`git gc` deleted pushed or deepened history in a shallow workspace](bugs/gc-deletes-history-in-shallow-workspace.md)
- [`git gc` deleted the only copy of committed or stashed files](bugs/gc-deletes-work-below-promisor-tree.md)
- [The generated `.gitignore` of an output directory blocked a sync](bugs/generated-gitignore-blocks-sync.md)
- [The generated index made clean files look changed](bugs/generated-index-lacks-stat-data.md)
- [git clean deleted tracked files after a reverted rename, or with GIT_DIR](bugs/git-clean-after-move.md)
- [git mv of a submodule committed the old .gitmodules](bugs/git-mv-omits-gitmodules.md)
- [Stock Git's automatic resend was called rejected, or restored a deleted branch](bugs/git-resends-push.md)
- [A Git command may skip files while its mount's process is killed](bugs/git-skips-files-when-mount-dies.md)
- [A group got the lower of two grants](bugs/group-keeps-lower-grant.md)
- [Hedged barriers kept restarting an edge's log transfer](bugs/hedged-barriers-restart-log-transfer.md)
- [The hook of a killed Git created `index.lock` again](bugs/hook-of-killed-git-recreates-index-lock.md)
- [libcurl sent a write again, unmarked](bugs/http-client-resends-writes.md)
- [A voter whose disk hung held `weir push` with keepalives](bugs/hung-disk-holds-push.md)
- [Hydrated content is absent offline](bugs/hydrated-content-is-absent.md)
- [Images from before a recovery passed the position file](bugs/image-from-before-recovery.md)
- [An image from a voter's abandoned future can lose an entry (open)](bugs/image-of-abandoned-future.md)
- [Whether an import of orphans turns an expired object into an unknown one](bugs/import-of-orphans-and-expired-objects.md)
- [The import's step did not bound a push](bugs/import-step-is-unbounded.md)
- [A configuration file inside a mount deadlocked it](bugs/included-config-deadlocks-mount.md)
- [`init` overwrote the authority's key](bugs/init-overwrites-authority-key.md)
- [`init` gave one port to two nodes](bugs/init-shares-etcd-client-port.md)
- [An interrupted `weir lock` leaves a partial copy in the working tree](bugs/interrupted-lock-leaves-partial-copy.md)
- [An interrupted update of one submodule blocks edits in all](bugs/interrupted-submodule-blocks-others.md)
- [An interrupted sync left an output directory without its generated `.gitignore`](bugs/interrupted-sync-exposes-outputs.md)
- [The repair of a damaged mount failed if HEAD was not pushed](bugs/journal-repair-needs-pushed-head.md)
- [`--keep` deleted the files of a running restore](bugs/keep-deletes-files-of-running-restore.md)
- [`--keep` removed the last copy of a lost object while its repository was replaced](bugs/keep-removes-last-copy-of-replaced-repository.md)
- [A killed command left a temporary file for good](bugs/killed-command-leaves-staged-stamp.md)
- [After a killed flusher, a write error goes unnoticed (fixed in part)](bugs/killed-flusher-misses-write-error.md)
- [A lagging voter served a rolled-back log, and the others then followed](bugs/lagging-voter-serves-rolled-back-log.md)
- [Two lagging voters exchanged their old snapshots for ever](bugs/lagging-voters-exchange-snapshots.md)
- [A late first token left two clusters](bugs/late-first-token-leaves-two-clusters.md)
- [A late mount of the data volumes destroyed the stored state](bugs/late-mount-destroys-stored-state.md)
- [A late response cleared a later failure of the object store](bugs/late-response-clears-store-problem.md)
- [oneTBB started a worker late, and a failed start ended the node](bugs/late-worker-ends-node.md)
- [A voter took a later history for damage, and discarded its log](bugs/later-history-taken-for-damage.md)
- [`git pull` failed on Git 2.56 when many files merged](bugs/lazy-fetch-of-stored-blobs.md)
- [Damage in the leader's database kept a healthy voter out](bugs/leader-damage-keeps-voter-out.md)
- [A later `text` rule overrode the migration guide's repair](bugs/lfs-attribute-repair-loses-to-later-rule.md)
- [The migration guide's repair missed CRLF, so checkouts changed binary files](bugs/lfs-attribute-repair-misses-crlf.md)
- [`git lfs unlock --force PATH` could not break the lock of a scope](bugs/lfs-forced-unlock-misses-lock-of-scope.md)
- [`git lfs unlock` released the lock of another scope](bugs/lfs-unlock-of-other-scope.md)
- [Git libraries read a mount's index as empty](bugs/library-sees-empty-index.md)
- [Four limits that showed only in long or full-size runs (open)](bugs/limits-at-full-size.md)
- [Four limits of recovery that stay](bugs/limits-of-recovery.md)
- [A lock during its owner's push recorded no edit branch](bugs/lock-during-own-push.md)
- [`weir lock` cannot make another user's lockable file writable](bugs/lock-fails-on-file-of-other-user.md)
- [Three known limits of locks that were not changed](bugs/lock-limits-that-stay.md)
- [Another spelling of a locked name passes the lock](bugs/lock-misses-other-spelling.md)
- [A lock on a branch that tracks the trunk records no edit branch](bugs/lock-on-branch-that-tracks-trunk.md)
- [A resumed voter released confirmed locks, and a killed one kept refused locks](bugs/lock-rollback-releases-confirmed-lock.md)
- [A command misreports whether a lock is held](bugs/lock-state-is-misreported.md)
- [A lock is bypassed in a repository with no default branch](bugs/lock-without-default-branch.md)
- [A failed allocation in a thread of the log ended the server](bugs/log-threads-end-on-failed-allocation.md)
- [A voter with an empty disk, or an image from when it was the only voter, started alone](bugs/lone-voter-starts-alone.md)
- [An upgrade step left a lone voter without `((voters))`](bugs/lone-voter-without-voters.md)
- [du on a full disk made every deletion fail](bugs/lookups-use-up-journal-reserve.md)
- [The documented repair of a lost commit was refused](bugs/lost-commit-repair-is-refused.md)
- [A lost object fails submits that do not need it (fixed in part)](bugs/lost-object-fails-other-submits.md)
- [One lost tree failed work that did not need it](bugs/lost-object-fails-other-work.md)
- [A lost commit, tree or chunk list stops garbage collection (open)](bugs/lost-object-stops-collection.md)
- [One lost object stopped the removal of a live voter](bugs/lost-object-stops-removal.md)
- [Commits with very many parents exhausted the history index](bugs/many-parents-exhaust-history-index.md)
- [Pushes of many refs exhausted every voter](bugs/many-refs-exhaust-voters.md)
- [A store to a shared mapping was missed or lost in a mount](bugs/mapped-store-lost.md)
- [A mapping in another overlay mount refused a sync](bugs/mapping-in-other-overlay-refuses-sync.md)
- [The continuity marker of an old voter kept the recovered voter from starting](bugs/marker-of-earlier-history-blocks-recovered-voter.md)
- [`member add` accepted a node of another cluster](bugs/member-add-accepts-other-cluster.md)
- [A shortage of memory truncated admitted packs](bugs/memory-shortage-truncates-fetches.md)
- [A request that waited for memory did not notice that its client had left](bugs/memory-wait-ignores-departed-client.md)
- [A merge of main into a team branch that had landed was refused](bugs/merge-back-into-team-branch-is-refused.md)
- [Nobody else can merge the owner's case-only rename of a new locked file](bugs/merge-of-owners-case-rename-is-refused.md)
- [A submitted merge returned a removed commit](bugs/merge-returns-removed-commit.md)
- [A merged edit branch blocks locks again](bugs/merged-edit-branch-counts-again.md)
- [Replaced large files stay in merged packs](bugs/merged-packs-keep-replaced-large-files.md)
- [Repeated merges exhausted the history index's budget](bugs/merges-exhaust-index-budget.md)
- [The migration guide's last step could not rewind the default branch](bugs/migration-cannot-rewind-default-branch.md)
- [The removal of `index.sparse` looked at one worktree](bugs/migration-reads-one-worktree.md)
- [Migration selected the wrong default branch](bugs/migration-selects-wrong-default-branch.md)
- [A mount inside a mount needs root, and the error said to install fuse3](bugs/mount-inside-mount-gives-wrong-advice.md)
- [A negated pattern made Git list a mount's outputs](bugs/negated-pattern-exposes-outputs.md)
- [Nested JSON in a request crashed a voter](bugs/nested-json-crashes-voters.md)
- [A worktree that a cleaning sync removes stopped that sync, or kept an earlier job's settings](bugs/nested-worktree-affects-cleaning-sync.md)
- [A new group passed the rule of a restored repository](bugs/new-group-passes-restored-rule.md)
- [Locks of other files made a large push fail](bugs/new-locks-starve-large-push.md)
- [A new submodule above an output directory stops an unforced sync](bugs/new-submodule-above-output-directory-stops-sync.md)
- [A new annotated tag made a clone from an edge wait for an unrelated download](bugs/new-tag-delays-clone-from-edge.md)
- [A delta or a tag that Git cannot parse was accepted](bugs/objects-that-git-cannot-parse.md)
- [A voter with an image from before a recovery kept a rebooted cluster down](bugs/old-image-blocks-rejoin.md)
- [An image from before a recovery, with no stored state, kept a rebooted cluster down](bugs/old-image-without-state-after-reboot.md)
- [A voter with a log from before a recovery, and no stored state, never rejoined](bugs/old-image-without-state.md)
- [A clone lacked a tag that the server had listed](bugs/omitted-tags.md)
- [The wrong one of two recoveries stopped](bugs/order-of-recoveries.md)
- [An edge read segments that the voters had removed](bugs/outdated-catalog.md)
- [An outdated membership stopped a voter that had been added to the recovered cluster](bugs/outdated-membership-supersedes-added-voter.md)
- [Refusals without a retry hint, and a queue without keepalives](bugs/overload-without-hint-or-keepalive.md)
- [`member remove` hung on a paused voter](bugs/own-removal-hangs-on-paused-voter.md)
- [Parallel unlocks in one workspace superseded each other](bugs/parallel-unlocks-supersede-each-other.md)
- [A paused daemon or mount blocked commands for ever](bugs/paused-daemon-blocks-commands.md)
- [A paused clone delayed another by 60 s for each download lock](bugs/paused-download-delays-clone.md)
- [A change of voters waited for a paused leader](bugs/paused-leader-delays-removal.md)
- [A leader that was paused in a sweep stopped all pushes](bugs/paused-leader-holds-sweep.md)
- [A paused process blocked every writer of a directory of the host store](bugs/paused-process-holds-store-directory.md)
- [A renewal of pins shifted a test's fault point](bugs/pin-renewal-shifts-fault-point.md)
- [Pins missed local work, whose files then expired](bugs/pins-miss-local-work.md)
- [Pins stopped after a move to another disk (fixed in part)](bugs/pins-stop-after-move-to-other-disk.md)
- [A mount kept the size 1 after a lost blob was pushed again](bugs/placeholder-size-stays.md)
- [A power loss after `git commit` damaged the branch](bugs/power-loss-after-commit.md)
- [A power loss after `git config` leaves the workspace without its configuration](bugs/power-loss-damages-configuration.md)
- [A power loss just after a lone voter got its second voter left both waiting](bugs/power-loss-while-second-voter-joins.md)
- [A push of over 10,000 commits from a workspace was always refused](bugs/push-exceeds-delta-depth.md)
- [The memory for a push's objects was outside every budget](bugs/push-objects-outside-memory-budget.md)
- [A push failed if the server's copy of one of its objects was collected](bugs/push-of-collected-duplicate-is-refused.md)
- [A push of a commit to a tag's name creates a branch](bugs/push-of-commit-to-tag-creates-branch.md)
- [A push failed after the merge of a tag from one of several other promisor remotes](bugs/push-of-tag-from-other-promisor.md)
- [After a name had moved to another cluster, pushes went to the old one](bugs/push-reaches-old-cluster.md)
- [A push got no keepalive while its read barrier waited](bugs/push-waits-for-barrier-without-keepalive.md)
- [A push failed after a merge from a second partial remote](bugs/push-with-second-promisor.md)
- [Plain pushes starve a long submit (open)](bugs/pushes-starve-long-submit.md)
- [A queued push could wait for memory without limit](bugs/queue-waits-for-memory-without-limit.md)
- [A quorum gap during a store outage suspended production](bugs/quorum-gap-in-store-outage-suspends-production.md)
- [A clone that was made during a long read suspended production](bugs/quorum-sample-times-out-before-read.md)
- [A quoted configuration key with a dot was accepted and ignored](bugs/quoted-configuration-key.md)
- [A reader's pin blocked the erasure of removed content](bugs/reader-pin-blocks-erasure.md)
- [Programs that read one page of a mount each waited for the retry timeout](bugs/readers-of-one-page-wait-in-turn.md)
- [`--reapply` reports a commit as landed although the branch lacks its change](bugs/reapply-skips-commit-with-reached-copy.md)
- [The manual lacked steps for rebuilding a cluster and for leaving a bucket](bugs/rebuilt-cluster-lacks-steps.md)
- [`recover` shortened retention if the voter kept its name](bugs/recover-ignores-own-retention.md)
- [`recover` ranked a deposed leader above a voter with an acknowledged push](bugs/recover-ranks-deposed-leader-first.md)
- [`recover` silently skipped etcd's log](bugs/recover-skips-log.md)
- [One `weir admin ref restore` was applied twice](bugs/ref-restore-applied-twice.md)
- [`weir admin ref restore` reverts a locked file](bugs/ref-restore-ignores-lock.md)
- [`git fetch --refetch` fetches only new commits](bugs/refetch-fetches-only-new-commits.md)
- [The refusal of a former voter advised emptying the directory with the only copy](bugs/refusal-of-former-voter-advises-data-loss.md)
- [A refusal sent a host to another tracker](bugs/refusal-splits-swarm.md)
- [A refused read broke a mount's next offline start](bugs/refused-read-discards-saved-sizes.md)
- [A refused submit makes a restore fail for good](bugs/refused-submit-aborts-restore.md)
- [A refused transfer lost its age, and could starve](bugs/refused-transfer-starves.md)
- [One voter's death cut a clone from a starting edge](bugs/relayed-fetch.md)
- [A power-loss test got the stopped file system back](bugs/remount-returns-stopped-file-system.md)
- [One reboot during a removal blocked every push](bugs/removal-blocks-promotion.md)
- [A forced removal stopped all pushes while another voter was dead](bugs/removal-without-majority.md)
- [`weir pin --remove` expired a commit at once](bugs/removed-pin.md)
- [A sync failed on a submodule with a new name and URL, or with a damaged blob](bugs/renamed-submodule-and-damaged-blob.md)
- [A renewal in progress restored a pin that an administrator had removed](bugs/renewal-restores-removed-pin.md)
- [New bases at a full quota kept old pins from being renewed](bugs/renewals-lost-at-quota.md)
- [A repeated command does not repair an interrupted one](bugs/repeated-command-does-not-repair.md)
- [A repeated `weir lock` reported a conflict and kept locks](bugs/repeated-lock-conflict-keeps-locks.md)
- [A repeated push was reported as rejected, and its first copy took effect later](bugs/repeated-push-refused-without-finalization.md)
- [After a repeated restore, `gc --erase` left the expired bytes on every voter](bugs/repeated-restore-prevents-erasure.md)
- [A repeated submit lost the cause of its refusal](bugs/repeated-submit-loses-refusal-cause.md)
- [A repeated `weir unlock` released a later lock of the same workspace](bugs/repeated-unlock-releases-later-lock.md)
- [A repeated `weir unlock` released the next lock, or denied its own effect](bugs/repeated-unlock-releases-next-lock.md)
- [Repeated watch events stopped an intact majority](bugs/repeated-watch-events.md)
- [`recover --replace` claimed to stop voters that it could not name](bugs/replace-stops-nobody.md)
- [Old voters ignored a recovery at a new URL, and a clone at an old URL stopped production](bugs/replacement-or-clone.md)
- [A commit that was replayed on another branch lands again](bugs/replay-on-other-branch-lands-again.md)
- [After `git pull`, a replayed commit landed again and undid its revert](bugs/replayed-commit-lands-again-through-merge.md)
- [A rolling restart cut clones that still advanced](bugs/restart-cuts-advancing-clone.md)
- [Nightly restarts prevented all garbage collection](bugs/restarts-prevent-collection.md)
- [A restore erases a lock, rule or protection that its target got meanwhile](bugs/restore-erases-restrictions-of-target.md)
- [`restore --allow-damage` failed after one of two lost objects was repaired](bugs/restore-fails-after-partial-repair.md)
- [A backup of a higher format level was restored during an upgrade](bugs/restore-of-higher-level.md)
- [After a restore into a new cluster, no record of a submit expired](bugs/restore-stops-expiry-of-submit-records.md)
- [`ref restore` is refused although a locked file only follows the trunk](bugs/restore-to-later-trunk-version-is-refused.md)
- [A resumed clone failed on the lock of its own killed Git, and then removed that of a running Git](bugs/resumed-clone-meets-git-lock.md)
- [A resumed clone reset the profile](bugs/resumed-clone-resets-profile.md)
- [A killed clone cannot be resumed while its changed-path filters are computed](bugs/resumed-clone-waits-for-path-filters.md)
- [A resumed voter accepted a revoked token](bugs/resumed-voter-accepts-revoked-token.md)
- [A new voter inherited the retention that its name had announced](bugs/reused-voter-name-shortens-retention.md)
- [A merge is refused although both branches have reverted a commit (open)](bugs/revert-on-both-branches-refuses-merge.md)
- [A rewind that kept a merge and its revert brought the edit branch back](bugs/rewind-after-revert-revives-edit-branch.md)
- [A rewind of a squash and its revert did not protect the edit branch again](bugs/rewind-of-merge-and-revert-forgets-edit-branch.md)
- [A merged edit branch is not protected again after the trunk is rewound](bugs/rewound-trunk-forgets-edit-branch.md)
- [A rollback to a copy newer than the continuity marker lost a push](bugs/rollback-behind-stale-marker.md)
- [Returning the newest disks one at a time overwrites their logs (open)](bugs/rolling-return-of-newest-disks.md)
- [A root that expired during a sweep was never collected](bugs/root-that-expires-during-sweep-is-never-collected.md)
- [A save while a filter driver runs is lost](bugs/save-lost-during-filter-driver.md)
- [A save during the checkout of a submodule is lost](bugs/save-lost-in-submodule.md)
- [Saves that raced a first checkout, or had no lease to protect them (fixed in part)](bugs/saves-that-race-a-sync.md)
- [The scrubber reported damage in a repository that was being erased](bugs/scrubber-reports-damage-in-erased-repository.md)
- [A second recovery with no option resumed suspended voters](bugs/second-recovery-resumes-old-voters.md)
- [A shallow fetch stayed with a node that had lost its quorum](bugs/shallow-fetch-does-not-leave-partitioned-node.md)
- [A shallow `git fetch` does not retry](bugs/shallow-fetch-does-not-retry.md)
- [A shallow fetch repeated a permanent refusal](bugs/shallow-fetch-repeats-permanent-refusal.md)
- [A `--shallow-since` clone could not be unshallowed](bugs/shallow-since-names-unsent-commit.md)
- [A silent server held a read far beyond weir.retryTimeout](bugs/silent-server-exceeds-retry-timeout.md)
- [The advice after a failed driver in a submodule named no repository](bugs/skip-filter-advice-in-submodule.md)
- [A sync failed on a base tree that the server had lost](bugs/slice-needs-lost-base-tree.md)
- [A clone that was made during slow syncs suspended production](bugs/slow-barriers-leave-no-quorum-interval.md)
- [One slow clock revived an expired token](bugs/slow-clock-revives-expired-token.md)
- [Submodules did not fail over if connecting took over 3 s](bugs/slow-probe-prevents-submodule-failover.md)
- [A slow object store refused changes of members](bugs/slow-store-refuses-member-changes.md)
- [Slow syncs on every voter stopped ref reads](bugs/slow-syncs-stop-reads.md)
- [A small push exhausted or stalled the history index on every voter](bugs/small-push-exhausts-history-index.md)
- [The snapshot of an empty restore target replaces the one with data](bugs/snapshot-of-empty-restore-target.md)
- [The check of free space and its allocation were two steps](bugs/space-check-and-allocation-race.md)
- [A sparse filter ran on after its client had left](bugs/sparse-filter-runs-after-client-leaves.md)
- [The sparse index that Weir turned on lost staged changes](bugs/sparse-index-default.md)
- [A spooled push needed twice its size on disk](bugs/spooled-push-needs-twice-its-space.md)
- [A staging clone with no option suspended a healthy production cluster](bugs/staging-clone-suspends-production.md)
- [A stale quorum sample recorded a replacement as a clone](bugs/stale-quorum-sample-records-clone.md)
- [A former leader served stale refs after a handover](bugs/stale-read-after-handover.md)
- [A pack that waited for the object store lost its segment](bugs/stalled-pack-loses-segment.md)
- [Any status 404 counted as a voter's agreement](bugs/status-404-counts-as-agreement.md)
- [`weir status` in a mount read every tree outside the profile](bugs/status-expands-sparse-index.md)
- [`weir status` in a mount called lstat for every file](bugs/status-in-mount-stats-every-file.md)
- [The fault `store-hung` failed when its threads started late](bugs/store-hung-starts-late.md)
- [A long outage of the object store ended a response (fixed in part)](bugs/store-outage-ends-response.md)
- [A stop during git gc prevented the next mount](bugs/stray-git-directory-blocks-mount.md)
- [`weir submit` acknowledged a commit that it never sent](bugs/submit-acknowledged-without-push.md)
- [A submit is refused for an imported path that a push may carry](bugs/submit-refuses-published-unportable-path.md)
- [Cleaning a submodule deleted outputs that a new negated pattern exposed](bugs/submodule-clean-deletes-outputs.md)
- [A filter driver in a submodule got no credential from `WEIR_TOKEN`](bugs/submodule-driver-lacks-token.md)
- [A sync fails when a submodule replaces a directory with a file](bugs/submodule-file-replaces-directory.md)
- [The repair of a submodule's object sent `WEIR_TOKEN` to another cluster](bugs/submodule-repair-leaks-token.md)
- [A failed update leaves a submodule with files of two commits (fixed in part)](bugs/submodule-stays-half-updated.md)
- [A paused voter failed the sync of a submodule with a rewritten URL](bugs/submodule-with-rewritten-url-fails-after-pause.md)
- [Submodules on the workspace's cluster do not fail over](bugs/submodules-do-not-fail-over.md)
- [The rebase that a refusal suggested brought back a removed or reverted commit](bugs/suggested-rebase-copies-refused-commit.md)
- [An unforced sync replaces a submodule's mirror URL](bugs/sync-replaces-submodule-mirror-url.md)
- [The tag of a rejected branch passed a lock](bugs/tag-of-rejected-branch-passes-lock.md)
- [Thread stacks exhausted the memory limit, and a failed thread start aborted the node](bugs/thread-stacks-exhaust-memory-limit.md)
- [With tokens, a push that waited for a quorum got no keepalive](bugs/token-check-delays-push-keepalives.md)
- [`recover` and the service used different membership files](bugs/two-membership-files.md)
- [A submit with no answer lands after a later command](bugs/unanswered-submit-lands-later.md)
- [Refs went backwards after a majority was restored from disk images](bugs/undeclared-rollback-of-majority.md)
- [An undone forced sync deletes Git LFS pointers](bugs/undone-forced-sync-deletes-lfs-pointers.md)
- [An undone sync discards staged changes](bugs/undone-sync-discards-staged-changes.md)
- [An unlock's check of another workspace hangs, refuses wrongly or misses an edit](bugs/unlock-check-of-other-workspace.md)
- [An unlock compares an edit with the wrong branch](bugs/unlock-compares-edit-with-wrong-branch.md)
- [An unlocking submit ignores an edit on a branch with no upstream](bugs/unlock-ignores-branch-without-upstream.md)
- [A lock is released although another worktree or branch has an edit](bugs/unlock-ignores-other-worktree.md)
- [`weir unlock` released a lock although the server had dropped the edit](bugs/unlock-ignores-removed-edit.md)
- [An unlock ignores an unpushed revert after a merge](bugs/unlock-ignores-unpushed-revert.md)
- [`weir unlock` misses an edit in the main worktree of a sparse submodule](bugs/unlock-misses-edit-in-sparse-submodule.md)
- [An unlock skips another workspace, forgets its edit, or waits for an unrelated mount](bugs/unlock-misses-or-waits-for-other-workspace.md)
- [A lock is released after a save or a force-push during the upload](bugs/unlock-races-with-upload.md)
- [An unlocking push is refused because of a branch that loses nothing](bugs/unlocking-push-counts-unrelated-branches.md)
- [An unmount takes its workspace for a copy](bugs/unmount-takes-workspace-for-copy.md)
- [On a full disk, a mount could not read a large file that was never pushed](bugs/unpushed-large-file-on-full-disk.md)
- [An unreadable block in an entry table stopped the repository on that voter](bugs/unreadable-block-in-entry-table.md)
- [An unreadable block in the history index killed the voter at every start](bugs/unreadable-block-in-history-index.md)
- [An unreadable block in the state database or etcd's log was never repaired](bugs/unreadable-block-in-replication-files.md)
- [An object that the store cut or lost was never rebuilt](bugs/unreadable-store-objects.md)
- [A rewind of an unrelated commit made submits call a shared fix removed](bugs/unrelated-rewind-refuses-shared-fix.md)
- [Old voters that served nothing recorded a replacement as a clone](bugs/unserving-voters-record-clone.md)
- [A forced sync fails on a read-only submodule directory](bugs/unwritable-submodule-directory.md)
- [An upgrade before a clone's first token suspended production](bugs/upgrade-discards-quorum-time.md)
- [An upgrade stopped a recovered cluster for the token of an abandoned history](bugs/upgrade-obeys-abandoned-token.md)
- [`weir verify` reports a store to a mapping as damage](bugs/verify-calls-mapped-store-damage.md)
- [`verify --clean` passes on Git LFS pointers](bugs/verify-passes-on-lfs-pointers.md)
- [`weir verify` reported damage that did not exist](bugs/verify-reports-false-damage.md)
- [`weir verify` took the trees of another promisor remote for damage](bugs/verify-with-treeless-promisor.md)
- [A virtual clone under another primary group leaves a mount that its user cannot enter](bugs/virtual-clone-takes-group-of-daemon.md)
- [One voter's log forked, and nothing noticed](bugs/voter-log-forks-undetected.md)
- [A voter on a secondary address never joined](bugs/voter-with-secondary-address.md)
- [A voter with no free inode stayed ready](bugs/voter-without-inodes.md)
- [A voter with no object store counted as holding evicted segments](bugs/voter-without-object-store.md)
- [A watch skipped updates after a second restore of one snapshot](bugs/watch-after-second-restore.md)
- [A resumed watch of HEAD exited with 5 although it had missed nothing](bugs/watch-of-head-expires-by-former-branch.md)
- [A resumed watch of HEAD skipped updates of the former default branch](bugs/watch-of-head-skips-updates.md)
- [Limits of a workspace that were examined and stay (open)](bugs/workspace-limits-left-open.md)
- [Another user's writable lockable file cannot be made read-only (fixed in part)](bugs/writable-lockable-file-of-other-user.md)
- [`weir push` and `weir add` exit with the wrong code](bugs/wrong-exit-codes-of-push-and-add.md)
- [A mount kept a wrong size](bugs/wrong-size-is-saved.md)
