"""Update ingest, spool, reduce, and the download cache."""
