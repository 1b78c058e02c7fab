"""Held-out loss of a small plain job under each memorisation guard. See journal/overfitting.md.

    python journal/experiments/training/stateless_guards.py TRAIN.jsonl EVAL.jsonl GUARD:CLIENTS:CHATS...

It needs the package of commit 41b05ef or later. Updates are averaged without compression or overlap.
"""

import sys
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np
import torch
from huggingface_hub import snapshot_download
from transformers import AutoModelForCausalLM

from fedlap.training.chats.files import read_chats
from fedlap.training.pytorch.causal_model import load_encoder
from fedlap.training.pytorch.loss import compute_loss_sums, compute_mean_loss

ROUND_COUNT, STEP_COUNT, LEARNING_RATE = 24, 8, 5.5e-4


class Client:
    def __init__(self, guard, examples, held_out, model):
        self.guard, self.examples, self.held_out = guard, examples, held_out
        self.draw_counts, self.baselines, self.held_out_loss = Counter(), {}, 1.0
        self.evaluate_model(model)
        if guard.startswith("reference"):
            self.baselines = {
                item.key: compute_loss_sums(model, [item])[0] / self.held_out_loss for item in examples
            }

    def evaluate_model(self, model):
        if self.guard in ("first", "reference"):  # With "-alone" the client has no held-out chat.
            self.held_out_loss = compute_mean_loss(model, [self.held_out])

    def compute_step_factor(self, example, loss):
        self.draw_counts[example.key] += 1
        name, *values = self.guard.split(",")
        if name in ("draws", "gap"):
            factor = min(float(values[0]) / self.draw_counts[example.key], 1) ** float(values[1])
            ratio = loss / len(example.target_positions) / (0.9 * self.held_out_loss)
            return factor if name == "draws" else max(factor, min(ratio, 1) ** 12)
        baseline = self.held_out_loss * self.baselines.setdefault(example.key, loss / self.held_out_loss)
        is_exempt = name == "none" or self.draw_counts[example.key] == 1
        return 1.0 if is_exempt else min(loss / (0.9 * baseline), 1) ** 12

    def train_block(self, model, parameters, master, generator):
        if self.guard.startswith("gap"):
            write_values(parameters, master)
            with torch.no_grad():
                self.held_out_loss = compute_mean_loss(model, [self.held_out])
        values = [item.clone() for item in master]
        optimiser = torch.optim.Adam(values, fused=True)
        order = sorted(self.examples, key=lambda item: (self.draw_counts[item.key], generator.random()))
        for example in order[:STEP_COUNT]:
            write_values(parameters, values)
            [loss] = compute_loss_sums(model, [example])
            for value, parameter in zip(values, parameters, strict=True):
                value.grad, parameter.grad = parameter.grad.float(), None
            optimiser.param_groups[0]["lr"] = LEARNING_RATE * self.compute_step_factor(example, loss)
            optimiser.step()
        return values


def write_values(parameters, values):
    for parameter, value in zip(parameters, values, strict=True):
        parameter.data.copy_(value)


def run_job(train_path, eval_path, guard, client_count, chat_count):
    patterns = ["*.json", "*.txt", "model.safetensors"]
    directory = Path(snapshot_download("distilbert/distilgpt2", allow_patterns=patterns))
    model = AutoModelForCausalLM.from_pretrained(directory, dtype=torch.bfloat16, attn_implementation="eager")
    encoder, chats = load_encoder(directory, 128), defaultdict(list)
    model.requires_grad_(False)
    for chat in read_chats(train_path):
        chats[chat.client_id].append(chat)
    clients = [
        Client(
            guard, list(encoder.encode_chats(own[:chat_count])), next(encoder.encode_chats(own[-1:])), model
        )
        for own in list(chats.values())[:client_count]
    ]
    generator, blocks = np.random.default_rng(0), model.transformer.h
    masters = [[item.float() for item in block.parameters()] for block in blocks]
    order, losses = generator.permutation(len(blocks)), []
    eval_examples = list(encoder.encode_chats(read_chats(eval_path)[::4]))
    for index in range(ROUND_COUNT):
        block = order[index % len(order)]
        parameters = list(blocks[block].requires_grad_().parameters())
        results = [client.train_block(model, parameters, masters[block], generator) for client in clients]
        masters[block] = [sum(values) / client_count for values in zip(*results, strict=True)]
        write_values(parameters, masters[block])
        model.requires_grad_(False)
        for client in clients if index % 5 == 4 else ():
            client.evaluate_model(model)
        if index % 12 == 11:
            losses.append(round(compute_mean_loss(model, eval_examples), 3))
    return losses


if __name__ == "__main__":
    torch.set_num_threads(1)
    for run in sys.argv[3:]:
        guard, *counts = run.split(":")
        print(run, run_job(Path(sys.argv[1]), Path(sys.argv[2]), guard, *map(int, counts)), flush=True)
