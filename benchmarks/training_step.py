"""Step time and peak resident memory of the shipped trainer.

    python benchmarks/training_step.py create llama-3b                 # 6.4 GB of random weights
    python benchmarks/training_step.py import llama-3b store           # or a hub name or GGUF file
    python benchmarks/training_step.py run store --blocks 0 14 27

`run` prints one line of JSON per block. It trains the stripes of a private job with 2,000 clients a round.
"""

import argparse
import json
import random
import resource
import statistics
import tempfile
import time
from pathlib import Path

import msgspec
import tokenizers
import torch
import transformers
from safetensors.torch import save_file

from fedlap.aggregation.planning import BLANK_KEY, add_masking
from fedlap.client.revision import Revision
from fedlap.codec.stripes import get_block_values
from fedlap.model.gguf.values import open_block
from fedlap.model.importer import import_checkpoint
from fedlap.model.value_sources import FileValues, MergedValues
from fedlap.protocol.job import JobSpec, create_descriptor
from fedlap.protocol.operator_messages import ImportedModel
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.storage.blobs import BlobStore
from fedlap.training.trainer import ChatTrainer

CAPABILITIES = {
    "arm": {"architecture": "arm64"},
    "arm-bf16": {"architecture": "arm64", "bf16": True},
}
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
    """Save random weights, one shard per layer, with a tokenizer of the model's vocabulary size."""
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
    words = ["<unk>", "<s>", "</s>", *WORDS]
    words += [f"word{index}" for index in range(config.vocab_size - len(words))]
    backend = tokenizers.Tokenizer(
        tokenizers.models.WordLevel(dict(zip(words, range(len(words)), strict=True)), "<unk>")
    )
    backend.pre_tokenizer = tokenizers.pre_tokenizers.WhitespaceSplit()
    tokenizer = transformers.PreTrainedTokenizerFast(
        tokenizer_object=backend, bos_token="<s>", eos_token="</s>"
    )
    tokenizer.save_pretrained(directory)


def import_model(model: str, directory: Path) -> None:
    store = BlobStore(directory / "blobs", is_durable=False)
    imported = import_checkpoint(model, store.write_chunks)
    for asset in imported.layout.assets:
        (directory / asset.file_name).symlink_to(store.get_path(asset.digest).resolve())
    (directory / "imported.json").write_bytes(msgspec.json.encode(imported))


def write_chats(path: Path, token_count: int, chat_count: int) -> None:
    """Write chats that nearly fill one window of `token_count` tokens each, nearly all of them targets."""
    generator = random.Random(0)
    with path.open("w") as file:
        for index in range(chat_count):
            # Every length needs its own kernels.
            reply = " ".join(generator.choices(WORDS, k=token_count - 5 - index % (token_count // 16)))
            messages = [{"role": "user", "content": "the"}, {"role": "assistant", "content": reply}]
            print(json.dumps({"messages": messages}), file=file)


def run_steps(arguments: argparse.Namespace, chat_path: Path) -> None:
    if arguments.cpu:
        torch.cpu.get_capabilities = lambda: CAPABILITIES[arguments.cpu]
    model = msgspec.json.decode((arguments.store / "imported.json").read_bytes(), type=ImportedModel)
    spec = JobSpec(
        rounds=300, clients_per_round=2000, max_length=arguments.tokens, batch_size=arguments.batch_size
    )
    job = create_descriptor("benchmark", spec, model.layout)
    if not arguments.dense:
        job = add_masking(job, PrivacyPolicy(), BLANK_KEY, enrolled_count=20_000)

    def open_revision(block: int) -> Revision:
        """Return the block as a client stores it after a round: a base, and a file of trained values."""
        trained = get_block_values(job, block)
        source, layout = FileValues(arguments.store / "blobs" / model.block_digests[block]), model.layout
        if layout.base_file:
            source = open_block(
                arguments.store / layout.base_file.file_name, layout.base, layout.blocks[block]
            )
        base = Revision(None, trained.parameter_count, source)
        if trained.is_whole_block:
            return base
        with (path := chat_path.with_name(f"values-{block}")).open("wb") as file:
            for index, chunk in enumerate(base.iterate_chunks(2**20)):
                file.write(trained.gather(chunk, index * 2**20))
        return Revision(None, trained.parameter_count, MergedValues(base.source, trained, FileValues(path)))

    trainer = ChatTrainer(chat_path)
    trainer.load_model(job, arguments.store, open_revision)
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


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    command = commands.add_parser("create")
    command.add_argument("directory", type=Path)
    command.add_argument("--layout", choices=LAYOUTS, default="llama")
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
    command.add_argument("--cpu", choices=CAPABILITIES, help="replace the CPU's reported capabilities")
    command.add_argument("--dense", action="store_true", help="train every value of a block")
    command.add_argument("--data", type=Path, help="a chat file, instead of generated chats")
    arguments = parser.parse_args()
    if arguments.command == "create":
        create_checkpoint(arguments.directory, arguments.layout)
    elif arguments.command == "import":
        import_model(arguments.model, arguments.store)
    else:
        torch.set_num_threads(arguments.threads)
        with tempfile.TemporaryDirectory() as directory:
            chat_path = Path(directory, "chats.jsonl")
            write_chats(chat_path, arguments.tokens, (1 + arguments.steps) * arguments.batch_size + 1)
            run_steps(arguments, arguments.data or chat_path)


if __name__ == "__main__":
    main()
