"""Step time and peak resident memory of the shipped trainer.

    python benchmarks/training_step.py create llama-3b --gguf llama-3b.gguf  # 6.4 + 1.8 GB of random weights
    python benchmarks/training_step.py import llama-3b.gguf store            # or a hub name or directory
    python benchmarks/training_step.py run store --blocks 0 14 27
    python benchmarks/training_step.py compare store --json                  # or a model to import

Both train the stripes of a private job with 2,000 clients a round. `run` prints one line of JSON per block.
`compare` times the engine, PyTorch and, if it is installed, PEFT. docs/engine.md explains its figures.
"""

import argparse
import json
import random
import resource
import statistics
import sys
import tempfile
import time
from pathlib import Path

import msgspec
import torch
import transformers
from safetensors.torch import save_file
from step_comparison import compare_backends
from step_worker import StoredJob

from fedlap.model.importer import import_checkpoint
from fedlap.storage.blobs import BlobStore
from fedlap.training.backend_choice import BackendOptions
from fedlap.training.trainer import ChatTrainer

CAPABILITIES = {
    "arm": {"architecture": "arm64"},
    "arm-bf16": {"architecture": "arm64", "bf16": True},
}
TOKENIZER_NAME = "HuggingFaceTB/SmolLM2-135M-Instruct"
TEMPLATE_TOKENS = 33
WORDS = ("the", "of", "and", "to", "in", "is", "you", "that", "it", "he", "was", "for", "on", "are", "as")
# The sizes of Llama 3.2 3B, Granite 3.1 3B-A800M, Mamba-2 2.7B, Mamba 2.8B and Gemma 2 2B.
LAYOUTS = {
    "llama": {"vocab_size": 128_256, "hidden_size": 3072, "intermediate_size": 8192, "num_hidden_layers": 28}
    | {"num_attention_heads": 24, "num_key_value_heads": 8},
    "granitemoe": {
        "vocab_size": 49_152,
        "hidden_size": 1536,
        "intermediate_size": 512,
        "num_hidden_layers": 32,
    }
    | {
        "num_attention_heads": 24,
        "num_key_value_heads": 8,
        "num_local_experts": 40,
        "num_experts_per_tok": 8,
    },
    "mamba2": {
        "vocab_size": 50_288,
        "hidden_size": 2560,
        "num_hidden_layers": 64,
        "num_heads": 80,
        "n_groups": 1,
    },
    "mamba": {"vocab_size": 50_280, "hidden_size": 2560, "num_hidden_layers": 64},
    "gemma2": {},
}


def create_checkpoint(directory: Path, model_type: str) -> None:
    """Save random weights, one shard per layer, with an extension of the tokenizer of SmolLM2."""
    config = transformers.AutoConfig.for_model(
        model_type, tie_word_embeddings=True, dtype="bfloat16", **LAYOUTS[model_type]
    )
    config.save_pretrained(directory)
    with torch.device("meta"):
        model = transformers.AutoModelForCausalLM.from_config(config)
    shapes = {name: parameter.shape for name, parameter in model.named_parameters()}
    weight_map = {
        name: f"model-{name.split('.')[2] if 'layers' in name else 'other'}.safetensors" for name in shapes
    }
    torch.manual_seed(0)
    for shard in dict.fromkeys(weight_map.values()):
        tensors = {
            name: (torch.randn(shape).mul_(0.02) if len(shape) > 1 else torch.ones(shape)).bfloat16()
            for name, shape in shapes.items()
            if weight_map[name] == shard
        }
        save_file(tensors, directory / shard)
    (directory / "model.safetensors.index.json").write_text(json.dumps({"weight_map": weight_map}))
    transformers.AutoTokenizer.from_pretrained(TOKENIZER_NAME).save_pretrained(directory)
    extend_tokenizer(directory / "tokenizer.json", config.vocab_size)


def extend_tokenizer(path: Path, vocabulary_size: int) -> None:
    """Add tokens until the tokenizer needs the memory of a real one. Like Llama 3's, each has every merge."""
    settings, generator = json.loads(path.read_text()), random.Random(0)
    vocabulary, merges = settings["model"]["vocab"], settings["model"]["merges"]
    words = [token for token in vocabulary if token.isascii() and token.isalpha() and len(token) < 4]
    while len(vocabulary) < vocabulary_size:
        if (token := "".join(generator.choices(words, k=2))) not in vocabulary:
            splits = ([token[:index], token[index:]] for index in range(1, len(token)))
            merges += [split for split in splits if all(part in vocabulary for part in split)]
            vocabulary[token] = len(vocabulary)
    path.write_text(json.dumps(settings))


def import_model(model: str, directory: Path) -> None:
    store = BlobStore(directory / "blobs", is_durable=False)
    imported = import_checkpoint(model, store.write_chunks)
    for asset in imported.layout.stored_assets:
        (directory / asset.file_name).symlink_to(store.get_path(asset.digest).resolve())
    (directory / "imported.json").write_bytes(msgspec.json.encode(imported))


def write_chats(path: Path, token_count: int, chat_count: int) -> None:
    """Write chats that nearly fill one window of `token_count` tokens each, nearly all of them targets."""
    generator = random.Random(0)
    with path.open("w") as file:
        for index in range(chat_count):
            # Every length needs its own kernels.
            reply = " ".join(
                generator.choices(WORDS, k=token_count - TEMPLATE_TOKENS - index % (token_count // 16))
            )
            messages = [{"role": "user", "content": "the"}, {"role": "assistant", "content": reply}]
            print(json.dumps({"messages": messages}), file=file)


def run_steps(arguments: argparse.Namespace, chat_path: Path) -> None:
    if arguments.cpu:
        torch.cpu.get_capabilities = lambda: CAPABILITIES[arguments.cpu]
    settings = {"max_length": arguments.tokens, "batch_size": arguments.batch_size}
    stored = StoredJob(arguments.store, chat_path.parent, arguments.dense, **settings)
    trainer = ChatTrainer(chat_path, None, None, BackendOptions(arguments.backend, arguments.threads))
    trainer.load_model(stored.job, arguments.store, stored.open_revision)
    for block in arguments.blocks:
        trainer.start_round(block, seed=0)
        seconds, cpu_seconds = [], []
        for _ in range(1 + arguments.steps):
            start, cpu_start = time.perf_counter(), time.process_time()
            assert trainer.train_step(), "the chats are exhausted"
            seconds.append(round(time.perf_counter() - start, 3))
            cpu_seconds.append(round(time.process_time() - cpu_start, 3))
        figures = {
            "block": block,
            "first_step_seconds": seconds[0],
            "step_seconds": statistics.median(seconds[1:]),
            "step_cpu_seconds": statistics.median(cpu_seconds[1:]),
            "train_loss": round(trainer.finish_round().train_loss, 4),
            "peak_rss_gb": round(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024 / 1e9, 2),
        }
        print(json.dumps(figures), flush=True)


def print_comparison(arguments: argparse.Namespace, directory: Path) -> None:
    if not ((store := Path(arguments.model)) / "imported.json").exists():
        import_model(arguments.model, store := directory / "store")
    print(
        json.dumps(compare_backends(store, directory, arguments.blocks), indent=None if arguments.json else 2)
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    command = commands.add_parser("create")
    command.add_argument("directory", type=Path)
    command.add_argument("--layout", choices=LAYOUTS, default="llama")
    command.add_argument("--gguf", type=Path, help="also write the model to this file as Q4_0")
    command = commands.add_parser("compare")
    command.add_argument("model")
    command.add_argument("--blocks", type=int, nargs="+", help="by default the first, middle and last")
    command.add_argument("--json", action="store_true", help="print one line")
    command = commands.add_parser("import")
    command.add_argument("model")
    command.add_argument("store", type=Path)
    command = commands.add_parser("run")
    command.add_argument("store", type=Path)
    command.add_argument("--blocks", type=int, nargs="+", default=[14])
    command.add_argument("--tokens", type=int, default=512)
    command.add_argument("--batch-size", type=int, default=1)
    command.add_argument("--steps", type=int, default=2, help="timed steps, after one untimed step")
    command.add_argument("--threads", type=int, default=2)
    command.add_argument("--backend", choices=("auto", "engine", "pytorch"), default="auto")
    command.add_argument("--cpu", choices=CAPABILITIES, help="replace the CPU's reported capabilities")
    command.add_argument("--dense", action="store_true", help="train every value of a block")
    command.add_argument("--data", type=Path, help="a chat file, instead of generated chats")
    arguments = parser.parse_args()
    if arguments.command == "create":
        create_checkpoint(arguments.directory, arguments.layout)
        if arguments.gguf:
            sys.path.append(str(Path(__file__).parents[1]))
            from tests.support.gguf_files import write_gguf

            write_gguf(arguments.directory, arguments.gguf, pre_tokenizer="smollm")
    elif arguments.command == "compare":
        with tempfile.TemporaryDirectory() as directory:
            print_comparison(arguments, Path(directory))
    elif arguments.command == "import":
        import_model(arguments.model, arguments.store)
    else:
        with tempfile.TemporaryDirectory() as directory:
            chat_path = Path(directory, "chats.jsonl")
            write_chats(chat_path, arguments.tokens, (1 + arguments.steps) * arguments.batch_size + 1)
            run_steps(arguments, arguments.data or chat_path)


if __name__ == "__main__":
    main()
