"""Where the time of a run went: in the rounds, on the clients and on the servers."""
