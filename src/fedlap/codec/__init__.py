"""Kernels for blocks, patches, masked words and the norm proof."""
