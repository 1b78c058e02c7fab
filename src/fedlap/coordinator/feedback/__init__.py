"""What clients tell the operator: statistics, measured times and refusals."""
