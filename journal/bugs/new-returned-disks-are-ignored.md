# After all current disks returned at once, status blamed the aggregators

**Found by** a model's reading, and reproduced in the simulation. The coordinators had run on old snapshots, through later epochs. No disk of that history was left to conflict with.

**Cause.** Aggregators and clients ignore a leader with a lower epoch of the same lineage. Status said to start the aggregators.

**Fix.** A leader that an aggregator fences asks a majority for confirmation. If that succeeds, the later epoch belongs to another history, and status reports
`history_conflict` with the restore that begins a new lineage. The cluster does not continue by itself, because a start on old copies looks the same, and would then replace announced versions.

**Test.** `status_names_the_remedy_after_all_current_disks_return_at_once` in `tests/deterministic/test_lineages.py` follows the remedy to a new job. Without the fix it saw unreachable aggregators.

**Cost.** One round trip per refused exchange. `AggregatorHealth` has one more field. A history whose epochs are not lower is not noticed, nor one that restarted aggregators have forgotten.
