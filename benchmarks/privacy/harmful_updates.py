"""Final loss of examples/custom_trainer.py's regression, in NumPy, with harmful clients among 99.

python -m benchmarks.privacy.harmful_updates
"""

import itertools
import math
import secrets
from concurrent.futures import ProcessPoolExecutor

import numpy as np
from fedlap.aggregation.stripes import list_stripes

from benchmarks.privacy.parties import Parties
from fedlap.aggregation.masked_format import (
    BLINDING_WORD_COUNT,
    HEADER_SIZE_BYTES,
    PREFIX_SIZE_BYTES,
    count_rows,
)
from fedlap.codec.ring import gather_words, pack_words
from fedlap.protocol.job import JobSpec, create_descriptor
from fedlap.protocol.layout import BlockLayout, ModelLayout
from fedlap.protocol.privacy import ROW_PARAMETERS, STRIPE_COUNT, STRIPE_WIDTH

CLIENT_COUNT, ROUND_COUNT, STEP_COUNT, BATCH_SIZE, LEARNING_RATE, SEEDS = 99, 40, 20, 8, 3e-3, (1, 2, 3)
SHAPES = ((17, 64), (65, 16))  # The last row of each is the bias.
# A harmful masked update's RMS over the clipping limit. At 4, every value is at its own limit.
RMS_FACTORS = (2.0, 2.5, 3.0, 4.0)


def append_ones(values):
    return np.concatenate((values, np.ones((*values.shape[:-1], 1))), -1)


def run_model(blocks, inputs):
    hidden = np.tanh(append_ones(inputs) @ blocks[0])
    return hidden, append_ones(hidden) @ blocks[1] - inputs[..., ::-1]


def train_clients(blocks, block, generator):
    """Return each client's change of `block` after Adam steps on data of its own."""
    copies = [np.repeat(values[None], CLIENT_COUNT, 0) for values in blocks]
    first_moment = second_moment = 0.0
    for step in range(1, STEP_COUNT + 1):
        inputs = generator.standard_normal((CLIENT_COUNT, BATCH_SIZE, 16))
        hidden, errors = run_model(copies, inputs)
        if block == 0:
            hidden, errors = inputs, errors @ copies[1][:, :-1].mT * (1 - hidden**2)
        gradient = append_ones(hidden).mT @ errors
        first_moment = 0.9 * first_moment + 0.1 * gradient
        second_moment = 0.999 * second_moment + 0.001 * gradient**2
        scale = np.sqrt(second_moment / (1 - 0.999**step)) + 1e-8
        copies[block] -= LEARNING_RATE * first_moment / (1 - 0.9**step) / scale
    return (copies[block] - blocks[block]).reshape(CLIENT_COUNT, -1)


def encode_harmful_update(parties, terms, direction, rms_factor):
    job, masking = parties.job, parties.job.masking
    if masking is None:
        return parties.encode_update(
            terms, direction * 0.98 * job.max_update_rms / np.sqrt(np.mean(direction**2))
        )
    # A tiny clip_level removes the blinding, whose allowance then goes to the values.
    payload = parties.encode_update(terms, 0 * direction, clip_level=1e-6)
    rows = np.resize(
        np.pad(direction, (0, -direction.size % ROW_PARAMETERS)),
        (count_rows(direction.size), STRIPE_COUNT, STRIPE_WIDTH),
    )
    values = rows[:, list_stripes(terms.first_stripe, masking.max_stripes)].reshape(-1)
    levels = np.rint(values * rms_factor * masking.clip_level / np.sqrt(np.mean(values**2))).astype(np.int64)
    packed, bits = bytes(payload[PREFIX_SIZE_BYTES:]), masking.ring_bits
    words = gather_words(packed, np.arange(8 * len(packed) // bits), bits).astype(parties.scheme.sum_dtype)
    words[BLINDING_WORD_COUNT:][: levels.size] += levels.astype(words.dtype)
    return payload[:PREFIX_SIZE_BYTES] + pack_words(words, bits)


def create_payload(parties, terms, delta, attack, rms_factor):
    if attack == "random bytes":
        payload = parties.encode_update(terms, delta)
        offset = HEADER_SIZE_BYTES if parties.job.masking is None else PREFIX_SIZE_BYTES
        return payload[:offset] + secrets.token_bytes(len(payload) - offset)
    if attack == "honest":
        return parties.encode_update(terms, delta)
    return encode_harmful_update(
        parties, terms, -delta if attack == "sign-flipped" else 1 + 0 * delta, rms_factor
    )


def run_job(is_masked, attack, harmful_count, rms_factor, seed):
    """Return the final loss, and the share of the harmful updates that was refused."""
    generator = np.random.default_rng(seed)
    blocks = [generator.uniform(-1, 1, shape) / math.sqrt(shape[0] - 1) for shape in SHAPES]
    layouts = tuple(BlockLayout("block", values.size, ()) for values in blocks)
    spec = JobSpec(
        rounds=ROUND_COUNT,
        clients_per_round=CLIENT_COUNT,
        local_steps=STEP_COUNT,
        batch_size=BATCH_SIZE,
        learning_rate=LEARNING_RATE,
        secure_aggregation=is_masked,
    )
    parties, refused_count = (
        Parties(create_descriptor("job", spec, ModelLayout("", "bfloat16", 0.11, layouts))),
        0,
    )
    for number, block in enumerate(parties.job.schedule, start=1):
        updates = []
        for index, delta in enumerate(train_clients(blocks, block, generator)):
            terms = parties.get_terms(number, index)
            payload = create_payload(
                parties, terms, delta, attack if index < harmful_count else "honest", rms_factor
            )
            if contribution := parties.check_update(terms, payload):
                updates.append((payload, contribution))
        refused_count += CLIENT_COUNT - len(updates)
        blocks[block] += parties.release_mean(number, updates).reshape(SHAPES[block])
    errors = run_model(blocks, np.random.default_rng(0).standard_normal((4096, 16)))[1]
    return np.mean(errors**2), refused_count / max(harmful_count * ROUND_COUNT, 1)


def main() -> None:
    cases = [("honest", 0), ("random bytes", 1), *itertools.product(("sign-flipped", "constant"), (1, 5))]
    print("updates attack       clients  RMS factor  final loss (min-max of the seeds)  refused")
    with ProcessPoolExecutor(len(SEEDS)) as executor:
        for is_masked, (attack, count) in itertools.product((False, True), cases):
            has_factor = is_masked and attack in ("sign-flipped", "constant")
            for factor in RMS_FACTORS if has_factor else (math.nan,):
                runs = [executor.submit(run_job, is_masked, attack, count, factor, seed) for seed in SEEDS]
                losses, refused_shares = np.array([run.result() for run in runs]).T
                print(
                    f"{'masked' if is_masked else 'plain':7} {attack:12} {count:7} {factor:11.1f}  "
                    f"{losses.mean():.5f} ({losses.min():.5f}-{losses.max():.5f})",
                    f"{refused_shares.mean():16.0%}",
                    flush=True,
                )


if __name__ == "__main__":
    main()
