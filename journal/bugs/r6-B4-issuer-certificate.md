# B4: every command overwrote a certificate and key that the operator had supplied for the issuer

**Found by** a model tester of the operator's tools, with `operator/commands_overwrite_issuer_certificate`. `cluster renew` destroyed the key and exited with 0.

**Cause.** `write_issuer_files` lacked the nodes' test for an external certificate, and bootstrap files and commands trusted only the cluster's authority.

**Fix.** The issuer's files go through the nodes' functions: they are kept, tried in a handshake before anything is written, also by `issuer set --url`, and the authorities of its
`ca.pem` enter the bootstrap file and `fedlap issuer`'s connections. The retirement of a certificate names its key among those that no rotation replaces.

**Tests.** The first two of `tests/issuer/test_directory.py`.

**Original script.** It passes.

**Cost.** None.
