"""The PyTorch back end, which trains any decoder-only Transformers model."""
