"""PyTorch and Transformers trainer and chat data. The only package that imports torch."""
