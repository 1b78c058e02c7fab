# Addresses, PEM files and output paths

**Problem.** Commands accepted input that failed only later and elsewhere: `0.0.0.0` in clients' profiles, an encrypted key, a chain that nginx refused.

**Addresses** get one canonical form, from the URL library that the HTTP client uses, so a certificate has the name that a caller verifies. Forms that resolvers read differently are refused:
leading zeros, `127.1`, zones, and IPv6 without brackets. Two findings were not in the reports: with remote coordinators the default aggregators were on loopback, and `localhost` and `[::1]` got the same port.
A cluster with some loopback addresses only gets a warning, because moving off loopback with `replace` passes through that state.

**Certificates.** A list of checks (key size, curve, usage, names, expiry) would repeat OpenSSL and differ from it. The commands instead run a handshake in memory, with the node's own server context.
Only the order is repaired: the leaf is the certificate that matches the key. DER, PKCS#12 and UTF-16 get the command that converts them.
nginx verified one intermediate authority by default, and now ten, which is also the nodes' limit.

**Output files** are written beside a link's target, all synced, and then renamed. A pipe or a device is written in place, where root's `--output /dev/null` would have replaced the device.
A node's data files still replace a link, because that is how a replica repairs one.
