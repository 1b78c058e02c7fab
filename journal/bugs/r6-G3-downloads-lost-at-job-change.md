# G3: a change of job deleted a partial download, and a GGUF job's trained values

**Found by** a model tester of the clients. The next job's descriptor replaced 1.8 MB of a 3.1 MB file that both jobs needed (`clients/job_switch_discards_partial_base_download`).
A job on another model deleted every trained value on a GGUF file (`clients/job_switch_deletes_gguf_jobs_values`).

**Cause.** The store had one unfinished download, and knew the blocks of one GGUF file.

**Fix.** A replaced download of an asset or of version 0 is renamed, and continued when it is opened again. The three largest stay, until an install finds that neither the current job nor
an inactive one with a model lacks their blob, or the disk is full. The store knows the GGUF blocks of every stored job, also after a restart, until the garbage collection deletes them.

Fetching the descriptor into memory was rejected, because a job on another model would still have deleted the download.

**Tests.** `tests/client/test_long_downloads.py`, and `test_trained_values_on_a_gguf_file_survive_a_job_on_another_model`. Both scripts pass.

**Cost.** Disk space for up to three partial files. Opening a job reads the descriptors of the inactive ones. An interrupted patch still starts again after another job's download.
