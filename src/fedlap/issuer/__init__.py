"""The issuer: it enrols attested devices, and renews their short-lived tokens and credentials."""
