"""CPU time per masked synthetic update of a scenario: on a client, and in the audit.

Usage: audit_speed.py SCENARIO
"""

import sys
import time
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from fedlap.aggregation.masking.envelope import certify_envelope_key
from fedlap.aggregation.masking.masked import MaskedScheme
from fedlap.aggregation.masking.metadata import UpdateMetadata, UpdateTerms
from fedlap.aggregation.sizing.planning import add_masking
from fedlap.codec.stripes import get_block_values
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.job import create_descriptor
from fedlap.protocol.layout import BlockLayout, ModelLayout, TensorLayout
from fedlap.simulation.audit.documents import JobDocument
from fedlap.simulation.audit.round_sums import RoundInput, sum_round
from fedlap.simulation.audit.sampling import MAX_SMALL_BLOCK_PARAMETERS
from fedlap.simulation.fleet.evidence import describe_update
from fedlap.simulation.fleet.updates import SyntheticPayload, UpdateRecipe
from fedlap.simulation.scenario import load_scenario

scenario = load_scenario(Path(sys.argv[1]))
size = scenario.model.block_parameters
names = map(str, range(scenario.model.block_count))
blocks = tuple(BlockLayout(name, size, (TensorLayout(name, (1, size)),)) for name in names)
job = create_descriptor("job", scenario.create_job_spec(), ModelLayout("synthetic", "bfloat16", 0.02, blocks))
key = certify_envelope_key(Ed25519PrivateKey.generate(), "job", "42" * 32)
job = add_masking(job, scenario.create_policy(), key)
scheme, trained = MaskedScheme(job, "0" * 64), get_block_values(job, 0)
terms = UpdateTerms(round=1, base_digest="0" * 64)
metadata = UpdateMetadata(terms=terms, width=scheme.widths[0], step_count=20, weight=1)
is_sampled = size > MAX_SMALL_BLOCK_PARAMETERS
for count in (1, 20 if is_sampled else 400):  # The first pass compiles the kernels.
    start_seconds, updates = time.process_time(), []
    for index in range(count):
        recipe = UpdateRecipe(1, f"phone-{index}", 1, trained.count_words(job.stripe_count), 1)
        payload = SyntheticPayload(
            scheme, metadata, recipe, None if is_sampled else recipe.generate_delta(trained)
        )
        updates.append(describe_update(recipe.client_id, metadata, payload, payload.encoding))
print(f"{payload.size_bytes} bytes, client: {(time.process_time() - start_seconds) / count * 1e3:.2f} ms")
document = msgspec.json.decode(encode_message(job), type=JobDocument)
updates *= 400 // count
start_seconds = time.process_time()
sum_round(RoundInput(document, "", updates, size, is_sampled, Path()))
print(f"audit: {(time.process_time() - start_seconds) / len(updates) * 1e3:.2f} ms")
