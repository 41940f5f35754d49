# A shortage of memory truncated admitted packs

Found by a model that had not written the code, testing overload. With 1 GiB and 80 clones, about half of the packs ended in the middle, with no message.

There were three causes. A bulk slot was counted as 4 MiB, but its block buffer alone reached 8 MiB, because it doubled as it grew. The stacks of an idle node's threads counted against `RLIMIT_DATA`. And a failed allocation threw at once,
although other responses were about to free memory.

## Fix

- A bulk slot counts 16 MiB, and the largest small pack shrinks with the memory limit. Each class gets a quarter of the limit. This part also holds under a control group, where no allocation fails.
- Periodic tasks run on `WorkerThread`, whose stack does not count as data. A voter that has just started now has 90 MB of data, and had 310 MB.
- The block buffer is allocated at its exact size.
- `operator new` retries: for 30 s on a thread that holds a slot of a read, and 2 s elsewhere. While such a read waits, new bulk requests and pushes stay queued, so the freed memory goes to it.

Rejected: admission by measured use. `VmData` keeps the high-water mark of each malloc arena, so a node would look full long after the load. Asking the response whether it has started, from the handler of `operator new`: that takes a mutex
which the failing thread may hold. So the slot decides.

A first version reduced the number of small slots, and kept their size. A model that had not written it then blocked all ref listings and pushes of a node with 1 GiB, with 64 slow readers of a 4 MB pack
(`tests/cases/resources/slow-readers-block-ref-listing.sh`). Such a pack is now a bulk response there.

The first version also refused a request after the queue had granted its slot. The slot then passed to the next, so one wait for memory failed every queued clone at once
(`tests/cases/resources/memory-wait-refuses-queued-clones.sh`). The queue now grants no slot meanwhile.

Not solved: a response is still cut if no memory is freed for 30 s, or if `malloc` fails inside a C library. The case `lasting-memory-shortage-cuts-pack` shows the first.
An import in one push can hold the memory for that long. A wait without a limit was rejected: if every admitted response waits, none frees anything, and the node would serve nothing until its clients leave.

Cost: a node has a quarter of its former bulk slots below 16 GiB, and fewer than 1,024 below 64 GiB. The other requests queue.

Tests: `memory_limit_test.cpp`, `admission_test.cpp`.

A later attempt to crash a node pushed 60,000 commits at once under data limits of 200, 300 and 400 MiB. The node stayed up each time. At 200 MiB the push failed, with a closed connection.
