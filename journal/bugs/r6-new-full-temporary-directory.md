# New: a full temporary directory ended a client, broke PyTorch's import or dropped chats

**Found by** a model tester of clients, with `full_disk_breaks_pytorch_client_until_restart` and `full_disk_ends_client_with_jinja_chats`.
After one load on a full disk, every later load failed with "already registered in mega-cache artifact factory". In a job without noise, the first chat that
needed Jinja ended the client. By reading, the tester also found that a private job dropped such a chat until the next load, which two tests confirmed.

**Cause.** `tempfile.gettempdir()` reports a full disk as ENOENT, which the client does not retry. `torch._dynamo` creates its cache directory in the middle of an
import that cannot be repeated. The tokenizer's process needs a temporary directory to start, and its exit was attributed to the chat.

**Fix.** `require_temporary_space` raises ENOSPC before PyTorch's import and before Jinja's load. The tokenizer's process [reports its own failed start](r6-new-parent-checks-temporary-directory.md). The cache directory is
created before the import. In a private job the error stays inside the dataset, which skips the chat for that round only, so no request or time depends on it.

**Test.** `tests/training/test_full_temporary_directory.py`. Both scripts pass, the first also with a disk that is full before the client starts.

**Dropped.** A check alone, without creating the cache directory: in the first script the disk fills between the check and the import, where only tmpfs still permits a `mkdir`.
Failing a private round instead of skipping the chat: with a read-only root, every round would send zeros at full cost.

**Cost.** Unless `TORCHINDUCTOR_CACHE_DIR` is set, the client sets it to `torchinductor_uid_UID` in the temporary directory. Read-only temporary directories are reported as a full disk.

**Elsewhere.** The engine and the servers' spools use no temporary directory, and the kernel cache ignores failed writes. Commands exit with tempfile's message.
