# A shallow fetch repeated a permanent refusal

**Found by** a model that had not written the code, testing the second round of fixes. No release had it.

**Cause.** To repeat a fetch that an overloaded node refuses after its first keepalive, the remote helper took every message on the error band for transient. A refusal for a limit was then repeated for two minutes.

**Fix.** The band has no code, so only the message of an overload is repeated. Any other goes to Git, as in 0.3.0.

**Cost.** None. **Tests:** the cases `shallow-fetch-repeats-permanent-refusal` and `shallow-fetch-does-not-retry-overload`.
