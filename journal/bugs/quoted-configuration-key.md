# A quoted configuration key with a dot was accepted and ignored

**Found by** a model that had not written the code, testing the operator's tools.

**Cause.** In TOML, `"push.max_objects"` is one key. Values are read by path, so it was not found, but the check for unknown keys joined names with dots, so it looked known.

**Fix.** The check puts such a name in quotes again, and it is refused as unknown. **Cost.** None. **Test:** the table of invalid lines in `config_test.cpp`.
