"""Train three layers of a real model on 8 clients each, and save the blocks and the clients' deltas.

Usage: python record_real_updates.py CHATS.jsonl OUTPUT.npz
"""

import json
import sys
from collections import defaultdict
from pathlib import Path

import numpy as np
import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

MODEL = "HuggingFaceTB/SmolLM2-135M-Instruct"
LAYERS = (2, 15, 28)
CLIENT_COUNT, STEP_COUNT, TOKEN_COUNT, LEARNING_RATE = 8, 3, 64, 1e-3

tokenizer = AutoTokenizer.from_pretrained(MODEL)
model = AutoModelForCausalLM.from_pretrained(MODEL, dtype=torch.float32).requires_grad_(False)
chats = defaultdict(list)
for line in Path(sys.argv[1]).read_bytes().splitlines():
    record = json.loads(line)
    chats[record["client_id"]].append(record["messages"])
clients = [client for client in chats.values() if len(client) >= STEP_COUNT][:CLIENT_COUNT]
arrays = {}
for layer in LAYERS:
    parameters = list(model.model.layers[layer].requires_grad_(True).parameters())
    block = torch.nn.utils.parameters_to_vector(parameters).detach()
    deltas = []
    for client in clients:
        optimiser = torch.optim.Adam(parameters, lr=LEARNING_RATE)
        for messages in client[:STEP_COUNT]:
            text = tokenizer.apply_chat_template(messages, tokenize=False)
            tokens = tokenizer(text, return_tensors="pt").input_ids[:, -TOKEN_COUNT:]
            model(tokens, labels=tokens).loss.backward()
            optimiser.step()
            optimiser.zero_grad()
        deltas.append((torch.nn.utils.parameters_to_vector(parameters).detach() - block).numpy())
        torch.nn.utils.vector_to_parameters(block.clone(), parameters)
    model.requires_grad_(False)
    arrays[f"block_{layer}"], arrays[f"deltas_{layer}"] = block.numpy(), np.stack(deltas)
np.savez(sys.argv[2], **arrays)
