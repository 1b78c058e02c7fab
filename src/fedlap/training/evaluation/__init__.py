"""The operator's evaluation of model directories: loss, drift and sample replies."""
