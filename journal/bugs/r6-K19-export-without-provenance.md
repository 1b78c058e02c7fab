# K19: an export without its provenance file passed as a pretrained model

**Found by** a model tester in an earlier round. It has no script. A job on such a model stated an epsilon that omitted the model's training.

**Cause.** Only a GGUF export named its origin in the weights' file.

**Fix.** `model.safetensors` has `fedlap.origin` in its metadata, and the import reads it from any shard.

**Test.** `tests/model/test_export.py::test_export_names_its_origin_without_the_provenance_file`.

**Cost.** The file's header has one more key. Exports of earlier releases lack it, and a program that writes the weights again may drop it.
