"""Training and evaluation jobs, and the budgets that they leave."""
