# The Windows client

## Problem
Most of a studio works on Windows, where stock Git's clone took nine times as long. [The platform layer](platform.md) existed only for Linux.
No Windows machine was available, so every result here is from Wine 8, and no time here says anything about Windows.
[windows.md](../docs/internals/windows.md) describes the result.

## Choices

| Question | Options | Choice |
|---|---|---|
| The lock of a directory | A lock file inside: it appears in the listings of `refs` and of the host store, and an open file prevents the directory's rename. A stream of the directory: Wine has none. A share mode: it would block renames into the directory. A file for each user: two accounts would not exclude each other | An instance of a named pipe with the directory's id. It is machine-wide, has a shared mode, needs no disk space, and ends with its handle. It does not reach another machine |
| Values of the host store's locks | Heartbeat files, as first designed. Or named shared memory | Shared memory, which vanishes with its owner as the contract demands |
| Removing a mapped pack | Retry later, in each of five callers. Or in the platform | A rename to a staged name and a removal at close. The callers did not change |
| I/O at an offset moves the position | A second handle for each file. Or restoring it under a mutex | Restoring. The kernel serializes a synchronous handle anyway |
| Flushing without `syncfs` | Reopen each file at the end: a read-only one cannot be flushed. Or flush before the close | Before the close. Its cost on NTFS is unknown, and is the first thing to measure |
| A clone's last step | Rename the finished tree, as on Linux. Or write in the destination | In the destination. Any open file below, as of a virus scanner, would fail the rename, and Wine does not show that |
| A name of the form `PROGRA~1` | Refuse it only if it aliases another file, which depends on the order of the writes. Or always | Always. It also refuses a harmless `a~1.txt` |
| Directories that differ only in case | Refuse them. Or merge them, as Git does | Merge. Each file is still right |
| The suite's language | The Python tests, which a studio would have to install. Or C++ | C++: one program, which can hold files in any share mode |
| The piece server | An emulation of one-shot epoll. Or a thread for each connection | Threads, around the same `Connection`. An agent opens about four connections |
| Thread-local storage | GCC's emulation, as libstdc++ has it. Or native storage, with three symbols of `call_once` | Native. The guess that the emulation frees an object before its destructor was not confirmed by a small test |

## Uploads stalled in `curl_multi_poll`
libcurl waits for Winsock's event `FD_WRITE`, which is set only after a send has failed for lack of space. Its source tries to rearm it by a send of no bytes.
Waiting with `select()` while a socket wants to write removed the stall, and nothing else was changed:

| The test that locks, adds and submits 20 MiB, and clones again | Time |
|---|---|
| `curl_multi_poll` | 78.0 s |
| `select()` | 11.6 s |

One run each, on an overloaded machine. Most of the rest is the start of processes. The missed event was not traced, and Windows itself may not miss it.

## Counts
From Wine's trace of `NtCreateFile` and `CreateProcessInternalW`, for a sync that changes every file. `WEIR_COUNTED_FILES` sets the number of files in that test.

| Sync of 40,000 files, and of 1,000 | Handles for each file | Creations for each file | Processes |
|---|---|---|---|
| Forced, in an agent's workspace | 4 | 1 | 4 |
| Unforced, which protects concurrent saves | 10 | 1 | 4 |

So the aim of one open for each file is missed. Windows has no status, rename or removal without a handle, and only one handle of each file transfers data.
The next steps are `NtQueryInformationByName`, and renaming and removing through the handle of the `WriteGuard`. They need a real NTFS to be judged.
[The independent check](check-windows.md) has the later counts, and found the holder of the unknown handle below.

## Single checks under Wine
- A file of 4,400,000,005 bytes: the clone had the same MD5 as on Linux, and `git status` was clean. An edit of it was added, submitted and verified.
- Ctrl-C at the first written file of 1,800: the checkout finished, left no lock, and the process ended with `STATUS_CONTROL_C_EXIT`.

## Cost of the build
A new toolchain takes 15 CPU-minutes, 144 s on a busy machine of 32 cores. The tests took 202 s on four busy cores, nearly all of it in starting processes.

## The index
`mingw_lstat()` of Git for Windows (commit 003e2844) takes the creation time for the ctime, zero for the device, inode and owner, and the length of the target for a link's size. `file_status.cpp` does the same.
Wine reports the write time as the creation time, so only a run on Windows can test that. NTFS may set a file's write time when its handle is closed, so a new file gets an explicit one.

## What went wrong
- `std::filesystem::path` lists `C:` and `/` as two names, so each path in an argument was "outside the workspace".
- A failed clone kept its `.git`: without POSIX semantics, the removed staging directory keeps its name while its lock is open.
- Git failed with "Unable to read current working directory" on a tmpfs. It works where that file system has its own drive letter.
- One `CreateProcessW` of several thousand failed with "Internal error". Debian's Wine has no preloader, so the guess is a collision of random addresses. The tests turn those off.
- Wine finds a file's volume by the name under which it was opened, so after a rename `is_file_at` was false, in 300 of 300 runs. The first guess, that only `C:` has this, was wrong. The tests use a drive whose volume number is 0 for every file.
- A forced sync took the lock of a killed `weir` for Git's, since a label is a regular file here, and refused while any other Git ran. Only six concurrent runs of the kill tests showed it, in 3 of 6. The test now keeps a Git running.
- Once, a test could not remove its workspace for two seconds after its last command, because a handle without `FILE_SHARE_DELETE` was open, as for a current directory. Four more runs showed no process that stayed there, so the holder is unknown. The tests now clone into a second directory.
- MinGW lays out bit fields as Microsoft does, which changed the size of `storage::Entry`. Its `static_assert` found that.
