"""The shipped trainer, its chat data and its back ends. The only package that imports torch."""

import os

# PyTorch reads these at its first allocation or matrix product. See journal/trained-values-memory.md.
# oneDNN and its binding each cache 1,024 kernels, one per shape: 640 MB after examples of many lengths.
os.environ.setdefault("ONEDNN_PRIMITIVE_CACHE_CAPACITY", "64")
os.environ.setdefault("LRU_CACHE_CAPACITY", "64")
# Large tensors get huge pages, which saves most page faults.
os.environ.setdefault("THP_MEM_ALLOC_ENABLE", "1")
# The tokenizers library would start a thread per core for batches of one text.
os.environ.setdefault("TOKENIZERS_PARALLELISM", "false")
