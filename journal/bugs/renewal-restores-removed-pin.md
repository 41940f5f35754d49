# A renewal in progress restored a pin that an administrator had removed

Found by a model that had not written the code, testing the operator's tools.

**How it showed.** Only a reader's pin kept a deleted secret, and eight of its workspaces ran `weir pin` in a loop. The pin was back after up to 10 of 10 runs of `weir admin pin remove --all`, and `gc --erase` kept the secret.

**Cause.** The route decides from a snapshot which objects may be pinned, and exempts the owner's existing pins. `renew_pins` checked only the epoch, so it created the pin again if the removal was applied in between.

A second cause showed while reading the first: the route removed pins with one command for each owner. Between two of them, a pin that remained still reached the secret, so an owner whose pin was gone could rightly pin it again.
With eight readers the pin was back after 10 of 10 removals on 0.4.0, where both causes apply.

**Fix.** Two commands of format level 5. Each removal increments a counter of the repository. `renew_checked_pins` carries the counter of its snapshot and fails with a conflict if it has changed. The route answers that with the status that every
client already retries, and the retry is checked against the new state. `remove_matching_pins` takes the filter and removes in one step whatever matches when it is applied. So each renewal is either before the removal, which ends it, or was checked after it.

**Other places.** `release_pins` moves only a pin that exists. A sweep between the check and the command changes the epoch, which was checked already.

**Rejected.** Comparing the recorded removal clock needs no new table, but two removals within one tick have the same value. Requiring that the owner's own pins still exist misses an object that another identity's pin reached.
Repeating the removal until no pin matches never ends while readers renew pins of live commits.

**Cost.** A pin request that overlaps a removal in its repository is repeated once.

**Not covered.** Below level 5, during an upgrade, the old commands and their race remain. The response lists the pins that matched just before the command, which may also remove one created since.

**Tests.** `renewal-restores-removed-pin.sh` and `readers-restore-removed-pins-of-each-other.sh` in `tests/cases/known`, which are races that failed on 0.4.0, and the deterministic `pin_removal_test.cpp`.
