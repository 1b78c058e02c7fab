"""Writes the inputs of the rehearsals in docs/quality.md.

python -m benchmarks.quality DIALOGUES.json.gz DIRECTORY
"""

import gzip
import json
import random
import sys
from pathlib import Path

DEFAULT_MODEL = "HuggingFaceTB/SmolLM2-135M-Instruct"
COMMON_SETTINGS = f'model = "{DEFAULT_MODEL}"\nrounds = 300\nlocal_steps = 8\nmax_length = 128\n'
JOB_SETTINGS = {
    "main": "clients_per_round = 2000\nfleet_size = 20_000\nprivacy_epsilon = 8\n",
    "million": "clients_per_round = 6500\nfleet_size = 1_000_000\nprivacy_epsilon = 2\n",
    "reference": "clients_per_round = 2000\nprivacy_epsilon = inf\noverlap = false\nupload_bits = 16\n"
    'revision_precision = "full"\nserver_learning_rate = 1\n',
}
_HELD_OUT_CHATS_PER_SERVICE = 5


def encode_chats(chats, **fields):
    return "".join(json.dumps({"messages": messages} | fields) + "\n" for messages in chats).encode()


class Dialogues:
    """Reads gzipped JSON that maps each service's name to its chats, which are lists of messages."""

    def __init__(self, path):
        self._services = list(json.loads(gzip.decompress(path.read_bytes())).values())
        self.held_out_chats = [
            chats.pop() for chats in self._services for _ in range(_HELD_OUT_CHATS_PER_SERVICE)
        ]

    def list_clients(self, draw_chat_count):
        """Return disjoint lists of chats, each of one service."""
        clients, generator = [], random.Random(0)
        for chats in self._services:
            chats = generator.sample(chats, len(chats))
            while chats:
                count = draw_chat_count(generator)
                clients.append(chats[:count])
                del chats[:count]
        return generator.sample(clients, len(clients))


def write_inputs(dialogue_path, directory):
    dialogues = Dialogues(dialogue_path)
    directory.mkdir(exist_ok=True)
    (directory / "held_out.jsonl").write_bytes(encode_chats(dialogues.held_out_chats))
    for name, draw_chat_count in {
        "many_chats": lambda _: 60,
        "few_chats": lambda generator: max(round(13 * generator.lognormvariate(0, 1)), 1),
    }.items():
        clients = enumerate(dialogues.list_clients(draw_chat_count))
        content = b"".join(encode_chats(chats, client_id=str(index)) for index, chats in clients)
        (directory / f"{name}.jsonl").write_bytes(content)
    for name, settings in JOB_SETTINGS.items():
        (directory / f"{name}.toml").write_text(COMMON_SETTINGS + settings)


if __name__ == "__main__":
    write_inputs(*map(Path, sys.argv[1:]))
