# Nested JSON in a request crashed a voter

**Found by** a model that had not written the code, testing request limits.

**How it showed.** A Git LFS lock request of 800 KB with 400,000 nested arrays ended the voter with SIGSEGV. An edge passed each repetition to the next voter, so three took the quorum.

**Cause.** nlohmann::json parses and destroys a value without recursion, but copies, compares and prints it with recursion. `value("ref", json())` copies.
Five other places copy or print a part of a request body.

**Fix.** `parse_json` refuses more than 64 levels, and `read_json_object` is the only parser of request bodies. Backup manifests use it too. The other
parsers read answers of etcd, of an authenticated node or of the user's own daemon, or the operator's credentials file.

**Rejected.** Removing each copy: the next handler would bring the bug back. A parser callback, which could stop at level 65: with a callback the
library scans the enclosing array for discarded values at the end of each object, so 1 MiB of `{},` would take quadratic time.

**Cost.** One more walk over at most 1 MiB. **Tests:** `ParseJson.*` and `tests/cases/resources/nested-json-crashes-voters.sh`.
