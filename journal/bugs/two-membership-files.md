# `recover` and the service used different membership files

Found by a model that had not written the code, testing the fixes of recovery. The fix in [lone-voter-starts-alone.md](lone-voter-starts-alone.md) caused it; no release had it.

The service saw its configuration's directory read-only, and the operator's shell could write it. The recovered voter then refused its data as a recovery that was not run for it, and advised emptying the only copy.

## Cause

The default `membership_file` depended on whether the process could write that directory.

## Fix

A process whose user owns `/var/lib/weir-membership/NAME` uses that file, whatever the configuration's path. So a copy of the configuration works too. The refusal needs a file of the service, so it cannot
come from a file that `recover` under that user has missed. Its message now names the file, and advises moving the directory aside.

| Rejected | Why |
|---|---|
| Use that file whenever it exists | A test cluster that root runs on the machine would overwrite the service's |
| Store the path in the data directory | A clone on the same machine would overwrite its original's |
| Read both files | A stale one would come back when the operator deletes the other |

What remains: without the package, or as another user, `recover` with a copy of the configuration writes a file beside the copy. The message gives the path to set. Two nodes with one name that the service's user runs
on one machine need the key too.

Test: `tests/cases/known/recover-writes-other-membership-file-than-service.sh`. At first only the service saw its `/var/lib`; now both processes do, as on a real machine.
