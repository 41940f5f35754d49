# Programs that read one page of a mount each waited for the retry timeout

Known from the journal, and reproduced with six readers and a server that answers 503.

**Cause.** The kernel sends the read of a page again for each program that waited for it. The mount gave the last error to one repetition only, since it could not tell the others from a program's own retry.

**Fix.** A request names its thread. For half a second, each thread that is older than the failure gets that error once. A program's own retry, and a new program, reach the network.

**Cost.** An older program that first reads the page in that half second fails without a request.

**Still open.** `SIGKILL` does not end a program that waits in the kernel behind another, but that is now one timeout. The first read in a bundle with a lost blob still waits, since the protocol cannot report one unreadable blob.

**Test.** `test_readers_of_one_page_share_one_failure`.
