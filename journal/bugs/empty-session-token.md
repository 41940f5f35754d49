# An empty `SessionToken` stopped all access to the object store

**Found by** a model that had not written the code, testing the operator's tools.

**Cause.** The optional field was checked like a required one whenever it was present, and tools write it as `""` or `null` for permanent keys.

**Fix.** Both count as absent. **Cost.** None. **Test:** `S3Credentials.AnEmptyOrNullSessionTokenIsAbsent`.
