"""Independent check of promises P1 to P4. It shares no logic with the servers or the codec."""
