"""Writes the examples that screen.py reads: tokenise.py DIALOGUES.json.gz MODEL_DIRECTORY OUTPUT.pt"""

import gzip
import json
import sys
import tempfile
from pathlib import Path

import torch

from fedlap.training.chats.files import read_chats
from fedlap.training.evaluation.drift import record_baseline
from fedlap.training.evaluation.general_prompts import GENERAL_PROMPTS
from fedlap.training.pytorch.causal_model import load_causal_model, load_encoder


def encode_dialogues(encoder, dialogues):
    with tempfile.NamedTemporaryFile("w", suffix=".jsonl") as file:
        file.writelines(json.dumps({"messages": messages}) + "\n" for messages in dialogues)
        file.flush()
        return [
            [convert_example(item) for item in encoder.encode_chats([chat])]
            for chat in read_chats(Path(file.name))
        ]


def convert_example(example):
    return example.token_ids.tolist(), example.target_positions.tolist()


if __name__ == "__main__":
    dialogue_path, model_directory, output_path = map(Path, sys.argv[1:])
    encoder = load_encoder(model_directory, 128)
    services = [
        encode_dialogues(encoder, items)
        for items in json.loads(gzip.decompress(dialogue_path.read_bytes())).values()
    ]
    held_out = [example for chats in services for _ in range(5) for example in chats.pop()]
    baseline = record_baseline(load_causal_model(model_directory, torch.bfloat16), encoder, GENERAL_PROMPTS)
    torch.save(
        (services, held_out, [convert_example(reply.example) for reply in baseline.replies]), output_path
    )
