# Old voters ignored a recovery at a new URL, and a clone at an old URL stopped production

Known from the journal, and reproduced by a model that had not written the code.

Old voters stopped for a later history only if it had kept one of their URLs. So both clusters acknowledged pushes after a recovery at a new URL, and an isolated clone that had kept a URL stopped its original through the bucket.

## Fix

`recover` takes `--replace` or `--clone`, and stores the answer. A replacement adds the replaced voters' URLs to the membership in its bucket tokens, as members with no name. A clone writes an empty membership under
its original's key prefixes, and reads no tokens there. The format is unchanged, so voters of release 0.3.0 obey both. A replacement keeps the first history id, so clients follow it.

With neither option, it is a replacement if the voter has an old URL, or has an old name and lists an old URL. `recover` prints its choice, in the preview too.

My first default counted any old URL in the configuration. That was wrong: `init` lists the existing voters for every new node, and the fault tests make their clone in that way. It would have stopped the original.

Demanding an option was rejected, since it breaks the documented commands. So a replacement with a wholly new configuration and no option is still taken for a clone. A clone still stops its original's deletions, which protects the objects that they share.

`--replace` stops only [the voters that the disk knows](replace-stops-nobody.md).

Test: `test_old_voters_that_reach_only_the_bucket_stop_for_a_replacement`.
