"""What is wrong with the replicas, the aggregators or the job, and its fix. No I/O."""
