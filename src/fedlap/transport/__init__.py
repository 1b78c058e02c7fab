"""HTTP, TLS, tokens and retries."""
