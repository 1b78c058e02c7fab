"""The back end over the optional native engine, the package fedlap_engine."""
