"""CPU time of an aggregator per received update, for several variants of the data path side by side.

    python journal/experiments/aggregator/data_path.py SCENARIO product aiohttp [--set KEY=VALUE ...]

Each variant (see sitecustomize.py; join several with commas) is one aggregator of one simulation, so that
a busy machine affects them alike.
"""

import argparse
import collections
import os
import subprocess
import sys
from pathlib import Path

from fedlap.simulation.history import UploadAnswered
from fedlap.simulation.history_files import History
from fedlap.simulation.results import UsageSampled

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("scenario")
parser.add_argument("variants", nargs="+")
parser.add_argument("--output-dir", type=Path, default=Path("runs/data_path"))
arguments, options = parser.parse_known_args()
python_path = os.pathsep.join([str(Path(__file__).resolve().parent), os.environ.get("PYTHONPATH", "")])
command = [
    sys.executable,
    "-m",
    "fedlap",
    "simulate",
    arguments.scenario,
    "--output-dir",
    arguments.output_dir,
]
subprocess.run(
    [*command, f"--set=cluster.aggregators={len(arguments.variants)}", *options],
    env=os.environ | {"PYTHONPATH": python_path, "AGGREGATOR_VARIANTS": " ".join(arguments.variants)},
    check=True,
)
history = History(arguments.output_dir / "results")
uploads = [record for record in history.get_records(UploadAnswered) if record.status == "received"]
update_counts = collections.Counter(record.aggregator_id for record in uploads)
for number, variant in enumerate(arguments.variants, start=1):
    node_id = f"aggregator-{number}"
    samples = [
        sample.cpu_seconds
        for sample in history.get_records(UsageSampled)
        if sample.name == node_id and sample.time >= uploads[0].start_time - 2
    ]
    milliseconds = 1000 * (samples[-1] - samples[0]) / update_counts[node_id]
    print(f"{variant}: {milliseconds:.1f} ms per update, {update_counts[node_id]} updates")
