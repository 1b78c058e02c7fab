# new: the printed step for the other party refused a file of MAC addresses

**Found by** a model tester who reviewed [the fix of C2](r6-C2-incomplete-device-revocation.md), with `other_party_step_refuses_names`.

**Cause.** `key-holder revoke` and `token revoke` read client ids, and only a single name was converted for them.

**Fix.** If a name was hashed, the step names `ID_FILE`, and its lines follow. Those commands do not hash, because then a mistaken file would succeed.

**Test.** `test_step_of_the_other_party_has_a_file_of_client_ids` in `tests/issuer/test_revocation.py`. The script passes the former file, so a copy saves the printed lines as `ID_FILE`, and passes.

**Cost.** None.
