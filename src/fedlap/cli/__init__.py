"""Command-line interface: argument parsing and output, with no logic."""
