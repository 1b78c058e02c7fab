# K19: an export without its provenance file passed as a pretrained model

**Found by** a model tester in an earlier round. It has no script. A job on such a model stated an epsilon that omitted the model's training.

**Cause.** Only a GGUF export named its origin in the weights' file.

**Fix.** `model.safetensors` has `fedlap.origin` in its metadata, and the import reads it from any shard.
My first version named the exported job also at a continuation's version 0, whose file then differed from that of its origin. It now names the origin.

**Test.** `tests/model/test_export.py::test_export_names_its_origin_without_the_provenance_file`. `tests/upgrade/archives.py` compared a new export's bytes with an old one's.
It now requires that they are equal without the new key.

**Cost.** The file's header has one more key. Exports of earlier releases lack it, and a program that writes the weights again may drop it.
