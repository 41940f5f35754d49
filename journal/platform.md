# The platform layer

## Problem
A Windows client needs the same code as the Linux one. In release 0.5.0 about 130 files of the client called Linux directly, and a spike that emulated those calls
wrote outside the workspace. [platform.md](../docs/internals/platform.md) describes the result.

## Choices

| Question | Options | Choice |
|---|---|---|
| Which library is lowest | `platform` below `util`, which moves `error.h` and so edits every file. Or above it | Above. The few parts of `util` that needed the system moved up: threads, random bytes, the boot clock |
| The path type | Keep `std::filesystem::path`, whose text has `\` and UTF-16 on Windows. Or a class of our own | A class with the same method names, so most callers did not change. A test compares it with the standard type on every string of up to 6 characters from `/`, `.` and two others |
| `std::filesystem`'s operations | Wrap all, as the spike did. Or only those that differ | Only those that remove, rename, copy, or concern links or permissions. Lint refuses them |
| Code that inspects Git, mounts | Virtual interfaces. Or link-time sources in `linux/` | Link time: each has one implementation in a program |
| Locks on directories | A class of their own. Or a mode of `File` | A mode. Callers already held a `File` for its lifetime |

## Cost
System calls of `weir` and its children by `strace -f -c`, in a default workspace of 1,600 files, of which the sync changes 1,300. One run each.

| | 0.5.0 | With the layer |
|---|---|---|
| Clone | 16,136 | 16,125 |
| Sync | 28,948 | 28,895 |

The counts of `openat`, `fcntl`, `pread64` and `pwrite64` are equal. A cache's hit now reads the monotonic clock and not its coarse variant, because `util` cannot call the layer: 31 ns in place of 6, in a loop of calls. Its effect on a node was not measured.

## What went wrong
- The test of `Path` corrupted the heap, and the new class was the first suspect. A program with only `std::filesystem::path::replace_extension` does so too, in libstdc++ 12, if the extension contains `/`.
  No caller passed one.
- The plan was three landings. The first already changed a header of nearly every file, and a second would have cost every branch another rebuild, so they became one.
  A merge driver that applied the renames to both sides of each merge left one conflict in its own rebases.
- `Path` converts implicitly in both directions, so that `exists(path)` still compiles. The price is that `entry.path() == path` is ambiguous. About ten expressions needed a cast.

## What lint missed
Lint could not see hooks that read `/dev/stdin`, or names that Windows interprets. [The Windows client](windows-client.md) resolved those.
