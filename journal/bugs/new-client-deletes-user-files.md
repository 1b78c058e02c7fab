# The client deleted a user's files in its directory

**Found by** a model tester of the clients. With `--directory app`, the client deleted `app/assets/` and `app/download/` recursively, including its own chat file.

**Cause.** The store took every file under those names for its own.

**Fix.** It deletes only its two download files, and its links to blobs or copies of them. If `assets/` has another entry, which a job's assets could read, the links go to `.fedlap/assets/`.
A link in `assets/` must resolve to the client's own `blobs/`: a third model tester lost the links of a Hugging Face snapshot, which point to another directory of that name (`links_into_another_blob_directory_are_kept`).
A copy could be the user's own, so it is deleted only if `.fedlap/assets-are-links` shows that the client has used `assets/`.
A `job.json`, `record.json` or `training.json` whose first JSON value lacks the client's keys is refused, and so is a chat file at the history's path.

The first fix took all invalid JSON for a corrupt record, so a second model tester lost JSON Lines chats in `training.json`. Invalid JSON is now refused in a directory without `lock`.
In a used one it cannot be told from a corrupt record, which must not stop the client, so a hard link `NAME.unreadable-INODE` keeps its content.

**Test.** `tests/client/test_foreign_files.py`. It fails on 47fad43, except for the case which checks that a copied directory still opens. Its cases of JSON Lines and invalid JSON, and `history_cannot_replace_the_chat_file`, fail with the first fix.

**Cost.** A client does not start in a directory with such a record. The links stay until the user deletes them, and need a file system that has hard links. No format changes.
