# An independent check of the Windows client

Everything ran under Wine 8 with upstream Git 2.47.3, on a machine whose load average was 120 to 380. Nothing ran on Windows.
The method was to read `src/platform/windows` and each caller that turns a name into a path, and then to run a test of each suspicion on the unchanged `weir.exe`.

## Promises
From [the user's page](../docs/users/windows.md):

1. No name in a tree leads outside the workspace or into `.git`.
2. Impossible and colliding names are listed, and never give a wrong file.
3. A sync that meets an open file names it and changes nothing. A stopped or killed sync is completed by the next command.
4. Renames that change only the case, long paths, `core.autocrlf` and read-only lockable files work, and Git trusts the index.
5. The guides work as written, `weir login` included. What is absent is refused by name.

## Finds
Each has a test in `tests/windows`, which failed on the earlier program unless the table says otherwise.

| Harm | Trigger | Result | Cause and fix |
|---|---|---|---|
| Wrong file | A program reads a file while an interrupted sync is completed | Exit status 0. The file keeps its old content and counts as an edit, which `weir submit -m` would publish | On Linux only a writer blocks a file, so keeping it is right. Here a reader does too. The checkout now waits for two seconds, and then stops. So does a removal after the inspection |
| Every fetch fails | A new branch at an old commit. The same pack arrives again while its first copy is mapped | "cannot remove tmp_weir_removed_...", also in the next command | The duplicate was mapped too, and stayed in the directory that the fetch removes. It now moves to the pack directory first |
| Every fetch fails | Anyone pushes a branch such as `a\|b/c` | "cannot create .git/logs/...: Invalid name" | Only the names of files were checked, and refs are paths too. A fetch now lists and skips such refs |
| Wrong ref | Anyone pushes `MAIN` beside `main` | By reading: its loose file hides the packed `origin/main`, for Git too. On the earlier program the test stopped at the second find | The same check. Directories that differ in case, as in `Feature/a` and `feature/b`, are common, so they stay allowed, and a loose ref is listed with the case of its packed one |
| Hang | `weir login` with a pipe or file as standard error, as in the terminal of Git Bash | No prompt while it waits for the browser | The C runtime buffers that stream unless it is a console |
| Read outside the workspace | A directory `..\nested` in a tree, and any `submodule.*` setting | The sync examined a directory outside. By reading, `\\server\share` would have made Windows contact that server | The search for replaced submodules precedes the check of names. `weir edit` with a glob had the same form (only read) |
| Blocked artist | A commit renames `art` to `Art` while it holds an untracked file, or the user types another case | `weir edit` is refused. By reading, `revert` and `submit` of such a path do nothing and succeed, and a new file is committed below `art` | Paths now get the case of the index |
| A window for each Git | `weir` has no console: the daemon, or a command below the Git of an editor | Wine starts `conhost.exe` for each child. Windows would show its window | Children are detached then, as in Git |
| Refused argument | A path that starts with `/`, such as `//server/share` | "The following argument was not expected" | CLI11 takes it for an option on Windows. That is turned off |
| Writable lockable file | Git replaces a lockable file on NTFS | Only read: the file inherits the creation time of its predecessor, so the repair skipped it. Wine passes the test either way | The repair also uses the modification time |

A wrong guess: that a forced sync fails under Wine because it still has a delta's base open when it removes that file. The test passed before. The file is now closed first anyway.

## The handle that blocked a removal
It was the current directory of that `conhost.exe`, which outlives its last client. Before the fix, the suite left an empty workspace behind in 3 of about 35 tests, and a list of the processes showed `conhost.exe`. Afterwards a whole run left none.

## Handles for each changed file

| Sync of 1,000 files | Before | Now | Which |
|---|---|---|---|
| Forced | 4 to 6 | 3 | The inspection, the removal, the creation |
| Unforced | 10 to 12 | 4 | The same, and a last status that finds a save in the same second |

The `WriteGuard` now supplies the status, the rename and the removal from its own handle, and a new file is renamed through the handle that wrote it.
The counts varied because of the probes of the page cache, which Windows does not need, and because a file in the second of the index is read. The test now dates the index, and asserts equality.

One handle is not reachable with these promises. The inspection must open every file before the first one changes, and a new version gets its name only when it is complete, which needs a second file.
Keeping each guard from the inspection to the removal would save one more, and would lock editors out for the whole checkout.

## The suite
Its three loosened assertions are exact again: no command may warn, two tests remove their workspace, and the counts above.
It ran its C++ part and then each Python test, with one `wineserver`. Four workers now share both, each with its own prefix.
With 13 more tests it took 134 to 138 s in four runs, on five cores that other work also used; the earlier 243 to 296 s are from other runs, so this is no controlled comparison.
A process costs about 0.13 s of CPU time under Wine, 80% of it in the kernel. An empty font configuration changed nothing.

## Not tried, or left
- Whether NTFS removes a file with POSIX semantics while another program has it mapped for reading and has closed its handle. The guard cannot see that program.
- The guard shares the right to delete. If an editor renames the file to a backup in that instant, the checkout removes the backup, which has the committed content.
- `Art/x` inside the profile and `art/x` outside it: Git finds the second on disk, and shows it as modified. The rule `portable-paths` prevents this.
- A sync to `feature/b` while a different `origin/Feature/b` has only a loose file takes them for one ref. Local branches are not checked for collisions.
- Windows has no ctime in the index, so a forced sync trusts a file whose size and modification time a job has restored, as Git does.
- Ending `cmd\git.exe` of Git for Windows may leave its child running.
- The earlier tests of kills, long paths, line endings, devices, streams and short names were read and run, and not extended.
