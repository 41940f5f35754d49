# Reviews of the workspaces

Two models that had not written the code reviewed the client. One listed the promises of docs/users and put an event between the steps
of each operation. The other had only the docs, and used the product as a programmer, an artist, a build agent and an operator.
This record was put together from the fixes and their tests, so it does not say which of the two found a fault, and it lacks
anything that was reported and judged to be no fault.

## Pass 1

34 faults: 17 losses, 12 wrong answers, 2 leaks and 3 outages. Tests are in tests/integration unless they end in `.cpp`.

| # | Loss | Fix | Test |
|---|---|---|---|
| 1 | A sync compared a file through the kernel's cache, and replaced the save that had just been renamed over it | It reads the state directory ([virtual-write-order.md](virtual-write-order.md)) | `test_virtual_writes.py` |
| 2 | A forced sync that had waited for its lock discarded the edits of the workspace that had its path by then | A command holds its Git directory open, and checks the path before each lock and each Git process | `test_workspace_identity.py` |
| 3 | `git clean` took the index for absent if the parent was renamed while it started, and deleted every file | The mount refuses that process's removals ([workspace-identity.md](workspace-identity.md)) | `test_workspace_identity.py` |
| 4 | An outer repository cleaned or staged the Git directory beside a mount | That directory has a `.gitignore` and a `.git` | `test_workspace_identity.py` |
| 5 | An outer repository's clean deleted an unmounted workspace | The same files for an inner Git directory, and the marker is restored from its hard link | `test_workspace_identity.py` |
| 6 | After a rename, a submodule's `core.worktree` named the workspace that had the old path | Each mount corrects it | `test_forced_sync.py` |
| 7 | In a copy of a mount, a submodule or a linked worktree led to the original's repository | A submodule's `.git` file uses the unlisted parent link, and `weir` refuses both. See below | `test_forced_sync.py`, `test_workspace_identity.py` |
| 8 | A copy by `cp -al` shared its journal with the original | A journal with a second link is rewritten at the mount | `test_workspace_identity.py` |
| 9 | A copy without symbolic links had no index | The mount creates the pending link again | `test_workspace_identity.py` |
| 10 | A lost saved index was replaced by that of the last sync, so the next commit reverted earlier ones | The journal records that an index file exists | `test_virtual_writes.py` |
| 11 | The loss of the journal and of every edited file gave a new, empty mount | The list of mounted commits shows that a journal is expected | `test_virtual_writes.py` |
| 12 | Files that a restored, older journal did not name were deleted | They go to `lost+found` | `test_virtual_writes.py` |
| 13 | After a power loss, damage to the last confirmed records read as a torn tail | `fsync` also flushes the header | `file_tree_test.cpp` |
| 14 | `SIGTERM` to the mount dropped stores to shared mappings | They are written back first | `test_virtual_writes.py` |
| 15 | `--clean` removed an output directory inside a submodule | It is excluded in the submodule too | `test_forced_sync.py` |
| 16 | The migration of linked outputs removed a file that a build still wrote | It is kept and reported | `test_output_directories.py` |
| 17 | `backup create --keep` against a rebuilt, empty cluster removed the only snapshots | Snapshots of another history are kept | `test_backup.py` |

| # | Wrong answer | Fix | Test |
|---|---|---|---|
| 18 | A commit that an administrator had removed landed again through the merge of a `git pull` | A submit also checks what its merges bring | `test_submit.py` |
| 19 | A push released the lock of a file that was saved again after the commit | The push is refused | `test_locks.py` |
| 20 | A submit with nothing committed succeeded without a word | It names the uncommitted files | `test_locks.py` |
| 21 | `weir status` omitted a changed submodule | It lists it | `test_forced_sync.py` |
| 22 | A forced sync wrote files by an untracked `.gitattributes` | It reads only tracked ones | `test_forced_sync.py` |
| 23 | A forced sync kept changed permissions | It resets them | `test_forced_sync.py` |
| 24 | `--clean` left pipes, sockets and nested `.git` entries | It removes them | `test_forced_sync.py` |
| 25 | A lockable file with `eol=crlf` was writable in a mount | Every new node gets its mode from the policy | `test_forced_sync.py` |
| 26 | A watcher missed a change once the kernel had forgotten the name | Each directory remembers the requested names | `test_virtual_watchers.py` |
| 27 | `tar` said "file changed as we read it" in a mount | A lookup no longer changes its directory's size | `test_virtual_writes.py` |
| 28 | The parent link hid a tracked file of its name | The name has the workspace's random id | `test_workspace_identity.py` |
| 29 | A mistyped default branch was accepted, and ended the protection of the real one | It is refused | `test_server.py` |

| # | Leak or outage | Fix | Test |
|---|---|---|---|
| 30 | Leak: a URL in the position of another argument was printed with its token | Every error is filtered | `test_json_errors.py` |
| 31 | Leak: other users could read the Git directory beside a workspace of mode 700 | It has mode 700 | `test_workspace_identity.py` |
| 32 | Outage: after `git remote set-url`, a mount still read from the old server | It follows the configuration | `test_virtual_workspace.py` |
| 33 | Outage: a damaged blob that only a filter driver read failed every sync | It is read first and fetched again, as is a converted file's in a mount | `test_workspace_filters.py` |
| 34 | Outage: an output directory in a submodule made the submodule's clone fail | It is created after the submodule | `test_forced_sync.py` |

Losses 2 to 9 come from moving, copying or nesting a workspace. The random saves and the simulation could find none of them, since
they do none of that.

### What remains

| Report | Judgement |
|---|---|
| Stock Git in a copy of a mount reaches the original from a linked worktree | Git writes an absolute path there, so a copy of any repository does the same. A relative one would break `mv` of the worktree |
| The same from a submodule that Git has initialized since the last sync or mount | Fixed later ([submodules.md](submodules.md)) |
| `git_workarounds.cpp` reads `/proc` | It stays ([workspace-identity.md](workspace-identity.md#recognising-git)), and events do not use it. Under `strace`, a sync with events opened nothing in `/proc` but the mount's own descriptors |

### Faults of the fixes

- The fix of 19 failed an unlocking push from a bare clone, which has no working tree to check.
- An earlier fix, the refusal of `weir unlock`, printed a path with its line feeds. Each caller of `format_list` had to escape its items, and
  several did not. The function now does.
- The first fix of 23 reset a mount's modes in a second transaction. The simulation failed with seed 3, on a kill between the two.
  No write was lost, but its checker rightly assumes that a switch is atomic, so the modes became part of the switch.

### Cost

A tree of 40,000 small files in 2,040 directories and a local server, on a 32-core machine with a load average near 35. The versions alternated.

| | 0.2.0 | With the fixes |
|---|---|---|
| Virtual sync of all files, none looked up, s; 8 runs | 0.038 to 0.047 | 0.039 to 0.055 |
| `sync --force` of unchanged real files, s; 4 runs | 0.066 to 0.081 | 0.087 to 0.104 |
| The same with `--clean`, s | 0.153 to 0.178 | 0.204 to 0.224 |
| The same with `--clean` and a serial listing, s; another run | | 0.277 to 0.304 |
| `git rev-parse` in a mount, ms; 4 means of 100 | 2.5 to 3.1 | 3.5 to 3.9 |
| Create, write and `fsync` in a mount, ms; 4 means of 200 | 1.8 to 2.9 | 2.2 to 3.1 |

## Pass 2

Another model that had not written the code took the promises of docs/users, with following, the host store, tree edits and `--no-flush`.
13 faults: 2 losses, 5 wrong answers, no leak, 1 outage and 5 others. Six of the first eight involve submodules, where a sync had only Git's guarantees.

| # | Fault | Fix | Test |
|---|---|---|---|
| 1 | Loss: a sync without `--force` overwrote an ignored file in a submodule | Git checks out with `--no-overwrite-ignore` | `test_forced_sync.py` |
| 2 | Loss: a power loss after `weir push -u`, or after a clone or forced sync with submodules, left zeros in `.git/config` | The file is flushed after each Git command that writes it | `test_forced_sync.py` |
| 3 | Wrong answer: the files of a submodule were not on disk when the sync had exited with 0 | The file system is flushed. After an interruption, a forced sync writes them again | `test_forced_sync.py` |
| 4 | Wrong answer: a forced sync kept a submodule's edit that had the skip-worktree bit | That index is rebuilt | `test_forced_sync.py` |
| 5 | Wrong answer: it wrote a submodule's files by an untracked `.gitattributes`, which `--clean` then removed | That file goes first | `test_forced_sync.py` |
| 6 | Wrong answer: `weir unlock` missed an edit with the assume-unchanged or skip-worktree bit | The check ignores both bits | `test_locks.py` |
| 7 | Wrong answer: `weir submit --unlock` released a file with a stashed edit | It checks the newest stash, as `weir unlock` does | `test_locks.py` |
| 8 | Outage: a damaged index in a submodule failed every forced sync | As for 4 | `test_forced_sync.py` |

Weir's own checkout would give a submodule every guarantee at once. It was not tried, since it refuses settings that Git accepts, such as a split index.
With 5 unchanged submodules, on a busy machine and in 4 alternating runs, `sync --force --clean` went from 0.34-0.38 s to 0.42-0.48 s, and
`sync --recurse-submodules` from 0.12-0.13 s to 0.30-0.34 s. An update of submodules now also waits for the disk under `--no-flush`.

Nine random runs found nothing in the new parts. Each had five workspaces on one host store: followers, mounts, shallow and treeless clones.
Between moves of directories, merges, force-pushes, evictions, `git gc` and deletions of the store, 192 syncs matched Git's checkout.

| Not fixed | Class |
|---|---|
| A stopped rebase in a submodule survives a forced sync. The files are right | Other |
| A sync leaves a detached commit of a submodule without a warning. The reflog has it | Other |
| `git fsck` reports a missing tree under `tree:0` with a profile. `weir verify` and `git gc` succeed | Other |
| A follower uses the present profile, so the directories that a followed branch adds to it are downloaded by the sync | Other |
| `chmod -R` of a workspace changes the packs that another one shares | Other |
| A power loss while Git itself runs can still damage the configuration or a submodule's repository | The rest of 2 and 3, by reading |
| Without `--clean`, an untracked `.gitattributes` still applies in a submodule | The rest of 5, documented |
| After `git remote set-url`, a mount and a follower send their `WEIR_TOKEN` to the new origin | Documented, and not counted |

That model also checked the change of `test_a_clone_from_a_known_cluster_survives_the_node_in_its_url` ([token-scope.md](token-scope.md)).
The old test needed one node's list to count for another node, which is the leak. The new one has the same faults and assertion, and
`remote_test.cpp` asserts the refusal.

## Pass 3

A third model that had not written the code ran 47 scripted scenarios, most in both kinds of workspace. 16 faults: 1 loss, 8 wrong answers, no leak,
2 outages and 5 others. Submodules and the release of locks account for all but one. Following, the host store, detached maintenance, read lists and
`--no-flush` showed nothing, but had only one or two scenarios each, and none with a kill, a full disk or a power loss.

| # | Fault | Fix | Test |
|---|---|---|---|
| 1 | Loss: a sync without `--force` overwrote the files in an unpopulated submodule whose repository Git had kept, as after `git submodule deinit` or a branch that vendors it | It refuses a directory that is not empty | `test_forced_sync.py` |
| 2 | Wrong answer: `--clean` left the files in an unpopulated submodule, and Git could then not clone into it | They are removed first | `test_forced_sync.py` |
| 3 | Wrong answer: a forced, cleaning sync kept pipes and changed permissions in a submodule | It uses the workspace's own code for both | `test_forced_sync.py` |
| 4 | Wrong answer: it cloned a submodule with `update = none`, which a fresh clone lacks | Only populated submodules have that setting overridden | `test_forced_sync.py` |
| 5 | Wrong answer: `weir verify --clean` accepted an edited submodule outside the profile | It expands the sparse directories that exist | `test_forced_sync.py` |
| 6 | Wrong answer: locks identified a workspace by its path. A moved one was "another workspace", and a new clone at the old path was granted the same lock | They use the inode number and birth time of the Git directory, as the daemon does | `test_locks.py` |
| 7 | Wrong answer: `weir unlock` missed the untracked and the staged files of the newest stash | It reads all three commits | `test_locks.py` |
| 8 | Wrong answer: it missed the autostash of a stopped rebase | That counts as a stash | `test_locks.py` |
| 9 | Wrong answer: an unlocking push released the lock of an untracked file | Both checks share `uncommitted_edits.cpp` | `test_locks.py` |
| 10 | Outage: `--clean` failed on a gitlink that `.gitmodules` lacks | It no longer runs `git submodule foreach` | `test_forced_sync.py` |
| 11 | Outage: a forced sync failed after syncs across the move of a submodule | Every update takes one level of submodules at a time | `test_forced_sync.py` |

A lock from before the fix of 6 has the old id. It stays valid and can be released, but locking the file again reports another workspace.
A file with the old id would have avoided that, at the price of a second identity and one more format. The cost of the fixes was not measured.

| Not fixed | Class |
|---|---|
| A push with `-o unlock` ignores edits in local commits that it does not send. The docs promise only uncommitted ones | Other |
| `!*/` in a `.gitignore` makes Git list an output directory. `--clean` still keeps it | Other, now documented |
| A forced sync does not reset a populated submodule with `active = false`. `weir verify --clean` reports it | Fixed later ([submodules.md](submodules.md)) |
| A sync without `--force` fails after the URL of a submodule has changed. A forced one succeeds | Fixed later ([submodules.md](submodules.md)) |
| It also fails on the way back across the move of a submodule, since both directories share one index | Other |
| A submodule with a split index or a reftable keeps its pipes and permissions, and a gitlink that `.gitmodules` lacks keeps its files | Fixed later, except for a reftable ([submodules.md](submodules.md)) |

## Pass 4

A fourth model that had not written the code ran 33 scripted scenarios, in real, virtual and `tree:0` workspaces where they apply, and 29 failed.
By cause, 23 faults: 6 losses, 16 wrong answers, no leak and 1 outage. **The pass was not clean.** The reflog still had the work of losses 5 and 6.
Earlier passes had filed 6, 10, 17 and 21 under "other". The reviewer also wrote the fixes, and no one else has reviewed them.

| # | Loss | Fix | Test |
|---|---|---|---|
| 1 | After a killed sync, a file whose last lines the user had removed was taken for a partial write, and overwritten | A partial write has the old size, the new size or whole sectors | `test_workspace_crashes.py` |
| 2 | A virtual clone that failed deleted a file that was saved in its directory meanwhile | The workspace is then kept | `test_virtual_clone_crashes.py` |
| 3 | `--clean` deleted the files and edits of another workspace that was mounted inside, and then failed | It is refused | `test_workspace_identity.py` |
| 4 | A sync across the move of a submodule deleted the index of its old directory | It is refused while two directories use one repository | `test_submodule_updates.py` |
| 5 | A sync moved a submodule in a stopped rebase, which then dropped a commit | It is refused | The same |
| 6 | A sync silently left a commit on a submodule's detached HEAD behind | It warns, as for the workspace's own HEAD | The same |

| # | Wrong answer | Fix | Test |
|---|---|---|---|
| 7 | With real files, a forced sync kept wrong line endings after `git add`, or after a plain sync or `git pull` had changed the attributes | See below | `test_forced_sync.py` |
| 8 | `weir verify --clean` accepted such files | It compares bytes, by the tracked attributes | The same |
| 9 | `weir lock` succeeded below a symbolic link or a submodule, and protected nothing | It is refused | `test_locks.py` |
| 10 | `-o unlock` released a file that a later local commit edits | It is refused | The same |
| 11 | A sync undid a `git switch` that ran during its fetch | It is refused | `test_workspace_interactions.py` |
| 12 | It moved HEAD under a merge that had stopped during its download | Every precondition is checked again under the index lock | The same |
| 13 | It removed the files that `git sparse-checkout` had added meanwhile | The same | The same |
| 14 | After one submodule had failed to clone, the repeated sync exited with 0 and left the others empty | A submodule without an index is checked out | `test_submodule_updates.py` |
| 15 | A sync to a commit with plain files in place of a submodule, and back, emptied the submodule | The first sync is refused | The same |
| 16 | Two syncs updated the submodules at once, and the older commit won | The workspace's lock covers the update | The same |
| 17 | A sync across the move of a submodule and back left its old files | As for 4 | The same |
| 18 | A submit that could not update a submodule advised a second submit, which did not update it | It advises `weir sync HEAD` | The same |
| 19 | A forced sync kept a submodule's old line endings after a change of attributes | The comparison of 7 runs there, and Git rewrites what differs | The same |
| 20 | It followed a replace ref in a submodule | Git ignores them | The same |
| 21 | It kept a stopped rebase in a submodule | That is discarded | The same |
| 22 | Submodules outside the profile were populated, and survived `--clean` | They are excluded and removed | The same |

Submodules account for 12 of the 22. The fix of 19 also ends the rest of fault 5 of pass 2: an untracked `.gitattributes` that converts a file is refused.

The fix of 1 changed two tests that had called any prefix of a file a partial write. A killed write ends at a page boundary, so they now use whole sectors.
A loose blob above 4 MiB is written in pieces that are not aligned, so a part of one can now be kept as an edit, with a warning.

### Stat data and line endings

Stat data proves that `git add` would store a file as its blob, and not that a checkout would write those bytes.

| Option | Judgement |
|---|---|
| Compare each file's size with its blob's | No state, but it reads a page of a pack for each file in every forced sync, and must hash every converted file. On 40,000 files with a warm cache that doubled the CPU time: the second row below |
| **A stamp with the time of the last forced checkout and a checksum of the attributes** | Chosen. Only newer files get that comparison. Without the stamp, all do, once |

The stamp misses a file that gets other attributes or another blob while its ctime stays, as by `git mv` of its directory. `weir verify --clean` finds that.

Four alternating runs with a local server, on a 32-core machine with a load average near 35:

| | Before, s | After, s | CPU before, s | CPU after, s |
|---|---|---|---|---|
| `sync --force` of 40,000 unchanged files | 0.087-0.100 | 0.085-0.097 | 0.22-0.23 | 0.21-0.23 |
| The same without the stamp | 0.084-0.104 | 0.119-0.131 | 0.21-0.23 | 0.38-0.51 |
| `sync --force --clean`, 5 unchanged submodules | 0.39-0.46 | 0.46-0.53 | 0.40-0.45 | 0.46-0.51 |
| `sync --recurse-submodules`, the same | 0.22-0.26 | 0.33-0.37 | 0.23-0.26 | 0.34-0.37 |

### What remains

A password from `url.*.insteadOf` reached no file or message. Offline work after `weir hydrate`, a damaged or deleted host store, and edits between
syncs with `--no-flush` showed nothing, in one scenario each. The pass had no power loss, full disk, expiry or transfer between hosts, and used Git 2.39 only.

| Not fixed | Class |
|---|---|
| A submodule that is removed and later returns under its name with another URL keeps its old repository, so a forced sync exits with 3 | Fixed later ([submodules.md](submodules.md)) |
| Stock Git in a copy of a mount reaches the original from a submodule that Git has initialized since the last sync | Fixed later ([submodules.md](submodules.md)) |
| Repeating a clone that was killed in its submodules does not resume it. `weir sync --recurse-submodules` does | Fixed later ([submodules.md](submodules.md)) |

## Pass 5

A fifth model that had not written the code read the client, and ran 34 scripted scenarios on what pass 4 had left out: power loss, a full disk, expiry,
following, transfer between hosts, `--no-flush` and Git 2.56. 10 faults: 3 losses, 4 wrong answers, no leak, 1 outage and 2 others.
**The pass was not clean.** It took 10 minutes, and did not read the journal first, so it found 6 and the outage again. Pass 4 had noted 8, which this pass missed.
The reviewer also wrote the fixes, and no one else has reviewed them.

| # | Fault | Fix | Test |
|---|---|---|---|
| 1 | Loss: a synced edit, `git commit`, a sync to another branch and a power loss left no copy of the edit. After a sync or a submit to one's own commit, its objects were empty files, and a mount could not start | Git's new loose objects and branches are synced before a checkout and before a fetch moves refs | `test_workspace_crashes.py` |
| 2 | Loss: a forced checkout overwrote or deleted the edits and the Git directory of a workspace that was mounted inside | Both kinds of checkout and the forced update of a submodule refuse, through `nested_mounts.h` | `test_workspace_identity.py`, `test_submodule_updates.py` |
| 3 | Loss: `--clean` removed an untracked `.gitignore`, and then emptied the mount that it had hidden | Each pass of `git clean` is checked | `test_workspace_identity.py` |
| 4 | Wrong answer: on a full disk, a sync exited with 0 and left a truncated file in a submodule. `git checkout` of 2.39 and 2.56 prints the error and exits with 0 | That message fails the sync, and the marker stays | `test_submodule_updates.py` |
| 5 | Wrong answer: after a power loss in the update of a submodule, the repeated sync exited with 0 and left empty files | It hashes the files, and refuses while any differs | The same |
| 6 | Wrong answer: a forced sync kept old line endings after `git mv` of a directory | The stamp has checksums of index entries in place of a time | `test_forced_sync.py` |
| 7 | Wrong answer: it also kept them if the clock had been set back | The same | The same |
| 8 | Wrong answer, open since pass 4 and not counted here: a partly written loose blob was kept as an edit | Large files are written in whole sectors | `test_workspace_crashes.py` |

The change of `partial_write_test.cpp` in pass 4 was judged as strict as before. That of `test_failed_driver_fails_the_sync_until_it_works` was not, and is one
of the two others: an empty file is recognized without the driver's output. It now leaves two sectors of that output.

For 1, `core.fsync=added` would need no code, but it slows every Git command and does not reach a workspace that has the key already. `syncfs` would wait
for a build's outputs. Neither was timed. Four alternating runs with 40,000 files and a local server, on a 32-core machine with a load average near 35:

| | Before, s | After, s | CPU before, s | CPU after, s |
|---|---|---|---|---|
| `sync --force` of unchanged files; means of 10 | 0.096-0.130 | 0.094-0.123 | 0.20-0.21 | 0.20-0.21 |
| `sync` away from a new commit of 100 files | 0.058-0.066 | 0.070-0.082 | 0.059-0.064 | 0.087-0.102 |

### What remains

These showed nothing: a sync at 14 amounts of free space in real, virtual and `tree:0` workspaces; `--no-flush` with a full disk and a power loss; four kinds of damage
to followed data and to pieces; syncs from an expired commit; the maintenance of Git 2.56 between evictions. Transfer between hosts had one scenario, without tokens.

| Not fixed | Class |
|---|---|
| Stock Git in a copy of a mount reaches the original from a submodule that Git has initialized since the last sync | Fixed later ([submodules.md](submodules.md)) |
| Repeating a clone that was killed in its submodules does not resume it | Fixed later ([submodules.md](submodules.md)) |
| A forced sync does not flush the right files that Git has written. After a power loss, the next one repairs them | Other, reproduced |

## Pass 6

A sixth model that had not written the code read the commands, the checkout, submodules, locks, pins and the mount's tree, and ran 31 scripted scenarios, of
which 25 failed. By cause, 22 faults: 6 losses, 11 wrong answers, 1 leak, 1 outage and 3 others. **The pass was not clean.** It took 5 minutes, and did not read the fetcher,
the transport, the host store, following, transfer between hosts, large files, the FUSE layer or the daemon. Faults 2 to 4 and 14 to 17 are gaps in the fixes of passes 4 and 5.
The reviewer also wrote the fixes, and no one else has reviewed them. Tests are in `test_stale_local_state.py` unless named.

| # | Loss | Fix | Test |
|---|---|---|---|
| 1 | `weir status` completed a killed forced sync, and discarded the files that were staged since | The intent log has a checksum of the discarded index. Any other index is recovered without force | `test_workspace_crashes.py` |
| 2 | A tag, or a branch that came without a new object, was empty after a sync and a power loss. The objects survived | Every changed local ref is synced | The same |
| 3 | After the clock was set back, a commit was not synced before a checkout. The script moved the stamp's time, not the clock | The stamp has checksums of inode numbers and ctimes in place of a time | The same |
| 4 | A forced update of a deinitialized submodule overwrote an edit in a mount inside it | It is refused | `test_submodule_updates.py` |
| 5 | A clone in a hook replaced the index that `GIT_INDEX_FILE` names | The variable applies only to the repository that the command discovers, so not to submodules either | |
| 6 | The base of a commit that only another remote had was not pinned. The expiry itself was not run | Only the workspace's remote makes a commit pushed | |

| # | Wrong answer or leak | Fix | Test |
|---|---|---|---|
| 7 | A forced sync followed a local symbolic ref that had the name of a branch of the server | It is refused | |
| 8 | It used the local `origin/HEAD` | It asks the server | |
| 9 | It resolved `main~1` through a replace ref | It is refused | |
| 10 | It took the deleted branch `4711` for an abbreviated id, and used its local value | It exits with 4 | |
| 11 | `-o unlock` released an uncommitted edit if any tracking ref had the pushed commit | The check counts the commits that the server counts | |
| 12 | It released a withheld commit that another remote had | As for 6 | |
| 13 | `weir verify` checked no tree of a shallow workspace | It walks to the boundary | |
| 14 | The completion of a killed sync wrote into a nested mount | It is refused | `test_workspace_crashes.py` |
| 15 | A virtual sync exited with 0 although a nested mount hid its files | It is refused | `test_workspace_identity.py` |
| 16 | A forced sync took a mount at a submodule's path for the submodule, and changed its remote's URL | It is refused | `test_submodule_updates.py` |
| 17 | A first checkout stamped a file that was staged before it as exact | Only an empty index gives a stamp | |
| 18 | Leak: the completion of a killed forced sync undid a later `chmod 600` | Recovery resets no permissions | `test_workspace_crashes.py` |

One of the others is fixed too: a mount's own ref suppressed the warning of a commit that is left behind.

The first fix of 2 also synced the refs of a workspace without any local object. An agent would have paid for that in every sync, and four crash tests failed, since a
copy of a workspace then made more calls than its original. The flush now returns early there. The cost of the fixes was not measured.

### What remains

| Not fixed | Class |
|---|---|
| Stock Git in a copy of a mount reaches the original from a submodule that Git has initialized since the last sync | Fixed later ([submodules.md](submodules.md)) |

## The open faults of passes 4 to 6

A seventh model reproduced each of them, and wrote the fixes. No one else has reviewed those. The last row is new, from reading the fixes of pass 6.

| Fault | Fix | Rejected | Test |
|---|---|---|---|
| `-o unlock` trusted a fetched value that a force-push had dropped | It asks the server, and has Git fetch that commit, but only if a locked file has an unsent edit | Counting every commit if the value is absent: that refuses most submits to a busy branch | `test_stale_local_state.py` |
| A save during its upload gave no warning | The released paths are checked again | Locking them again, which can fail too | The same |
| Only the newest stash kept a lock | Every entry of the log does | | The same |
| With a `pushurl`, a submit reported its own id as landed | It asks the push URL, and refuses several | Refusing every `pushurl`: fetching from an edge and pushing to a voter is legitimate | The same |
| `weir verify` accepted a lost blob of an unpushed commit | A fetched tree or the server must have it | Fetched trees alone, which a shallow workspace lacks; the server alone, which fails offline after a rename | The same |
| `weir hydrate` and followers missed a widened profile | Both resolve the profile in each target, as a sync does | | `test_workspace_promises.py`, `test_following.py` |
| A refspec moved a branch during its rebase or bisection | The check of a checkout, before and after the download | | `test_stale_local_state.py` |
| An empty `.git/config` passed `status` and `verify`. A power loss after a sync damaged one that Git had just written | It exits with 8. A sync flushes the file along with local work | Setting upstreams without Git: `push.autoSetupRemote` and the user's own commands would remain | The same, `test_workspace_crashes.py` |
| A power loss undid `--clean` | The parents of the paths that `git clean` prints are synced | `syncfs`, which waits for a build's outputs | `test_workspace_crashes.py` |
| `weir sync remotes/origin/main` checked out the last fetched value, with no warning | It is fetched, as `origin/main` is | | `test_stale_local_state.py` |

| Not fixed | Class |
|---|---|
| A force-push between the check of `-o unlock` and the push can still release an edited file | It gets the warning of a save |
| Under `tree:0`, `weir verify` takes a lost subtree of an unpushed commit for a promised one | Fixed later ([review-content.md](review-content.md#the-open-faults)) |

## Pass 7

A model that had written none of the code read the rewritten submodule update, the binding of tokens and the other changes of the client since pass 6. It ran about 210 cases, most of
them with a program in place of `git` that causes an event after the fetch of a submodule. It reproduced 26 faults: 6 losses, 12 wrong answers, 1 leak and 7 outages, and fixed 23.
**The pass was not clean.** The reviewer also wrote the fixes, and no one else has reviewed them. Tests are in `test_submodule_interleavings.py` unless named.

| # | Loss, in a submodule | Fix |
|---|---|---|
| 1 | A write through a descriptor from before an unforced sync went to an unlinked file, in a mount too | A lease finds the writer first. The window until Git replaces the file remains, as under Git |
| 2 | After its index was deleted, an edit that only shortened a file was taken for a killed checkout | That needs the marker of an interrupted update |
| 3 | Git deleted a staged new file when a file replaced its directory | It is refused |
| 4 | With `update = merge` or `rebase`, a file replaced an edited nested submodule | The checks precede every mode |
| 5 | `--force --clean` deleted a `.git` directory with an unreadable HEAD, and its commits. `--force` alone refused | Both move it to `weir-replaced-submodules` |

| # | Wrong answer or leak | Fix | Test |
|---|---|---|---|
| 6 | With a stale file system monitor in a submodule, a forced sync deleted the edited files and exited with 0 | Git runs without the monitor | |
| 7 | A checkout that was killed alone, or whose filter failed, cleared the marker. A sync back to the old commit exited with 0 and had new files | Any status above 1 counts as an interruption | |
| 8 | A file that Git could not remove stayed, with exit code 0 | It exits with 9 | |
| 9 | A full disk gave 3 if Git failed on a directory | The same | |
| 10 | A clone whose submodules had failed resumed on any branch that its user had switched to | It is refused | |
| 11 | A repeated submit said nothing of the submodules that the killed one had left behind | It warns. Updating them would also move one that the user forgot to add | |
| 12 | `-o unlock` released a file that a remaining commit of a stopped rebase edits | The rebase's original tip counts | `test_stale_local_state.py` |
| 13 | It made no check from inside `.git` | It is refused | The same |
| 14 | After a move, a sync or a clone removed the marker of the workspace that took its path | Both check for a move | |
| 15 | No warning of a detached commit that was checked out a second time | Every entry of the log counts | |
| 16 | The warning named the commit from before the fetch | It reads HEAD again | |
| 17 | Leak: the remote helper in a submodule of another cluster sent it `WEIR_TOKEN` | The token is bound | `test_http_settings.py` |

| # | Outage | Fix | Test |
|---|---|---|---|
| 18 | A power loss after a submodule's fetch left empty objects, and the next forced sync failed | Git syncs objects and refs | |
| 19 | So did a damaged ref or pack | After a failure, a forced update runs `git fsck --connectivity-only`, and replaces a repository that fails it | |
| 20 | A restarted mount had the newest token with the origins of the first, so its reads failed | Both are copied | `test_http_settings.py` |
| 21 | After `git remote rename`, a forced sync to a commit replaced a relative URL by a local path | It resolves against the workspace's remote | |
| 22 | A forced sync failed on an invalid `.gitmodules` in a workspace without submodules | The file matters only if a gitlink is or may be populated | |
| 23 | `GIT_LITERAL_PATHSPECS` and its relatives failed `--clean` and submodule updates | Only `weir add` passes them on | |

The wrong guess was that a move during the fetch would let a forced update reset another workspace: each Git process of a sync checked that already. Nothing was found in a directory that a
file replaces in the workspace itself, `verify --clean`, flipped bits in the host store, killed shallow clones, or copies of a mount with submodules. Following, the transport and the mount's switch were only read,
and its journal not at all. No change to an existing test since pass 6 had weakened it. The cost of the fixes was not measured: 18 adds a sync for each loose object that a submodule fetches.

### What it left open

The reviewer of pass 8 fixed all three, and did not count them.

| Fault | Fix | Rejected |
|---|---|---|
| If the directory of a submodule was moved away, the next update replaced its index, and a version that was only staged became unreachable | An unforced sync refuses while that index differs from HEAD. So does one after the deletion that another refusal asks for, and the test of that has one more step | Keeping the index under another name, where `git gc` does not see its blobs |
| With `core.fileMode=false`, a forced sync did not restore an executable bit | It ignores the setting, unless `HEAD` in the Git directory appears executable | `chmod` alone, which leaves out files with a second hard link |
| With `core.bare=true` in a submodule, a forced sync exited with 4 | A new pair sets it to false | |

## Pass 8

Another model that had written none of the code read the submodule update, submit, the client's checks of locks, the mount's journal and the changes of the client since pass 7. It ran 75 cases,
and reproduced and fixed 13 faults: 8 losses, 4 wrong answers, no leak and 1 outage. **The pass was not clean.** No one else has reviewed the fixes.
Tests are in `test_submodule_interleavings.py` unless named.

| # | Loss | Fix | Test |
|---|---|---|---|
| 1 | In a submodule, a file replaced a tracked directory that had a `.git`, and Git deleted that repository | Before the checkout, `weir` looks at every path that gets a new entry, and below it. Anything that is no file of HEAD is refused | |
| 2 | A user's file at the path of a nested gitlink was overwritten | The same | |
| 3 | With `update = merge` or `rebase`, an ignored file was overwritten. A page admitted it | The same | |
| 4 | A staged file that was no longer on disk left the index when a directory took its path | It is refused | |
| 5 | With a submodule's index deleted, a write through an open descriptor went to an unlinked file | The lease applies there too | |
| 6 | A submodule's directory became a symbolic link during the fetch, and a forced sync overwrote the edits of the workspace behind it | The pair is checked again before each checkout, and before a damaged repository is moved | |
| 7 | Beside a dangling `.git` link, a forced sync reset the outer workspace | It exits with 8 | `test_workspace_identity.py` |
| 8 | In a copy of a submodule's directory, or of a workspace with an absolute `core.worktree`, a forced sync reset the original | It is refused if `core.worktree` leads to another directory with a `.git` | Also that one |

| # | Wrong answer or outage | Fix | Test |
|---|---|---|---|
| 9 | After `git submodule deinit` during the fetch, a sync exited with 0 and wrote only the changed files | As for 6 | |
| 10 | With `core.ignoreCase` in a submodule, `--clean` left an untracked file and exited with 0 | It is refused, as in the workspace itself | |
| 11 | `weir unlock` released a file that a remaining commit of a detached rebase edits | The rebase's original tip counts | `test_stale_local_state.py` |
| 12 | `-o unlock=PATH` released a file with an unpushed edit on another branch | Every branch counts for a named path. Not for plain `unlock`: that edit conflicts with the pushed one already, and each branch that a submit has replayed would refuse later ones | The same |
| 13 | Outage: after a kill during a submodule's fetch, every sync refused the user's unrelated edits as possible damage | The marker is set at the first write, and cleared before a nested fetch | |

Faults 1 to 4 have one cause with 3 and 4 of pass 7: the update listed the cases in which Git loses work, and now it lists what may be removed. The workspace's own checkout, real and virtual, passed
the cases of 1, 2 and 4. The wrong guess was that Git would delete an untracked repository or a mount at the path of a new file: 2.39.5 refuses. Nothing was found in a resumed clone with local work,
a journal that was cut, changed or deleted, or a mount's copy by `cp -al`. Submit was only read, and the mount's tree switch and index generator not at all. No case had a full disk, a power loss or an expiry.

The cost was not measured: 6 adds a Git process for each submodule that is written, 10 one for each that is cleaned, and 13 a `syncfs` before each nested fetch of an unforced update.

### What remains

| Not fixed | Class |
|---|---|
| After a kill while a submodule's files are written, a sync refuses the edits in every submodule, since the marker names none | Outage, with a remedy. Read, not reproduced |
