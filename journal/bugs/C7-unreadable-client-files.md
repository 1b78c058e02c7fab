# An unreadable file ended a client at every start

**Found by** a model tester of the clients, with a block whose reads fail with EIO.

**Cause.** The store expected only missing and malformed files. Blocks were mapped without a read, so a real bad sector would be a SIGBUS at every start.

**Fix.** Every read of the store takes EIO for damage: blocks, the four JSON files and the download's body. A block is read once before it is mapped. A sector that fails under a
mapping still ends the process, but the next start downloads the block again.

**Test.** `tests/client/test_disk_store.py`: `unreadable_files_count_as_damaged`, which raises `OSError` without the fix. The original script passes.

**Cost.** One more pass over a block for each mapping: 20 ms for 200 MB from the page cache, on a busy machine. The page cache then serves the mapping.
