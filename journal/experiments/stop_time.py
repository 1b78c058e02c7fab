"""Run the fleet model with another rule for the end of a client's training. See journal/idle-clients.md.

python journal/experiments/stop_time.py RULE [arguments of benchmarks.fleet_model]
"""

import math
import sys

from benchmarks.fleet_model.__main__ import main
from fedlap.client.state import pacing
from fedlap.simulation.fleet_model.client import Client

RULE = sys.argv.pop(1)
assert RULE in ("previous", "no_jitter", "until_base", "both", "smallest_width")
compute_shipped_time, continue_shipped_round = pacing.Pacer.compute_stop_time, Client._continue_round


def compute_stop_time(pacer, block, deadline, transfer_seconds):
    download_seconds = pacer._patch_size_bytes / (pacer.download_rate.bytes_per_second or math.inf)
    width = pacer._find_width(block, (transfer_seconds or 0.0) - download_seconds)
    stop_time = deadline - pacer._finish_seconds - pacer._estimate_delivery_seconds(block, width)
    latest_time = compute_shipped_time(pacer, block, deadline, None)
    padded_seconds = pacing.add_jitter(pacer.step_seconds, pacer._job.spec.local_steps)
    if RULE in ("no_jitter", "both"):
        stop_time += padded_seconds - pacer.step_seconds
    if RULE in ("until_base", "both") and transfer_seconds is not None:
        stop_time = max(stop_time, pacer.next_base_time + padded_seconds)
    return latest_time if RULE == "smallest_width" else min(stop_time, latest_time)


def continue_round(client, session, number, terms, step_count):
    service, base_time = client._service, client._usable_at
    if client._version < number - 1 and (previous := service.rounds.get(number - 1)):
        download_seconds = service.patch_bytes / client.profile.downlink_bytes_per_second
        base_time = previous.deadline + service._assumptions.commit_seconds + download_seconds
    client._pacer.next_base_time = base_time
    continue_shipped_round(client, session, number, terms, step_count)


pacing.Pacer.compute_stop_time, Client._continue_round = compute_stop_time, continue_round
main()
