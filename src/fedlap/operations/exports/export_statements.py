"""The privacy statement that an export's provenance file must have. The signature does not cover it."""

import json

from fedlap.aggregation.sizing.planning import FORECAST_PREFIX, describe_guarantee, describe_privacy
from fedlap.protocol.errors import IntegrityError
from fedlap.protocol.manifest import ManifestChain
from fedlap.protocol.privacy import UNRECORDED_KEYS_WARNING


def _describe_unaccounted_privacy(descriptor_bytes: bytes) -> str:
    """Return what release 0.2.0 wrote into the export of a masked job."""
    masking = json.loads(descriptor_bytes)["masking"]
    sums = f"Masked updates, in sums of at least {masking['min_sum_size']} clients."
    if not masking["noise_multiplier"]:
        return (
            f"{sums} No noise, which would ruin the mean of so small a cohort: "
            "a version can reveal a client's text. No formal guarantee."
        )
    if masking["min_sum_size"] < 100:
        sums += " A sum this small can reveal a client's text."
    noise = f"Noise multiplier {masking['noise_multiplier']:.3g}."
    if (guarantee := masking.get("guarantee")) is None:
        return f"{sums} {noise} No formal guarantee; privacy_epsilon gives one."
    return (
        f"{sums} {noise} Differential privacy per client: epsilon {guarantee['epsilon']:g}, "
        f"delta 1e-06, over at most {guarantee['max_client_rounds']} rounds."
    )


def verify_statement(chain: ManifestChain, statement: str, is_signed: bool) -> None:
    """Raise IntegrityError unless a release writes `statement` for the job of `chain`."""
    expected_statements = [describe_privacy(chain.descriptor)]
    if chain.descriptor.has_unaccounted_masking:
        # Release 0.3.0 wrote the present statement without its last sentence.
        expected_statements.append(expected_statements[0].removesuffix(f" {UNRECORDED_KEYS_WARNING}"))
        expected_statements.append(_describe_unaccounted_privacy(chain.descriptor_bytes))
    if (job := chain.descriptor).masking is not None:
        earlier_wordings = [
            describe_guarantee(job, trusts_retired_job=is_trusted, trusts_unchecked_bounds=True)
            for is_trusted in (False, True)
        ]
        expected_statements += [
            item.replace(describe_guarantee(job), wording).replace(FORECAST_PREFIX, "A")
            for item in expected_statements
            for wording in earlier_wordings
        ]
    if not is_signed:  # Release 0.1.0 wrote neither a signature nor a statement.
        expected_statements.append("")
    if statement not in expected_statements:
        raise IntegrityError(
            f"`privacy` in the provenance file has been changed; the job's is: {expected_statements[0]}"
        )
