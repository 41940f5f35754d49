# The structure and size of `src/` in 0.6.0

A review of 0.5.0 named eight classes with several jobs, overloaded terms, and code for upgrades that are no longer supported. This page has what became of each, and what the release's features cost in lines.

## Lines for each feature

| Feature | Commits | Added | Removed | Net |
|---|---|---|---|---|
| The storm: admission, hosts, sites, agents, following | 49 | 12,104 | 4,576 | 7,528 |
| Bundles | 17 | 4,517 | 2,543 | 1,974 |
| Offices | 28 | 6,453 | 1,717 | 4,736 |
| The Windows client | 13 | 9,668 | 3,555 | 6,113 |
| Daily work | 23 | 8,310 | 1,357 | 6,953 |
| Sign-in and the web interface | 17 | 6,219 | 875 | 5,344 |
| Tests and upkeep, with fixes of older bugs | 34 | 5,805 | 4,368 | 1,437 |
| All | 181 | 53,076 | 18,991 | 34,085 |

**Method.** `git log -M --numstat 51e6b297..c1715dda -- src` lists 181 commits, and each was assigned whole to one feature by its subject (model-labelled). Lines include headers, comments and blank lines.
A line that was written and later rewritten or moved counts on both sides, so the added and removed lines exceed those of the whole difference, which `git diff -M --shortstat` gives as 49,810 and 15,725.
The Windows client has the platform layer, which Linux uses too. Daily work has the history queries and the import; offices have `resume`, the barrier and the backup.

The goal was to leave fewer mechanisms, and [there are fewer](tree-bundles.md#count). But `src/` grew by 24%, from 143,067 to 177,152 lines, and no feature removed as much as it added.

## Files with several jobs

| File | Lines before | After | What left it |
|---|---|---|---|
| `server/checks/lock_check` | 737 | 266 | `LockedPaths` with the fence, `BranchChangeReader`, `EditBranchRecorder`, and the check of spellings |
| `client/workspace/checkout/checkout` | 662 | 193 | `CheckoutSteps` and the conflict report. The five sequences are functions, and three flags that they set midway are constant settings |
| `client/virtual/tree/tree_switch` | 626 | 498 | `SwitchEntry`, and its description for the command and the kernel. The rest is one recursion |
| `client/virtual/virtual_working_tree` | 582 | 205 | `MountSwitch`, the command's side of a switch |
| `client/workspace/files/untracked_files` | 569 | 203 | The removal, into `clean` |
| `client/virtual/tree/node_table` | 567 | 502 | `TransactionBuilder`. Replay, look-up and commit stay together: the safety argument is that one function applies every transaction |
| `server/submit/batch_builder` | 531 | 316 | `OriginCheck`, which lasts for one submit, and `BatchBranch` |
| `client/commands/evict` | 527 | 410 | The blobs that must stay, and the marks of `weir hydrate` |
| `client/workspace/checkout/file_writer` | 539 | 539 | Nothing. Filtered files look like a second job, but they share the creation of directories, the publication of a file and its flush with all others |

The figures are of the `.cpp` files. These splits added 625 lines, nearly all of them declarations and includes. Of the review's other classes, the lock commands and the member routes were split by job, and the etcd supervisor lost its
start decision and the collection of evidence. `Remote`, `Repository` and `Node` were not split: each has under 450 lines, and `Node` still serves both roles.
`client::sync` has the whole sequence of a sync, and `PushOutcome` is the one state machine of a push on the node that executes it.

**One split changed behaviour.** A replacement of whole words, meant for the method `inspect`, also changed the name of the phase `inspect` in `weir --json sync`. The 335 tests that were run before the landing did not read that key; a check of the manual found it.
A comparison of the string literals before and after each commit found no other change, and should have come first.

## Names

| Before | Now |
|---|---|
| `RequestedBlob`, which could be a tree | `RequestedObject` |
| `Checkout::prepare`, `inspect`, `apply`; `cleans` | `prepare_plan`, `check_conflicts`, `write_checkout`; `removes_untracked_files` |
| `Loan`, `rescue_hidden_files`, "namesake", "endangered" | `Lease`, `recover_hidden_files`, `has_same_name`, `released_edited_paths` |
| `Standing`, "objection", `TransferTurn` | `RejoinState`, "refusal", `TransferPermit` |
| `VoterSurvey`, beside the survey of blobs | `VoterReports`, from a poll |
| `WriteForwarder`, which carries reads too | `VoterForwarder` |

"History" still means both the log's lineage and the commit graph, and "clone" both a Git clone and a copy of a cluster. Both are in released headers, options or stored files, so new names in the code would add a third term.
The error about another history still names no ids: the node refuses before it authenticates the caller, and states none.

## Code for releases before 0.5.0

The writes of clusters below format level 5 are gone. The state machine keeps its branches by level, since the logs and snapshots of old releases are replayed. Four branches serve only an old running program, and stay:

| Branch | Why it stays |
|---|---|
| A backup ends at damage unless the client accepts it | A client of 0.2.0 would keep a damaged file as intact |
| An unmarked directory of a fetch is kept for a day | A fetch of 0.2.0 may be using it |
| Two answers of a mount process of 0.3.0, in `flush_mapped_files` and `MountSwitch` | A mount outlives an upgrade of the packages, and they take seven lines |
| A response of sizes may lack its checksum | Only a node of 0.2.0 omits it. Requiring it would be stricter, and needs a new forged response in `test_content_faults.py` |

## Repeats and dead code

A search for runs of six or more equal or like-shaped lines, with one side new since 0.5.0, found 130 pairs. Of them, 21 are equal to the letter. Two of those are in `src/`: a constructor's initializers and a five-line call of `inet_pton`,
each once for Linux and once for Windows. The others are imports, six lines of two test helpers, and the setups of cases, which are meant to be read alone. The like-shaped runs are mostly lists of fields and constants. Nothing was merged.

`nm` over all object files, and a count of each declared name's uses, found no function, constant or error code that nothing uses. Only tests call `git::check_object`, `CacheBudget::get_limit_bytes` and `Socket::read`,
and only tests and benchmarks call `git::build_commit`, `git::build_tag` and `NodeTable::get_node_count`.
