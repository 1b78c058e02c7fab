# The previous job's model kept a client out of the next job

**Found by** a model tester of the client, with a disk that holds either model but not both. The client reported a full disk at every retry.

**Cause.** Blobs were collected only after a successful download. By reading, the shipped trainer also kept a streamed model mapped, so deleting its files freed nothing.

**Fix.** The client collects once the new manifests are known, before the first download. Before it opens another job, it calls the trainer's optional `unload_model`.

**Tests.** `tests/client/test_job_changes.py`: `blobs_of_the_previous_job_are_deleted_before_the_first_download`, and `test_rounds.py`: `model_is_unloaded_before_the_next_job_is_downloaded`.
Both fail without the fix. The original script passes.

**Cost.** The client unloads the previous model before the next job's first download. Not measured.
