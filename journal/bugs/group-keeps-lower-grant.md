# A group got the lower of two grants

Found by a model that had not written the code, testing the operator's tools.

**How it showed.** `group create leads ada --write game --maintain game` succeeded, and stored `game:write`.

**Cause.** The client sends the scopes in alphabetical order, and `ChangeGroup` keeps the last grant on each repository.

**Fix.** The route sorts one request's grants by rank, so the highest is last. That also holds for older clients and at every format level. A later `group grant` still lowers a scope.

**Other repeated options.** A token keeps all of its grants, and any of them suffices. The parser refuses a second value of a single-valued option in both programs. `--profile`, `--directory`, `--follow`, `--output-directory`,
`--push-option`, `--voter`, `--edge`, `--alias` and `dev-cluster --repo` keep every value. `dev-cluster --set` keeps the last value of a key, in the order given.

**Cost.** None. **Test:** `tests/cases/operator/group-keeps-lower-of-two-grants.sh`.
