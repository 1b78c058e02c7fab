"""Independent check of promises P1 to P6. It shares no logic with the servers or the codec."""
