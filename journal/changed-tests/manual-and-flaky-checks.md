# Checks that changed with the manual

| Check | Change | Reason |
|---|---|---|
| `client/test_openapi.py`: the protocol page names every field | A field may instead have a description in `openapi.yaml` | The page's two tables repeated the types' docstrings, which now generate those descriptions |
| `docs/test_references.py` | Also covers the packages', the benchmarks' and the deployment files' READMEs | Text moved there |
| `client/job.py`: a completed device's trainer holds the final version | It may take up to 5 s after `JobCompleted` | A private job reports the event at a public time, whatever the trainer's thread does. On a busy machine the last write came after it |
| `deterministic/test_slowness.py`: the padded seal | The cohort is all six clients instead of four. Its limit and its assertion of three pads stay | Only `client-5` prefers the second aggregator. A cohort without it has one sum and no pad, so the situation depended on the rotation, and any change of the trace could remove it |
