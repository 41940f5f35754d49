# `init` overwrote the authority's key

Found by a model that had not written the code, testing the operator's tools.

After `ca.pem` had been moved out of the directory for the clients, `init` created a new authority, and replaced the only copy of `ca-key.pem`. It tested only for the certificate.

An authority is now created only if both files are absent, and the key must match the certificate. `dev-cluster` uses the same class. `init` also refuses to create an authority
beside existing nodes, which would reject its certificates.

Copying `ca.pem` back from a node's directory by itself was rejected: a refusal that names that copy is as quick, and guesses nothing.

Test: `tests/cases/operator/init-overwrites-authority-key.sh`.
