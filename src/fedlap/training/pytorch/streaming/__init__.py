"""Training within a memory bound: large weights stay in their files, and activations have a budget."""
