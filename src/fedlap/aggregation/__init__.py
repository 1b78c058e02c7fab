"""How updates become a round's mean: the plain scheme, and the masked one of secure aggregation."""

from fedlap.aggregation.masking.masked import MaskedScheme
from fedlap.aggregation.schemes.plain import PlainScheme
from fedlap.aggregation.schemes.scheme import AggregationScheme
from fedlap.protocol.job import JobDescriptor


def create_scheme(job: JobDescriptor, descriptor_digest: str) -> AggregationScheme:
    return PlainScheme(job) if job.masking is None else MaskedScheme(job, descriptor_digest)
