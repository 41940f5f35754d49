# `repo erase` removed a repository that `repo restore` had just returned

Found by a model that had not written the code, running both at once on two voters: both exited with 0 in 3 of 40 attempts, and the repository was gone.

## Cause

The route checked that the repository was deleted, and `EraseRepository::apply` did not.

## Fix

From format level 4 on, `apply` throws a conflict unless the repository is deleted. Below it the command must do what older nodes do, so the race remains until an upgrade has finished.

## Other places

`repo delete` and `restore` check in `apply`. `set-default-branch` checks outside that the branch exists; a deletion in between leaves the state that the
other order could reach by unprotecting the branch, and loses nothing.

Test: `WriteFences.ErasesNoRepositoryThatHasBeenRestored`. It replaces the script, which raced for 100 s. Two simulations erased a live repository as a shortcut, and now delete it first.
