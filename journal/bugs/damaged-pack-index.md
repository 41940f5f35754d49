# A damaged pack index gave a file another file's bytes

Found by a model that had not written the code, testing workspaces of real files.

## How it showed
One flipped bit in the offset table of a fetched pack's index led to another entry. `weir sync` wrote that entry's bytes and exited with 0.
Other flips led to an entry of another type, and the sync exited with 4 ("blob is missing") without fetching again.

## Cause
Objects were hashed when they arrived, and never when they were read from `.git`. zlib's checksum covers an entry, but not the way to it.

## Fix
`ObjectStore::try_read` and `read_to_sink` hash what they return, and throw `DamagedObjectError`. A checkout already answers that error by
dropping the damaged objects and fetching them again. One place covers files, trees, commits, profiles, link targets, pushes and
`ObjectCopier::copy_object`, which would have stored wrong bytes under fresh checksums.

- A stream is compared at its end, so `weir cat` verifies an object before it writes the first byte, and now repairs the pack too.
- A checkout that finds a stored id of the wrong type verifies the object, which turns damage into a repair.
- `ObjectCopier::copy_pack` copies entries without inflating them, so it verifies the index's checksum first, as a merge does.
- The repair failed with "missing" if the damaged index hid one of its own entries. It now drops that entry.

## Other places checked
The host store's packs, bundles and large blobs are hashed by their readers. Followed history has checksums of both files. A header read alone
stays unverified: a mount can show a wrong size for such a blob, and the read then fails, since it compares the size.

## Rejected
Hashing only in the file writer leaves the other readers. Entry CRCs do not cover ids. Verifying each index at open costs the whole history in every command.

## Cost
One hash of each object that is read from `.git`. `weir cat` reads a stored object twice. Not measured.

## Tests
`tests/cases/client/damaged-pack-index-checks-out-wrong-bytes.sh`, and `test_cat_repairs_a_pack_whose_index_leads_to_another_blob`.
