# A check of careless input, and of scripts written for 0.5.0

A model that had written none of the code gave mistaken input to this release's new commands, keys, files and routes, on one voter and an edge with TLS. The machine had a load average of 130 to 270 on 32 cores, of which the check had two.

## Promises

1. Bad input gets an error that names the cause, and nothing is lost.
2. Input past a stated limit is refused quickly. Below it, time and memory grow no faster than the job.
3. A file with CRLF, a byte order mark or UTF-16 gives the result of a clean one.
4. A program that follows the manual of 0.5.0 keeps working, or the changelog has the step.

## Finds

All were reproduced, and are fixed. None lost data.

| Harm | Trigger | Cause, and the fix |
|---|---|---|
| `weir log` and `blame` answered for **another revision and path** | `-r release/1`, a branch that the workspace lacks, beside a tag `release`; or a mistyped `-r main/art` | The server splits `REVISION/PATH` after the shortest ref. The client now resolves such a name with a request of its own |
| An archive **lacked files**, with status 200 | `?profile=art&profile=code`, as the option of `weir clone` suggests; the same with `path` | The last value won. Every route refuses a repeated parameter |
| `submit -m` **left out a directory**, with no word | A copied plug-in that has its own `.git` | It warns |
| A documented key of `weir --json sync` was gone | A rename of a function had also changed the string `inspect`, after 0.5.0 | Restored. A test compares the phases with the manual |
| `weir revert` took quadratic time | Thousands of files in one directory | Each path read and scanned its tree again. It now shares the mounts' cache of directories |
| A read list was ignored. A token file, a list on standard input, a position file and a node's configuration gave errors about other causes | UTF-16, which PowerShell writes | Only profiles were decoded. All now use that function, and so do the object store's credentials |
| A sign-in stored `/dev/stdin` as the file for its renewals | A token from a pipe | Refused without `--print-token`. What a renewal would then read is from the code, and was not run |
| An error gave no remedy, or a wrong one | `weir submit FILE`; `submit -m` or `undo` on a detached HEAD; `submit -m` or `log` in an empty repository; `edit --new '*.x'`; `clone --revision main`; `admin import URL` | Each names it |

| CPU-seconds of `weir revert`, on tmpfs | Before | After |
|---|---|---|
| 5,000 files, three runs | 6.7 to 7.1 | 0.8 to 1.0 |
| 10,000 files; once before, and three runs after | 26.2 | 1.6 to 1.8 |

## What held

- Sites: malformed, overlapping and 5,000 networks, odd names, durations without a unit. `user disable` of odd, unknown and one's own identity.
- Wrong types, tables and keys under `preload` and `sign_in` name their line. An edge logs each preloaded repository, branch or profile that does not exist.
- `login` with the address of a page or a repository, a damaged login file, and eight kinds of wrong token file.
- About 80 odd or malformed requests to `raw`, `archive` and the browse API. Names with spaces, a leading dash, brackets, `#`, `%` and Japanese, from subdirectories and through a symbolic link.
- `resume` and `recover` on a running voter, an edge, and a wrong data directory. Backup commands on the wrong directory, snapshot or name.
- `edit`, `submit -m`, `revert --restore` and `undo` are linear from 5,000 to 20,000 files.

## `resume` and `recover` on a stopped cluster

About 35 runs on three voters and an edge: missing, repeated, abbreviated, negated and conflicting options, an absent configuration, an edge, a running node, and wrong data directories. None lost a push, nor did a second and a third recovery of one voter.

| Trigger | Find |
|---|---|
| `recover` on an edge, and with an absent or empty data directory | One message for the three causes. Each now has its own |
| `data_directory` is that of another node, which runs | The error told the operator to stop the wrong node. It now names the directory |
| `data_directory` is that of another stopped voter, or of an edge | Left: `recover` accepts it under the configured name, and prints what it has. A refusal would also hit a clone whose voters have new names. Another voter's data then serves a clone. An edge's does not, and no absent segment is named, which is the known issue `recover-accepts-data-directory-of-edge` |
| A second `recover` | Left: it replaces `etcd.before-recovery`, as the manual says. The state has every entry that the first run could replay |
| `recover` of a second voter while the first recovered one is stopped | It cannot know, and succeeds. The manual says that the later recovery stops the earlier. While the first runs, it refuses |

## Against 0.5.0

| Compared | Result |
|---|---|
| Every subcommand and option of both programs' `--help` | None is gone |
| The keys, metrics and variables that its manual names, against the source | None is gone |
| The exit codes, and the fields and types of `--json`, of 38 commands with both releases | Equal but for additions, once `inspect` was back |
| The five scripts of its guide for build agents | They succeed |
| `weir-import-repository` with a credential helper, and with a token in the URL | It imports |

## Left

- Git flushes each blob of `submit -m`: 5,000 files took 25 s on the shared disk, and under 2 s on tmpfs. A revert [now flushes in batches](revert-flush.md).
- With a commit hook and other staged files, `submit -m` passes each path to `git commit --only`. It took 0.4 s of user time for 5,000 files, and 4.8 s for 20,000.
- `weir edit DIRECTORY` refuses a directory that is not on the disk, and says to name its files. `weir edit --new new/` locks a file called `new`.
- A node ignores an unknown query parameter, so `?profil=art` gives the whole archive. `HEAD` on `raw` answers 404.

Not tried: any of this on Windows; a restore with damaged records.
