"""Rehearses 300 rounds of 6,500 phones at epsilon 2 with harmful clients, on the same honest clients.

python -m journal.experiments.harmful_rehearsal INPUT_DIRECTORY HARMFUL_SHARE dense|sparse
INPUT_DIRECTORY is the output of `python -m benchmarks.quality`.
"""

import fcntl
import json
import pickle
import random
import sys
import types
from pathlib import Path

from fedlap.rehearsal import run
from fedlap.rehearsal.participation import simulate_participation


class PairedRandom(random.Random):
    """Also draws the harmful client, so that a run without one trains the same honest clients."""

    def sample(self, population, count):
        result = super().sample(population, count)
        self.choice(population)
        return result


def main():
    directory, harmful_share, harmful_update = Path(sys.argv[1]), float(sys.argv[2]), sys.argv[3]

    def load_participation(job, *arguments):
        """It does not depend on the harmful clients, and takes minutes to compute."""
        print(job.masking, flush=True)
        with (directory / "participation.pickle").open("a+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            if not file.seek(0, 2):
                file.write(pickle.dumps(simulate_participation(job, *arguments)))
            file.seek(0)
            return pickle.load(file)

    run.simulate_participation = load_participation
    if not harmful_share:
        run.random = types.SimpleNamespace(Random=PairedRandom)
    (result,) = run.rehearse_job(
        directory / "million.toml",
        directory / "many_chats.jsonl",
        eval_path=directory / "held_out.jsonl",
        overrides={
            "harmful_share": harmful_share,
            "harmful_update": harmful_update,
            "trained_clients": 2,
            "evaluation_count": 5,
            "block_parameters": 100_000_000,
        },
        process_count=1,
        report_progress=lambda stage, count, _: count % 10 == 0 and print(count, stage, flush=True),
    )
    print(json.dumps([(point.round, point.loss) for point in result.curve]))


if __name__ == "__main__":
    main()
