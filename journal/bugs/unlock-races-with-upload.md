# A lock is released after a save or a force-push during the upload

**Known from the journal**, and reproduced by a model that had not written the code. A file that was saved while `weir submit --unlock` uploaded lost its lock. So did an edited file whose older commit began to count because the trunk was rewound meanwhile.

**Cause.** The only check came before the upload, and the server chooses the released locks from its refs at the end.

**Fix.** The check runs again after the large files are sent. A pack of over 256 KiB is sent first too, as a submit that only stores objects; earlier servers store them and refuse it, with the same effect.
The push also names each locked file that has an unsent edit (`weir-keep-lock`, up to 800), so no change of the refs releases it.

**Rejected.** Releasing in a second request ends the promise of one transaction. Holding back the last bytes of the request checks too early, by the size of the socket buffers. Replacing `unlock` by the
client's list of paths would release files that only the trunk has edited.

**Still open.** A save during the last small request cannot be told from one just after the command. It gets the warning.
The release is decided on the server and the save happens on the client, so some last check always precedes the release. Two ways around that were considered, and neither was built:

- Locking again instead of warning would pass the script, but not keep the promise: another user can take the lock in between. It would also undo a deliberate `weir unlock --force` during the push, which looks the same to the client.
- Making the file read-only first does not stop an open descriptor, or an editor that renames a new file over it. Where it does stop a save, that save fails.

**Cost.** A second check for each push that may release locks, and two more requests if its pack is large.

**Tests:** `force-push-during-upload-unlocks-edited-file` and `save-during-upload-is-unlocked`, `test_lock_release.py`.

`save-during-last-request-is-unlocked.sh` shows what is open, and is expected to fail.
