"""Compare the gain on held-out replies of trained chats with the gain on held-out chats.

Usage: python held_out_unit.py CHATS.jsonl SIDE, for SIDE 0 and 1. The two runs train opposite halves of the
chats, so that the same replies are measured once in each role. See journal/held-out-choice.md.
"""

import json
import random
import sys
from pathlib import Path

import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

MODEL = "HuggingFaceTB/SmolLM2-135M-Instruct"
CONTEXT, TRAINED, HELD_OUT = range(3)
tokenizer, generator = AutoTokenizer.from_pretrained(MODEL), random.Random(0)
model = AutoModelForCausalLM.from_pretrained(MODEL, dtype=torch.float32).requires_grad_(False)


def encode_chat(line):
    token_ids, kinds = [], []
    for message in json.loads(line)["messages"]:
        header = tokenizer.encode(f"\n<|im_start|>{message['role']}\n")
        content = tokenizer.encode(f"{message['content']}<|im_end|>")
        kind = CONTEXT if message["role"] != "assistant" else TRAINED + (generator.random() < 0.1)
        token_ids += header + content
        kinds += [CONTEXT] * len(header) + [kind] * len(content)
    return torch.tensor(token_ids[:384]), torch.tensor(kinds[:384])


def compute_losses(token_ids, kinds, kind):
    with torch.autocast("cpu"):
        logits = model.lm_head(model.model(token_ids[None])[0][0, :-1][kinds[1:] == kind])
    return torch.nn.functional.cross_entropy(logits.float(), token_ids[kinds == kind], reduction="none")


@torch.no_grad()
def evaluate_chats(chats):
    return torch.cat([compute_losses(*chat, HELD_OUT) for chat in chats if HELD_OUT in chat[1]]).mean().item()


chats = list(map(encode_chat, generator.sample(Path(sys.argv[1]).read_text().splitlines(), 200)))
trained, untrained = chats[int(sys.argv[2]) :: 2], chats[1 - int(sys.argv[2]) :: 2]
optimizer = torch.optim.Adam(model.model.layers[18:].requires_grad_().parameters(), 3e-4)
initial_losses = [evaluate_chats(part) for part in (trained, untrained)]
for epoch in range(1, 5):
    for chat in trained:
        optimizer.zero_grad()
        compute_losses(*chat, TRAINED).mean().backward()
        optimizer.step()
    parts = zip(initial_losses, (trained, untrained), strict=True)
    print(epoch, [round(loss - evaluate_chats(part), 3) for loss, part in parts], flush=True)
