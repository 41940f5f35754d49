# Editing without Git

## The problem

An artist needed Git to commit, to catch up beside a commit, to give up an edit and to undo a submit. The guide had them type
`git reset --soft "$(git merge-base HEAD '@{upstream}')"`. The aims were `weir edit` and `weir submit -m` in 0.3 s with 60,000 files, and no saved work lost at any kill point.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Does `edit` sync first? | It locks first. The server refuses the lock of an outdated file, and only then does it sync | Always syncing costs everybody's changes for each edit, and fails on an unrelated conflict |
| Who makes the commit? | `git update-index` on a scratch index of only the named files, so filters and line endings stay Git's. Weir edits the real index and the trees, and `git commit-tree` supplies the identity | `git add` and `git commit` took 0.10 and 0.19 s with a sparse index and 4.4 s with a full one, and a killed Git leaves `index.lock`. `git commit` still runs if a commit hook exists. Its `--only` fails when a file has become a directory |
| A refused submit | The commit is taken back | A commit with an oversized file or a bad name would be refused for ever, whatever the artist did to the file |
| A sync beside commits | The server's tree replay, run locally, and then the ordinary checkout | `git rebase` writes files outside the crash-safe checkout, makes lockable files writable, and stops halfway on a conflict |
| The copy of a revert | The file itself, renamed into `.git/weir/reverted` | Committing the edit and checking out the rewritten commit would reuse the checkout's recovery. But that copy is not byte-exact under a conversion, no editor can open it, and a kill leaves a commit of the discarded work that the next submit lands |
| `undo` | A commit on the fetched tip, which no local ref names | A local commit would take the user's other commits along, and leave state behind after a refusal |

## What a plain replay gets wrong

- A killed submit, or one by stock Git, leaves the original of a landed commit. If someone has reverted it since, it replays cleanly and lands a second time under a new id.
  So the sync asks the server for each commit's landing. That is why `--no-fetch` still refuses.
- A commit that was pushed to another branch must not be rewritten. It is in no promisor pack until a fetch brings a descendant, so the remote-tracking refs are compared too.
- After a force-push the removed commits look like the user's own. The old check covered only a rewind, and for a rewrite advised the merge that restores the removed file.

## The checks before an unlock

They ran a full status three times in each submit, listed all of the user's locks, and compared the trees of every commit since the oldest local branch.
Now they examine only the locked paths, and `submit -m` names the paths to release, so the other locks are not read. The search for a squashed copy runs only for a file that the push would release,
and `git rev-list` skips commits by their changed-path filters.

## Submitted versions never left `.git`

A submit moves no tracking ref, so the walk that marks pushed blobs stopped at the fetched commit. Finding the fetched tree that names a blob means walking history.
But Git accepts an absent blob if any promisor tree names it, so an eviction writes one tree for that purpose, of the local blobs that the server's refs reach.
A second cause was hidden behind the first: the reflog keeps the original of each replayed commit, and its blobs counted as local work.
Ignoring the reflogs altogether was tried first. An existing test showed that it evicts the blobs of abandoned work that only a deletable branch shares, so only landed commits are exempt.

## Measurements

`bench/run daily --locks 1000 --runs 7`: 60,000 files of 2 million, Git 2.56, one voter on loopback, 4 cores of a machine with a load average near 100. Before each submit a colleague lands 11 files, so it is replayed and then checks those out.

| Median seconds (range) | Sparse index | `--no-sparse-index`, 2 runs, no further locks |
|---|---|---|
| `weir edit` | 0.044 (0.032 to 0.058) | 0.21 |
| `weir submit -m TEXT PATH` | 0.31 (0.22 to 0.38) | 3.4 and 5.7 |
| `weir submit -m TEXT` | 0.35 (0.31 to 0.46) | 2.9 |
| `weir revert` | 0.12 | 2.3 |
| `weir sync` beside a commit | 0.10 | 1.3 |

Two other runs gave 0.30 and 0.36 s for a submit of one path, the second beside another benchmark. So it is at its aim or just above, and was not timed on an idle machine or with a long history.
Its profile is flat: about 20 processes, a third of the CPU time in `weir`, a fifth in the remote helper and a tenth in `git status`.
The next steps would be to push without `git push` and the helper, and to skip the second check before an unlock when nothing was uploaded in between.

## Left open

- A mount keeps its copy of a file that was written there, also after the commit has landed. It no longer hashes that copy after each sync, and [`weir evict` now frees it](check-daily-work.md#other-changes).
- The Git LFS API names no commit. A voter judges a lock by that identity's last fetch from it, which it keeps in memory. An edge forwards the lock and not the fetch, so it does not check.
- Stock Git learns of the default branch's last 1,000 commits through `.have` lines. Spacing them further apart does not work: from an older common commit, Git downloads and sends all the files that changed in between.
