# Review of dependencies and design

The finished code was read against the source or documentation of what it relies on, and then for
duplication, dead code and names. The reviewer was a model that had written none of the code.

## Mismatches with dependencies

| Dependency | Finding | Evidence | Change and test |
|---|---|---|---|
| aiohttp | Its parser pauses when more than 512 KiB are buffered, and reports the end of a body only after it resumes. If the last bytes caused the pause, `receive_body` then polled the socket for zero bytes until the 60 s stall timeout. This needs a body of 512 to 576 KiB and a handler that waits first, as for a view. An update of 1M parameters at 4 bits has that size. | `cb_on_body` in `_http_parser.pyx`; reproduced | It returns when nothing remains. `test_body_that_fills_the_parser_buffer_...` |
| aiohttp | Uploads set the private `Payload._size` and `_consumed`. The TLS transport relies on the server's flow control, and the dependency had no upper bound. | `payload.py`, `base_protocol.py` | The public properties are overridden; `<4` |
| fsync, rename | A replica killed between the rename of `record.json` and the directory's fsync read that record after its restart, and acknowledged it without a write. A later power loss could remove the copy. Blobs already had this protection. | Reading; no loss was observed | `read_state` syncs the directory. `test_record_of_a_killed_process_...` |
| etcd 3.6 | The member got both names of `peer-skip-client-san-verification`. 3.6 refuses the experimental and the stable name of a migrated setting together. | etcd-io/etcd pull requests 19282 and 19362; **3.6 was not run** | The name follows `etcd --version`. `test_etcd_settings.py` |
| etcd 3.4 | It exits on arm64 unless `ETCD_UNSUPPORTED_ARCH` is set. | Its page on supported platforms; **arm64 was not run** | The variable is set there. Same file |
| etcd's gateway | It does not identify a user by a client certificate, so an operator's etcd with user authentication cannot grant the lease. | etcd-io/etcd pull requests 10366 and 10392 | Stated in `docs/replication.md` |
| Typer | With the declared minimum, 0.15, even `fedlap --help` failed: `Literal` parameters are unsupported. | Reproduced; 0.19 works | `>=0.19` |
| PyTorch | Two private functions tested the CPU. | `torch/cpu/__init__.py` | `torch.cpu.get_capabilities`; `>=2.13`, the only release that was run |
| Transformers | It merges the experts of Mixtral and Qwen3-MoE on loading, so stored tensor names match no parameter. A client refuses the job with an error, but `job validate` accepts it. | Reproduced | Stated in `docs/jobs.md`; not fixed |
| Packaging | zstandard and Matplotlib were required but never imported by the package. llvmlite was imported but not declared. | Imports | Corrected |

## Checks that found nothing

- **Lower bounds.** With every run-time dependency at its declared minimum, 454 tests of the codec,
  transport, storage, protocol, aggregator, replica and client store pass. With Transformers 5.0.0, 41 tests
  of the trainer, import and export pass.
- **Model families.** Tiny random models of 14 more types train, lower their loss and export with the
  trainer's loss: `bloom`, `falcon`, `gemma2`, `gemma3_text`, `gpt_neox`, `gptj`, `granite`, `mistral`, `olmo2`,
  `opt`, `phi`, `phi3`, `smollm3`, `starcoder2`. This was run once and is not in the test suite.
- **TLS transport.** It now has a test with `http.client`, TLS 1.2 and `Expect: 100-continue`. A suspected
  race was a wrong guess: a cancelled download closes its file while a worker may still read that
  descriptor, but the socket is shut down first, so no byte of another file can be sent.
- **By reading only.** A cancelled `BlobWriter.finish` cannot publish unsynced bytes, because the file is
  unlinked before it is closed. The offsets into `tcp_info`, the safetensors header and alignment, and the
  units of `tc` (`bps` is bytes per second) are right.

## Design

`docs/architecture.md` follows one update in 11 steps. A step repeats only after a failure.

A search for repeated lines found 36 pairs. Nearly all were field lists and constructors of the same shape.
The real duplicates had different text:

| Logic | Copies | Now |
|---|---|---|
| Wait for a condition on a change signal | 6 | `ChangeSignal.wait_until` |
| Write chunks as a blob and verify its digest | 4 | `BlobStore.write_chunks` |
| Bits that `upload_bits = "auto"` permits | 3 | `JobSpec.bit_choices` |
| Lock a directory | 2 | `storage/locks.py` |
| Provisional block | 2 | `add_scaled_delta` |
| Start a node by its role | 2 | `operations/roles.py` |
| First result of several coroutines | 2 | `run_until_first_exit` |

Five modules had a second job, which moved to `transport/middleware.py`, `replication/etcd_settings.py`,
`coordinator/aggregator_registry.py`, `simulation/run_directory.py` and `training/timing.py`. The last one
removed the only import of PyTorch outside `training`. Vulture found no dead function: its reports were
callbacks, serialised fields and public API. About 30 names that were metaphors or bare verbs changed.

Left as they are:

- The audit repeats the arithmetic and the document formats on purpose. An import contract keeps it so.
- `operations/processes.py` and `simulation/processes.py` both start nodes. One is blocking; the
  other is asynchronous, enters namespaces and talks to its children through pipes.
- `transport/provisioning.py` and `addresses.py` would fit `operations` better than `transport`.
- Methods that follow a library's convention keep its single verb: `read`, `write`, `close`, `run`.
