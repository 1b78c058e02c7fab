# new: one flipped bit in issued_profile.json ended a client at every start

**Found by** a model tester of the clients, with `corrupt_issued_profile_locks_out_client`. A flipped digit could also weaken the client's own policy.

**Cause.** The file had no checksum, and anything that decoded was trusted.

**Fix.** It has the checksum of the client's other files, and a mismatch means a new enrolment. A file of 0.5.0 has none, so the client takes the servers, the authority and the weakest limits
from the bootstrap file, and renews at once in the background. The tester's related lead is fixed too: `training.json` with a flipped bit in the key `checksum` is recognised by `job_digest`.

**Tests.** `test_flipped_bit_of_a_stored_profile_changes_no_server_or_limit` and `test_training_record_with_a_corrupt_key_is_no_foreign_file`.

**Original script.** It passes.

**Cost.** Each device renews once at its upgrade. One with a corrupt file needs the issuer to start.
