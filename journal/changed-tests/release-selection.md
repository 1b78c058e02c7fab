# Changed tests: a release's selection as tags

No test was deleted. A `ReleaseRequest` now has a `Selection` instead of the contributions.

| Test | Change |
|---|---|
| `tests/key_holder/service.py`, `tests/deterministic/observers.py` | They build the request with `create_selection` |
| `tests/coordinator/test_masked_rounds.py` | `Recorder` keeps each `Selection`, and the tests compare that or count its tags |
| `tests/deterministic/checks.py` | The check of P5 expands a granted selection from the updates that the aggregators offered |
| `tests/deterministic/mutations.py` | `release_below_the_minimum` skips `check_selection`, which replaced `create_release` |
| `test_second_release_without_one_phone` | The planted second release takes its contributions from the first one |

## Jumbo frames

Two tests of `tests/deterministic/test_path_mtu.py` drop the coordinators' packets above 4,000 bytes to the key holders. Their release of 24 updates had 6.5 kB, and now has under 1 kB, so one test's fault no longer fired.
The fixture `enlarge_releases` pads the request to its former size. Limits, timing and seeds are unchanged.
A model reviewer found both as strict as before. In the handover's test, the fault first hits the aggregators' requests.
