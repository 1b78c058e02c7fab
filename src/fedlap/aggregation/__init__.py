"""How masked updates become a round's mean: their format, their norm proof, noise and planning."""
