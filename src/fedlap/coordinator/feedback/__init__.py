"""What clients tell the operator: statistics and measured times."""
