"""The lease of the coordinators' leader, and the etcd member that each of them runs for it."""
