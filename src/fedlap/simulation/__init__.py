"""Local cluster, traffic shaping, emulated fleet, fault injection, audit and report."""
