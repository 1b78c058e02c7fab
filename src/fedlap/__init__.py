"""Federated fine-tuning with transfers hidden behind training."""
