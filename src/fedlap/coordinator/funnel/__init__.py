"""Where a job loses its clients. See journal/funnel.md."""
