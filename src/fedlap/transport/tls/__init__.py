"""The server side of TLS, on sockets that worker threads can take over. See journal/aggregator-ingest.md."""
