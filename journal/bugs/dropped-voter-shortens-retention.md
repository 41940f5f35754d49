# Dropping a voter silently shortened retention

Found by a model that had not written the code, testing the operator's tools.

The cluster uses the longest `retention` of its voters. When `recover`, `member remove` or `member replace` dropped the only voters with the long setting, old ref values
expired and deleted repositories were erased at once. `init` writes the default for each new voter, so a plain replacement was enough.

## Fix

Each of the three refuses if the period would fall, names both periods, and accepts `--shorten-retention`. A removal checks just before it submits, counts only active voters, and
waits up to 5 s for a voter that has just joined to announce its setting. `--force` does not skip the check.

Keeping a departed voter's period was rejected. The remaining voters already have the shorter setting, so nothing but another new command could end it, and the configuration
would no longer show the period in force.

Cost: a refused `member replace` has added the new voter, and `member remove` completes it.

Tests: `test_dropping_the_voter_with_the_longest_retention_needs_an_option`, and `tests/cases/operator/*-shortens-retention.sh`.
