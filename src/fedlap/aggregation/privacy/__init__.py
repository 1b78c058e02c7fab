"""Differential privacy: the noise, its accounting, and the clients' budgets."""
