# A refused submission deleted the blobs that another one was uploading

**Found by** a model tester of the fix of submissions, which had introduced it. A slow `job submit` ended with "is not staged", because the same user had meanwhile been refused another job on the same model.

**Cause.** A refusal shortens the pins of the model's blobs, which the leader keeps by subject and digest. It did so even for the check that precedes an upload.

**Fix.** That check releases nothing. The command also passes over the blobs a second time before it submits, which covers a refusal after the check. Pins by job id would have changed the upload's path.

**Test.** `tests/coordinator/test_submission.py`: `a_refusal_does_not_fail_another_submission_of_the_same_model`. Both cases fail without the fix.

**Cost.** One more `HEAD` for each blob.
