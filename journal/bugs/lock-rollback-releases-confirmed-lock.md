# A resumed voter released confirmed locks, and a killed one kept refused locks

Found by models that had not written the code, pausing or killing the voter between a grant and its second check.

## How it showed

- The voter was paused after the grant. `weir lock` succeeded through another, and the owner submitted an edit. The voter resumed, saw an edit that the old HEAD lacked, and released all 8,000 locks.
- The voter was killed there, after another user's edit had landed. The repetition said "nothing was locked", and all 8,000 locks stayed.

## Cause

A grant is checked again after its commit, and undone by a second command. That command had no request number, and only the copy that had made the grant could send it.

## Fix

- The undoing is a `ChangeLocks` with the request's number plus one. A repetition that the client has seen succeed has at least that number, and supersedes it.
- All requests of one command share a `command_id`. From format level 4 on, the workspace's record keeps that id and the first lock id that the command could get. A refusal releases the locks from that id on,
  in the entry that logs it. Any other command of the workspace resets the record, so a lock that it has confirmed is safe. If locks stay for that reason, the refusal says so.
- A refusal whose number is superseded is no longer reported. Another copy may have succeeded, so the client repeats the request.
- A failure of the second check, such as a lost quorum, is an unknown outcome. `weir lock` says that the request can still take effect after every error but a conflict, once it has sent two copies.

## Rejected

- Fencing the grant in `apply` by the refs version, or by the trunk's value. It needs no undoing, but a trunk that takes hundreds of submits a second would starve every lock.
- A lock id that the client reads before it starts. If the *client* is paused, it would release what a later command has confirmed.

Tests: `WriteFences.RevokesOnlyTheLocksOfTheSameCommand`; `tests/cases/trunk/paused-voter-releases-confirmed-lock.sh` and `killed-voter-keeps-refused-lock.sh`.
