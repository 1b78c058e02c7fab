"""Epoch-fenced replicated record, recovery, and election on etcd."""
