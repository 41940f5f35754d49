# An error printed the token in a remote's URL

**Found by** a model that had not written the code, testing tokens.

**How it showed.** With `htps://user:TOKEN@host/...` as the remote's URL, `weir submit` and `weir push` printed the whole URL.

**Cause.** The remote helper quoted the URL without `strip_credentials`. A search of the client's messages for URLs found three more, where a URL stands in the place of something
else: the helper's remote name, which Git sets to the URL if there is no remote; a URL as `branch.NAME.pushRemote`; and `weir push URL`, which split the URL as a refspec.

**Fix.** All four strip the credentials, and `weir push URL` says that it needs a remote's name.

**Rejected.** Redacting in `quote_text`: it would change paths and ref names that contain `@`.

**Cost.** None. **Tests:** `tests/cases/trunk/error-shows-password-of-remote-url.sh` and `test_error_omits_the_password_of_a_url_in_place_of_a_remote`.
