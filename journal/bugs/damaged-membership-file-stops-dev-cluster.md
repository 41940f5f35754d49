# One damaged membership file stopped dev-cluster

Found by a model that had not written the code, testing the fixes of recoveries and backups. It is a regression of [the check for copied files](lone-voter-starts-alone.md).

`dev-cluster` calls `MembershipFile::accept_copy` for each node before it starts any, and the error for a damaged file ended it. The call now logs any failure to read or write the file.
That is safe, since the voter reads the file again: it replaces it if it has other voters, and reports it otherwise. The other readers are the voter's start checks and `recover`, which need the content.

Test: `tests/cases/known/damaged-membership-file-stops-dev-cluster.sh`.
