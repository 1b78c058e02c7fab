# new: of two trusted roots with one subject, only the first enrolled devices

**Found by** a model tester who reviewed [the fix of C8](r6-C8-trusted-attesters.md), with `issuer_tries_one_root_per_name`.

**Cause.** Without key identifiers, OpenSSL takes a store's first root with the subject, and tries no other.

**Fix.** Roots whose subjects are equal by OpenSSL's comparison go into different stores, which are tried in turn. The refusal has the reason of the root whose signature is valid.

**Test.** `test_roots_with_one_subject_and_no_key_identifiers_all_enrol` in `tests/issuer/test_trust.py`. The script passes.

**Cost.** One verification per root of that subject.
