"""Screens update rules and server rates on a Llama model, with all clients of a round in one batch.

    screen.py MODEL_DIRECTORY EXAMPLES.pt THREAD_COUNT 'KEY=VALUE ...' ...

The keys are the fields of `Run`. It has no masking, rounding or grid. See journal/update-rule.md.
"""

import json
import math
import random
import sys
import time
import tomllib
from dataclasses import dataclass

import numpy as np
import torch
from safetensors.torch import load_file
from torch.nn import functional

KINDS = ("q", "k", "v", "o", "gate", "up", "down", "norm1", "norm2")
NAMES = (
    *(f"self_attn.{kind}_proj" for kind in "qkvo"),
    *(f"mlp.{kind}_proj" for kind in ("gate", "up", "down")),
    "input_layernorm",
    "post_attention_layernorm",
)
LAYER_COUNT, HEAD_SIZE, LENGTH, LEARNING_RATE = 30, 64, 128, 9.6e-4
DTYPE = torch.bfloat16 if torch.cpu.get_capabilities().get("avx512_bf16") else torch.float32


@dataclass
class Run:
    seed: int = 5
    passes: int = 10
    clients: int = 8
    steps: int = 8
    stripes: int = 11
    block_rate: float = 0.13
    """The server rate times the trained share."""
    noise: float = 25.3
    """The draws' deviation on the mean over the clipping RMS, if all values were trained. 0 only clips."""
    correlation: float = 0.8
    overlap: bool = True
    rule: str = "adam"
    """adam: the path. sum: a function of the summed gradient. studentised: over its steps' RMS."""
    beta1: float = 0.9
    local_rate: float = 1.0
    power: float = 0.5
    equalise_tensors: bool = False
    centring: float = 0.0
    """The share of the mean input that the gradient omits."""
    input_power: float = 0.0
    output_power: float = 0.0
    """Divide the gradient by this power of the RMS of each input and output feature."""
    token_power: float = 0.0
    """Divide each token's part of a matrix's gradient by this power of its norm."""
    probability_power: float = 0.0
    whitening: int = 0
    """Newton-Schulz iterations, as in Muon, which equalise the summed gradient's singular values."""
    value_limit: float = 4.0
    vector_rate: float = 0.1
    server_power: float = 0.0
    client_power: float = 0.0
    """The server's rate, and the client's update, fall with this power of the relative sensitivity."""
    max_factor: float = 1.0
    granularity: str = "tensor"
    """tensor, or value: a row's sensitivity times a column's."""
    damage: float = 0.0
    """Replaces block_rate by the rate at which the last version's noise is predicted to cost these nats."""


def normalise_rms(hidden, weight):
    values = hidden.float()
    return (values * torch.rsqrt(values.square().mean(-1, keepdim=True) + 1e-5)).to(DTYPE) * weight


def run_layer(hidden, weights, cosines, sines, project=functional.linear):
    def split_heads(values, is_rotated=True):
        values = values.unflatten(-1, (-1, HEAD_SIZE)).transpose(1, 2)
        first, second = values.chunk(2, -1)
        return values * cosines + torch.cat([-second, first], -1) * sines if is_rotated else values

    normed = normalise_rms(hidden, weights[7])
    query, key, value = (split_heads(project(normed, weights[index]), index < 2) for index in range(3))
    length = hidden.shape[1]
    scores = (query.reshape(len(hidden), 3, -1, HEAD_SIZE) @ key.transpose(2, 3)).unflatten(2, (3, length))
    is_future = torch.arange(length)[:, None] < torch.arange(length)
    probabilities = (scores.float() / 8).masked_fill(is_future, -1e30).softmax(-1).to(DTYPE)
    attended = (probabilities.flatten(2, 3) @ value).view(len(hidden), 9, length, HEAD_SIZE)
    hidden = hidden + project(attended.transpose(1, 2).flatten(2), weights[3])
    normed = normalise_rms(hidden, weights[8])
    return hidden + project(
        functional.silu(project(normed, weights[4])) * project(normed, weights[5]), weights[6]
    )


run_compiled_layer = torch.compile(run_layer, dynamic=False)


@torch.compile(dynamic=True)
def compute_logit_gradient(logits, labels, probability_power):
    log_probabilities = logits.float().log_softmax(1)
    is_label = torch.arange(logits.shape[1]) == labels[:, None]
    weights = (log_probabilities.gather(1, labels[:, None]) * probability_power).exp()
    return ((log_probabilities.exp() - is_label.float()) * weights).to(DTYPE)


def create_batch(examples, length=LENGTH):
    token_ids, is_target = (
        torch.zeros(len(examples), length + 1, dtype=torch.long),
        torch.zeros(len(examples), length + 1, dtype=torch.bool),
    )
    is_token = torch.zeros(len(examples), length, 1, dtype=DTYPE)
    for row, (ids, targets) in enumerate(examples):
        token_ids[row, : len(ids)], is_target[row, targets], is_token[row, 1 : len(ids) - 1] = (
            torch.tensor(ids),
            True,
            1,
        )
    return token_ids[:, :-1], is_target[:, 1:], token_ids[is_target], is_token


def whiten_matrices(matrices, iteration_count):
    is_tall = matrices.shape[1] > matrices.shape[2]
    wide = matrices.mT if is_tall else matrices
    wide = (wide / (wide.norm(dim=(1, 2), keepdim=True) + 1e-20)).to(DTYPE)
    for _ in range(iteration_count):
        gram = wide @ wide.mT
        wide = torch.baddbmm(
            wide, torch.baddbmm(gram, gram, gram, beta=-4.775, alpha=2.0315), wide, beta=3.4445
        )
    return wide.mT if is_tall else wide


class Model:
    def __init__(self, directory):
        tensors = {
            name: value.to(DTYPE) for name, value in load_file(f"{directory}/model.safetensors").items()
        }
        self.embedding, self.norm = tensors["model.embed_tokens.weight"], tensors["model.norm.weight"]
        self.layers = [
            [tensors[f"model.layers.{layer}.{name}.weight"] for name in NAMES] for layer in range(LAYER_COUNT)
        ]
        angles = (
            torch.arange(512)[:, None] * 100_000 ** (-torch.arange(0, HEAD_SIZE, 2) / HEAD_SIZE)
        ).repeat(1, 2)
        self.rotation = angles.cos().to(DTYPE), angles.sin().to(DTYPE)

    def run_layers(self, hidden, layers):
        function = run_compiled_layer if hidden.shape[:2] == (8, LENGTH) else run_layer
        rotation = [item[: hidden.shape[1]] for item in self.rotation]
        for weights in layers:
            hidden = function(hidden, weights, *rotation)
        return hidden

    def compute_logits(self, hidden, is_target):
        return functional.linear(normalise_rms(hidden[is_target], self.norm), self.embedding)

    def iterate_logits(self, examples):
        for start in range(0, len(examples), 8):
            part = examples[start : start + 8]
            token_ids, is_target, labels, _ = create_batch(part, max(LENGTH, *(len(ids) for ids, _ in part)))
            yield (
                self.compute_logits(
                    self.run_layers(self.embedding[token_ids], self.layers), is_target
                ).float(),
                labels,
            )

    def compute_loss(self, examples):
        total = sum(
            functional.cross_entropy(*item, reduction="sum") for item in self.iterate_logits(examples)
        )
        return total.item() / sum(len(targets) for _, targets in examples)

    def compute_drift(self, baseline, examples):
        pairs = zip(self.iterate_logits(examples), baseline.iterate_logits(examples), strict=True)
        total = sum(
            functional.kl_div(new.log_softmax(1), old.log_softmax(1), reduction="sum", log_target=True)
            for (new, _), (old, _) in pairs
        )
        return total.item() / sum(len(targets) for _, targets in examples)

    def compute_gradients(self, run, layer, weights, examples):
        """Return each client's gradients, and the same after the run's transformations."""
        token_ids, is_target, labels, is_token = create_batch(examples)
        hidden, products = self.run_layers(self.embedding[token_ids], self.layers[:layer]), []

        def project(inputs, weight):
            products.append((inputs.detach(), inputs @ weight.mT))
            return products[-1][1]

        vectors = [
            weight.expand(len(examples), -1)[:, None].clone().requires_grad_() for weight in weights[7:]
        ]
        hidden = run_layer(hidden, weights[:7] + vectors, *(item[:LENGTH] for item in self.rotation), project)
        logits = self.compute_logits(self.run_layers(hidden, self.layers[layer + 1 :]), is_target)
        logit_gradient = compute_logit_gradient(logits.detach(), labels, torch.tensor(run.probability_power))
        gradients = torch.autograd.grad(logits, [output for _, output in products] + vectors, logit_gradient)
        raw, transformed = [], []
        for (inputs, _), outputs in zip(products, gradients, strict=False):
            raw.append(outputs.mT @ inputs)
            if not (run.centring or run.input_power or run.output_power or run.token_power):
                transformed.append(raw[-1])
                continue
            inputs = (
                inputs
                - run.centring * (inputs * is_token).sum(1, keepdim=True) / is_token.sum(1, keepdim=True)
            ) * is_token
            inputs = inputs * (inputs.float().square().mean(1, keepdim=True) + 1e-12).pow(
                -run.input_power / 2
            ).to(DTYPE)
            outputs = outputs * (outputs.float().square().mean(1, keepdim=True) + 1e-20).pow(
                -run.output_power / 2
            ).to(DTYPE)
            norms = inputs.float().norm(dim=2, keepdim=True) * outputs.float().norm(dim=2, keepdim=True)
            outputs = outputs * (norms / norms.mean(1, keepdim=True) + 0.3).pow(-run.token_power).to(DTYPE)
            transformed.append(outputs.mT @ inputs)
        return raw + list(gradients[7:]), transformed + list(gradients[7:]), len(labels)


def measure_sensitivities(model, examples):
    """Return each value's Fisher information per token, as the product of its row's and column's means."""
    weights = [weight.requires_grad_() for layer in model.layers for weight in layer]
    squares, token_count = [torch.zeros(weight.shape) for weight in weights], 0
    torch.manual_seed(0)
    for example in examples:
        token_ids, is_target, _, _ = create_batch([example], len(example[0]))
        logits = model.compute_logits(
            model.run_layers(model.embedding[token_ids], model.layers), is_target
        ).float()
        loss = functional.cross_entropy(logits, logits.softmax(1).multinomial(1)[:, 0], reduction="sum")
        for total, gradient in zip(squares, torch.autograd.grad(loss, weights), strict=True):
            total += gradient.float().square()
        token_count += len(logits)
    values = [
        (item.mean(0) * item.mean(1, keepdim=True) / item.mean() if item.dim() > 1 else item) / token_count
        for item in squares
    ]
    return [values[start : start + 9] for start in range(0, len(values), 9)]


def list_trained_indices(sizes, stripe_count):
    runs = torch.arange(sum(sizes)) // 64
    return [part.nonzero()[:, 0] for part in ((159 * runs + runs // 256) % 256 < stripe_count).split(sizes)]


def train_clients(run, model, layer, indices, client_examples):
    """Return the clients' updates and gradients, the sum of their squares, and the token count."""
    base, counts = model.layers[layer], [len(item) for item in indices]

    def gather_values(tensors):
        return torch.cat(
            [
                tensor.flatten(1).index_select(1, index).float()
                for tensor, index in zip(tensors, indices, strict=True)
            ],
            1,
        )

    initial = gather_values([weight[None] for weight in base])
    delta, first, second, total, squares, raw_total, raw_squares = torch.zeros(
        7, len(client_examples), sum(counts)
    )
    is_moving = run.rule == "adam" or run.local_rate > 0
    weights = [weight.expand(len(delta), *weight.shape).clone() for weight in base] if is_moving else base
    dense, token_count = [0] * 9, 0
    for step, examples in enumerate(zip(*client_examples, strict=True), 1):
        raw, transformed, count = model.compute_gradients(run, layer, weights, examples)
        raw_gradient = gather_values(raw)
        gradient = raw_gradient if raw[0] is transformed[0] else gather_values(transformed)
        raw_total += raw_gradient
        raw_squares.addcmul_(raw_gradient, raw_gradient)
        total += gradient
        squares.addcmul_(gradient, gradient)
        token_count += count
        if run.whitening:
            dense = [old + new.float() for old, new in zip(dense, transformed, strict=True)]
        if is_moving:
            first.lerp_(gradient, 1 - run.beta1)
            second.mul_(0.999).addcmul_(gradient, gradient, value=0.001)
            rate = LEARNING_RATE * run.local_rate / (1 - run.beta1**step)
            delta.addcdiv_(first, (second / (1 - 0.999**step)).sqrt_().add_(1e-8), value=-rate)
            for weight, index, values in zip(
                weights, indices, (initial + delta).to(DTYPE).split(counts, 1), strict=True
            ):
                weight.flatten(1).index_copy_(1, index, values)
    if run.whitening:
        total = gather_values([whiten_matrices(item, run.whitening) for item in dense[:7]] + dense[7:])
    if run.rule == "sum":
        delta = -total.sign() * total.abs() ** run.power
    elif run.rule == "studentised":
        delta = -total / (squares + 1e-20) ** ((1 - run.power) / 2)
    for part in delta.split(counts, 1) if run.equalise_tensors else ():
        part /= part.square().mean(1, keepdim=True).sqrt() + 1e-20
    return delta, raw_total, raw_squares.sum(0), token_count


def run_job(text, directory, data):
    run, (services, held_out, replies) = Run(**tomllib.loads("\n".join(text.split()))), data
    model, generator = Model(directory), random.Random(run.seed)
    order = random.Random(run.seed).sample(range(LAYER_COUNT), LAYER_COUNT)
    indices = list_trained_indices([weight.numel() for weight in model.layers[0]], run.stripes)
    counts, share = [len(item) for item in indices], run.stripes / 256
    masters = [
        torch.cat([weight.flatten()[index].float() for weight, index in zip(layer, indices, strict=True)])
        for layer in model.layers
    ]
    clip_rms = 1.3 * LEARNING_RATE * math.sqrt(run.steps) * (0.8 if run.noise else 1.25)
    layers = measure_sensitivities(Model(directory), replies[:16])

    def gather_sensitivities(is_by_tensor):
        parts = [
            (item.mean().expand(len(index)) if is_by_tensor else item.flatten()[index])
            for layer in layers
            for item, index in zip(layer, indices, strict=True)
        ]
        return torch.cat(parts).view(LAYER_COUNT, -1)

    relative = gather_sensitivities(run.granularity == "tensor")
    relative /= relative.median()
    rates, client_factors = (
        relative.pow(-power).clamp(max=run.max_factor) for power in (run.server_power, run.client_power)
    )
    rates[:, sum(counts[:7]) :] *= run.vector_rate
    variance = 1 + (run.passes - 1) * (1 - run.correlation) / (1 + run.correlation)
    unit_damage = (
        (rates.square() * gather_sensitivities(False)).sum().item()
        / share
        * variance
        * (run.noise * clip_rms) ** 2
        / 2
    )
    block_rate = math.sqrt(run.damage / unit_damage) if run.damage else run.block_rate
    rates *= block_rate / share
    print(
        f"# block_rate {block_rate:.3f}, damage {unit_damage * block_rate**2:.3f}",
        file=sys.stderr,
        flush=True,
    )
    signals, damages = torch.zeros(2, run.passes, LAYER_COUNT, 9)
    start_seconds, losses, pending = time.time(), {}, []

    def draw_examples():
        chats = generator.choices(services, [len(item) for item in services])[0]
        return [generator.choice(chat) for chat in generator.choices(chats, k=run.steps)]

    def draw_noise(layer, pass_index):
        return torch.from_numpy(
            np.random.default_rng([run.seed, layer, pass_index]).standard_normal(sum(counts), np.float32)
        )

    def write_pending():
        while pending:
            layer = pending.pop()
            for weight, index, values in zip(
                model.layers[layer], indices, masters[layer].split(counts), strict=True
            ):
                weight.view(-1)[index] = values.to(DTYPE)

    for number in range(run.passes * LAYER_COUNT):
        pass_index, layer = number // LAYER_COUNT, order[number % LAYER_COUNT]
        groups = [
            train_clients(
                run, model, layer, indices, [draw_examples() for _ in range(min(8, run.clients - first))]
            )
            for first in range(0, run.clients, 8)
        ]
        updates, gradients = (torch.cat([group[index] for group in groups]) for index in (0, 1))
        updates *= client_factors[layer]
        factors = clip_rms / updates.square().mean(1, keepdim=True).sqrt()
        updates *= factors if run.noise or run.rule != "adam" else factors.clamp(max=1)
        mean = updates.clamp_(-run.value_limit * clip_rms, run.value_limit * clip_rms).mean(0)
        token_count = sum(group[3] for group in groups)
        # Each client's gradient against the other clients' updates: an estimate for a large cohort.
        products = (
            -(gradients * (mean * run.clients - updates)).sum(0) / (run.clients - 1) / token_count / share
        )
        signals[pass_index, layer] = torch.stack([part.sum() for part in products.split(counts)])
        damages[pass_index, layer] = (
            torch.stack([part.sum() for part in sum(group[2] for group in groups).split(counts)])
            / token_count
            / share
        )
        if run.noise:
            weight = 1 / math.sqrt(1 - run.correlation**2)
            noise = draw_noise(layer, pass_index) * (weight if pass_index < run.passes - 1 else 1)
            if pass_index:
                noise -= run.correlation * weight * draw_noise(layer, pass_index - 1)
            mean += noise * (run.noise * math.sqrt(share) * clip_rms)
        write_pending()
        masters[layer] += mean * rates[layer]
        pending.append(layer)
        if not run.overlap:
            write_pending()
        if number + 1 in (60, 150, run.passes * LAYER_COUNT):
            write_pending()
            losses[number + 1] = round(model.compute_loss(held_out), 4)
            print(f"# {text} {losses} {time.time() - start_seconds:.0f} s", file=sys.stderr, flush=True)
        elif number in (0, 5):
            print(f"# round {number + 1} {time.time() - start_seconds:.0f} s", file=sys.stderr, flush=True)
    drift = round(model.compute_drift(Model(directory), replies), 3)
    result = {
        "run": text,
        "losses": losses,
        "drift": drift,
        "block_rate": round(block_rate, 3),
        "seconds": round(time.time() - start_seconds),
    }
    print(json.dumps(result | {"signals": signals.tolist(), "damages": damages.tolist()}), flush=True)


if __name__ == "__main__":
    torch.set_num_threads(int(sys.argv[3]))
    for run_text in sys.argv[4:]:
        run_job(run_text, sys.argv[1], torch.load(sys.argv[2], weights_only=False))
