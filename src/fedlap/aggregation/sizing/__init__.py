"""The rules that turn a job's settings into its descriptor and its clients' tenure."""
