"""A Flower server or client: stock FedAvg of one float16 block over the gRPC API, without TLS.

Runs in Flower's virtual environment, and imports nothing of fedlap.
Usage: python flower_node.py server|client SETTINGS_JSON
"""

import json
import resource
import sys
import time
from types import SimpleNamespace

import flwr
import numpy as np


class MeasuredFedAvg(flwr.server.strategy.FedAvg):
    """Samples the server's usage before the first round and after each round."""

    def __init__(self, client_count: int, block: np.ndarray) -> None:
        super().__init__(
            fraction_evaluate=0.0,
            min_fit_clients=client_count,
            min_available_clients=client_count,
            accept_failures=False,
            initial_parameters=flwr.common.ndarrays_to_parameters([block]),
        )
        self.samples = []

    def configure_fit(self, server_round, parameters, client_manager):
        instructions = super().configure_fit(server_round, parameters, client_manager)
        if server_round == 1:
            self._take_sample(update_count=0)
        return instructions

    def aggregate_fit(self, server_round, results, failures):
        aggregate = super().aggregate_fit(server_round, results, failures)
        self._take_sample(len(results))
        return aggregate

    def _take_sample(self, update_count: int) -> None:
        self.samples.append(
            {
                "time": time.monotonic(),
                "cpu_seconds": time.process_time(),
                "peak_rss_bytes": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024,
                "update_count": update_count,
            }
        )


class SleepingClient(flwr.client.NumPyClient):
    """Emulates training as fedlap's synthetic phones do. Preparing the result counts toward the time."""

    def __init__(self, train_seconds: float) -> None:
        self._train_seconds = train_seconds

    def fit(self, parameters, config):
        end_time = time.monotonic() + self._train_seconds
        mantissa_noise = np.random.default_rng().integers(16, size=parameters[0].size, dtype=np.uint16)
        trained_block = (parameters[0].view(np.uint16) ^ mantissa_noise).view(np.float16)
        time.sleep(max(end_time - time.monotonic(), 0))
        return [trained_block], 1, {}


def run_server(settings: SimpleNamespace) -> None:
    # Normal numbers near 0.5 stay normal after weighting: subnormal ones would slow NumPy's float16 loops.
    bit_patterns = np.random.default_rng(1).integers(0x3800, 0x3C00, settings.parameter_count, np.uint16)
    strategy = MeasuredFedAvg(settings.client_count, bit_patterns.view(np.float16))
    del bit_patterns
    config = flwr.server.ServerConfig(num_rounds=settings.rounds)
    flwr.server.start_server(server_address=settings.address, config=config, strategy=strategy)
    with open(settings.sample_path, "w") as sample_file:
        json.dump(strategy.samples, sample_file)


def run_client(settings: SimpleNamespace) -> None:
    client = SleepingClient(settings.train_seconds).to_client()
    flwr.client.start_client(server_address=settings.address, client=client, insecure=True)


if __name__ == "__main__":
    {"server": run_server, "client": run_client}[sys.argv[1]](SimpleNamespace(**json.loads(sys.argv[2])))
