"""What a job learns when a real cohort trains a real model. See docs/quality.md."""
