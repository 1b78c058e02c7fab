"""Final loss of examples/custom_trainer.py's regression, in NumPy, with harmful clients among 99.

python -m benchmarks.privacy.harmful_updates
"""

import itertools
import math
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from benchmarks.privacy.parties import Parties, plan_masking
from fedlap.aggregation.masking.masked_format import FIRST_VALUE_SUM, InvalidUpdateError, MaskedHeader
from fedlap.codec.stripes import get_block_values
from fedlap.protocol.job import JobSpec, create_descriptor
from fedlap.protocol.layout import BlockLayout, ModelLayout
from fedlap.protocol.privacy import FULL_NORM_FACTOR

CLIENT_COUNT, ROUND_COUNT, STEP_COUNT, BATCH_SIZE, LEARNING_RATE, SEEDS = 99, 40, 20, 8, 3e-3, (1, 2, 3)
SHAPES = ((17, 64), (65, 16))  # The last row of each is the bias.
# A harmful update's RMS, over the limit of an honest one.
RMS_FACTORS = (0.9, 1.0, 1.3)
SCHEMES = {
    "no noise": {},
    "epsilon 8": {"privacy_epsilon": 8, "fleet_size": 10 * CLIENT_COUNT},
}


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


def encode_harmful_update(parties, number, direction, rms_factor, generator):
    job, direction = parties.job, direction / np.sqrt(np.mean(direction**2))
    payload = parties.encode_update(number, 0 * direction, generator, FULL_NORM_FACTOR)
    values = get_block_values(job, job.get_block(number)).arrange_for_upload(direction, job.stripe_count)
    levels = np.trunc(values * rms_factor * job.masking.clip_level).astype(np.int64)
    return parties.replace_words(payload, np.concatenate((np.zeros(FIRST_VALUE_SUM, np.int64), levels)))


def create_payload(parties, number, delta, attack, rms_factor, generator):
    if attack in ("sign-flipped", "constant"):
        direction = -delta if attack == "sign-flipped" else np.ones_like(delta)
        return encode_harmful_update(parties, number, direction, rms_factor, generator)
    payload = parties.encode_update(number, delta, generator)
    if attack == "random bytes":
        words = generator.integers(0, 2**32, MaskedHeader.parse(payload).sum_count)
        words[:FIRST_VALUE_SUM] = 0
        return parties.replace_words(payload, words)
    return payload


def is_accepted(parties, number, payload, generator):
    try:
        parties.validate_update(number, payload)
    except InvalidUpdateError:
        return False
    return parties.has_valid_proof(payload, generator)


def run_job(scheme, attack, harmful_count, rms_factor, seed):
    """Return the final loss, and the share of the harmful updates that was refused."""
    generator = np.random.default_rng(seed)
    blocks = [generator.uniform(-1, 1, shape) / math.sqrt(shape[0] - 1) for shape in SHAPES]
    layouts = tuple(BlockLayout("block", values.size, ()) for values in blocks)
    spec = JobSpec(
        seed=seed,
        rounds=ROUND_COUNT,
        clients_per_round=CLIENT_COUNT,
        local_steps=STEP_COUNT,
        batch_size=BATCH_SIZE,
        learning_rate=LEARNING_RATE,
        **SCHEMES[scheme],
    )
    job = plan_masking(create_descriptor("job", spec, ModelLayout("", "bfloat16", 0.11, layouts)))
    parties, refused_count = Parties(job), 0
    for number, block in enumerate(job.schedule, start=1):
        payloads = [
            create_payload(
                parties, number, delta, attack if index < harmful_count else "honest", rms_factor, generator
            )
            for index, delta in enumerate(train_clients(blocks, block, generator))
        ]
        payloads = [payload for payload in payloads if is_accepted(parties, number, payload, generator)]
        refused_count += CLIENT_COUNT - len(payloads)
        mean = parties.release_mean(number, payloads, len(payloads))
        blocks[block] += job.server_learning_rate * mean.reshape(SHAPES[block])
    errors = run_model(blocks, np.random.default_rng(0).standard_normal((4096, 16)))[1]
    return np.mean(errors**2), refused_count / max(harmful_count * ROUND_COUNT, 1)


def main() -> None:
    cases = [("honest", 0), ("random bytes", 1), *itertools.product(("sign-flipped", "constant"), (1, 5))]
    print("updates   attack       clients  RMS factor  final loss (min-max of the seeds)  refused")
    with ProcessPoolExecutor(len(SEEDS)) as executor:
        for scheme, (attack, count) in itertools.product(SCHEMES, cases):
            has_factor = attack in ("sign-flipped", "constant")
            for factor in RMS_FACTORS if has_factor else (math.nan,):
                runs = [executor.submit(run_job, scheme, attack, count, factor, seed) for seed in SEEDS]
                losses, refused_shares = np.array([run.result() for run in runs]).T
                print(
                    f"{scheme:9} {attack:12} {count:7} {factor:11.2f}  "
                    f"{losses.mean():.5f} ({losses.min():.5f}-{losses.max():.5f})",
                    f"{refused_shares.mean():16.0%}",
                    flush=True,
                )


if __name__ == "__main__":
    main()
