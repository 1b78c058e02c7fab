"""Predicts what a job learns and costs, on one machine and without privacy budget. See docs/quality.md."""

from fedlap.rehearsal.results import CurvePoint, Rehearsal
from fedlap.rehearsal.run import rehearse_job

__all__ = ["CurvePoint", "Rehearsal", "rehearse_job"]
