# A restore rejected the revocations that a leader with a wrong clock had signed

**Found by** a model reviewer, by reading. It was shown in the simulation, not on real processes.

**Cause.** A list's signature was verified like a manifest's, whose date must lie within the signing certificate's validity. If a leader's clock was outside it, a restarted aggregator ignored its list, and a restored leader refused it.

**Fix.** The date of a list is not checked. It is the signer's own claim, so a thief could have chosen a valid one.

**Test.** `revocation_list_is_valid_whatever_its_signer_s_clock` fails without the fix. So do the restores in `tests/deterministic/test_revocations.py`, whose virtual date is such a clock, and which no longer stub the verification.

**Cost.** None.
