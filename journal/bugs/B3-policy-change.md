# A stricter policy did not reach running clients or jobs

**Found by** a model tester of privacy. After `set-policy --max-epsilon 8`, a restart and new enrolments, a job without noise kept running. After
`rotate identity`, running clients refused every job.

**Cause.** A client read its files again only after a 401, and took only the credential. Key holders checked the policy only at registration.

**Fix.** The client rereads its enrolment after every check-in, before it acts on the reply. If the job is now forbidden, or the total limit is lower,
it stops its round and uploads. Key holders check a job once in each term, refuse its range checks and new releases, and still serve a
recorded release. The leader pauses the job with the reason. They also refuse a job whose identity key is retired.

**Wrong first attempt.** The refusal alone made `cluster status` report a failed link, which blocks a rolling restart. The pause did not end that,
since aggregators keep a paused job's uploads. They now count no delay while the key holders refuse the job.

**Tests.** `running_client_follows_its_enrolment_file` in `tests/client/test_access.py` times out on 4d3e2e4, and `stricter_policy_stops_a_registered_job` in
`tests/key_holder/test_release.py` gets a release. `tests/client/test_privacy.py` and `tests/coordinator/test_masked_rounds.py` have the details. Both original scripts pass.

**Cost.** `fedlap client` reads two small files per check-in, on a thread. The JavaScript example reads its files every second.
