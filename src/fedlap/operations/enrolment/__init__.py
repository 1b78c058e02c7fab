"""The enrolment and revocation of clients, by profile or through an issuer."""
