# Checks that changed with the manual

| Check | Change | Reason |
|---|---|---|
| `client/test_openapi.py`: the protocol page names every field | A field may instead have a description in `openapi.yaml` | The page's two tables repeated the types' docstrings, which now generate those descriptions |
| `docs/test_references.py` | Also covers the packages', the benchmarks' and the deployment files' READMEs | Text moved there |
