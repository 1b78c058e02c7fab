"""Where the time of each round goes."""
