# D12: the documents contradicted the code and each other

**Found by** a model that listed the documents' promises, and a model tester whose header of 60 KiB passed a stated limit of 32.

**Cause.** Pages were shortened, or not rewritten when the code changed. The code is unchanged, and so no test fails without the fix.

| Statement | What holds, and is now stated |
|---|---|
| A header may have 32 KiB | That limits only an incomplete header. The read that completes it can add 64 KiB |
| Clients see versions without gaps, but skip revisions, and train below their installed version | Manifests have no gaps. A replaced revision need not be downloaded, and a late round's older base is not installed |
| A client trains a block and sends its change | With noise it trains 1/64 to 1/32, and sends its gradient's root, as algorithm.md says. The README's figures name the share |
| A version is exactly the mean | Of the formula in formats.md: a masked one is clamped, omits sparse stripes, and under a guarantee divides by `clients_per_round` |
| The promises need no etcd, but several coordinators do | Only the simulator refuses to run them without it, and `cluster init` then defaults to one |
| Check-ins go to a coordinator, and every error has a body | Aggregators answer them, and a 416 has no body |
| A spent budget is both a plain exit and an error | It is a refusal on the wire and a normal end. Only the JavaScript example exits with an error |
| Loopback has no noise, but an upgraded loopback cluster has epsilon 8 | The policy is chosen when the key holders are created |
| An export loads with `AutoModelForCausalLM` | A multimodal one needs the class of its source checkpoint |
| A device holds three connections, and a load balancer must check `/healthz` | It holds up to 17 on a lossy link. Each node has its own URL, so a check is optional |

Two statements about [assignments](D12-assignments.md) were wrong too.

**Cost.** None: only documents changed.
