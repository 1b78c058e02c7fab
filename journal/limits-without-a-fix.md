# Why each limit of the guarantees has no fix

[The guarantees](../docs/guarantees.md#limits-without-a-fix) list the limits.

| Limit | Reason |
|---|---|
| A restore loses a revocation after the backup if no aggregator's disk has it either. If only one that was drained or unknown at the backup has it, it applies once that joins | No copy is left, or nothing tells of it. A drained one may be gone for good, so waiting for it could halt every restore |
| A replaced machine is admitted if a wrong clock gave it a higher [serial](../src/fedlap/security/README.md#machines) than its replacement, and neither the cluster nor that copy of the directory knew of it. Another `replace` ends that | Nothing else orders two machines that never met |
| The replacement of a single key holder lacks a revocation made without its directory until a coordinator returns it, which they do every 2 s | It cannot know that a coordinator exists, so it cannot wait for one |
| A node that is cut off reports its [own health](../docs/access.md#revocation) to a token whose revocation it has missed | It cannot tell that token from the one of the operator who must repair it. Refusing both would hide why there is no leader |
| A client whose trainer hangs in a private job sends zeros to every private job until its restart | A chat may be the cause, so the client must not show the hang. A thread [cannot be killed](allocator.md#hung-trainers) |
| With 2 clients a round, one that claims to be slow can lengthen the period 30 times | Every round needs its update, so it can delay the round as much by being slow |
| Noise can [hide a rise](../docs/quality.md#the-self-pause) from the self-pause: with a few clients, any. The job's status says so | The losses share the budget, which [bounds any test](bugs/D3-self-pause-misses.md). Use `job watch --data` |
| Operator and key holders together read every update | They hold the masked update and its mask |
| An operator can write a false privacy statement | It holds the signing keys. Clients rely on the key holders' policy instead |
| Separate jobs have separate budgets, unless the policy has `--max-total-epsilon` | Without a budget period, a total limit ends a fleet's training for good |
