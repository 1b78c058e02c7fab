# Every `cluster` command wrote a stolen authority back into `authorities.pem`

**Found by** a model tester of the operator's tools. After the runbook's deletion and a `cluster renew`, `verify` trusted the thief's export again.

**Cause.** The file was always generated from all retired authorities.

**Fix.** It keeps only the retired authorities that it still has.

**Test.** `retired_authority_stays_in_authorities_pem_until_it_is_deleted` found the deleted one without the fix. The tester's script passes.

**Cost.** A damaged file now stops a command. A deleted file is generated with all authorities, so the deletion must then be repeated.
