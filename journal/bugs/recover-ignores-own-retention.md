# `recover` shortened retention if the voter kept its name

Found by a model that had not written the code, testing the operator's tools.

**How it showed.** The only voter with the longest period was recovered under its old name with a new configuration, which had the default. `recover` did not refuse. Superseded values expired, and deleted repositories were erased.

**Cause.** [The earlier fix](dropped-voter-shortens-retention.md) skipped the announcement with this voter's name, on the assumption that the name implies the same configuration.

**Fix.** `recover` compares the configuration with the cluster's period, whoever announced it.

**Cost.** An operator who shortens the period on purpose at a recovery adds `--shorten-retention`. **Test:** `tests/cases/operator/recover-ignores-own-announced-retention.sh`.
