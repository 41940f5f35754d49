# A byte order mark in `ca.pem` kept a voter from ever being ready

**Found by** a model that had not written the code, testing files as Windows editors save them.

**Cause.** Weir passes the files to etcd as they are. OpenSSL skips the mark, and Go's PEM reader does not, so etcd trusted nobody, and no log of Weir said why.

**Fix.** A voter refuses to start if its certificate, key or authority has the mark, and names the file. Edges run no etcd, and still accept it.

**Rejected.** Giving etcd a cleaned copy: that would be a second copy of the private key, and etcd would miss a renewed certificate.

**Cost.** None. **Test:** `tests/cases/operator/byte-order-mark-in-authority-hangs-voter.sh`.
