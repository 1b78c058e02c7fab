# Status gave wrong remedies during an address change, and omitted an aggregator's clock

**Found by** a model tester of the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Between the steps of `key-holder replace --address`, status advised starting or replacing the running replacement, or checking its links | Other nodes still had the former address, which no remedy named | The remedies name the deployment that is missing | `fixes_name_the_missing_steps_of_a_key_holder_s_address_change` |
| "No problems" beside an aggregator whose clock was wrong by days | Only replicas reported their clocks | An aggregator's status has its clock, which is compared with the replicas' median | `aggregator_whose_clock_is_far_from_the_replicas_is_named` |
| With one coordinator and one key holder, a slow clock had every other node named. A tester of the first fix found this | The lower median of two clocks is the slow one | The aggregators' clocks decide between two medians | `aggregators_decide_which_of_two_replicas_has_the_wrong_clock` |

Each test fails without the fix. `handover_requested` still lasts five minutes, like every resignation, and its remedy now says so.

**Cost.** One optional field in an aggregator's status, and in `cluster status --json`.
