"""`python -m fedlap` runs the `fedlap` command."""

from fedlap.cli.main import main

main()
