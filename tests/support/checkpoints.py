"""Tiny Llama, Qwen and GPT-2 checkpoints, and chat files, built without a download."""

import json
from pathlib import Path

import tokenizers
import torch
import transformers

# The native engine needs multiples of 64, so models of the default sizes train with PyTorch.
ENGINE_SIZES = {"hidden_size": 64, "intermediate_size": 192, "head_dim": 64}
END_OF_TURN = "<|im_end|>"
CHATML_TEMPLATE = (
    "{% for message in messages %}"
    "<|im_start|>{{ message['role'] }}\n{{ message['content'] }}<|im_end|>{{ '\\n' }}"
    "{% endfor %}"
    "{% if add_generation_prompt %}<|im_start|>assistant{{ '\\n' }}{% endif %}"
)


def create_tokenizer(chat_template: str | None = CHATML_TEMPLATE):
    """Return a tokenizer with one token per byte."""
    alphabet = sorted(tokenizers.pre_tokenizers.ByteLevel.alphabet())
    backend = tokenizers.Tokenizer(tokenizers.models.BPE({byte: i for i, byte in enumerate(alphabet)}, []))
    backend.pre_tokenizer = tokenizers.pre_tokenizers.ByteLevel(add_prefix_space=False)
    backend.decoder = tokenizers.decoders.ByteLevel()
    backend.add_special_tokens(["<|im_start|>", END_OF_TURN])
    return transformers.PreTrainedTokenizerFast(
        tokenizer_object=backend, eos_token=END_OF_TURN, chat_template=chat_template
    )


def create_checkpoint(
    directory: Path,
    family: str = "llama",
    dtype: str = "bfloat16",
    layer_count: int = 3,
    settings=None,
    **save_options,
) -> Path:
    """Save a random model with tied embeddings. The gpt2 family has no chat template."""
    common = {"vocab_size": 264, "bos_token_id": 256, "eos_token_id": 257, "initializer_range": 0.1}
    if family == "gpt2":
        config = transformers.GPT2Config(n_embd=32, n_head=2, n_layer=layer_count, n_positions=96, **common)
    else:
        common |= {"hidden_size": 32, "intermediate_size": 64, "head_dim": 16, "tie_word_embeddings": True}
        common |= {"num_attention_heads": 2, "num_key_value_heads": 1, "num_hidden_layers": layer_count}
        config = transformers.AutoConfig.for_model(family, **common | (settings or {}))
    torch.manual_seed(0)
    model = transformers.AutoModelForCausalLM.from_config(config, dtype=getattr(torch, dtype))
    model.save_pretrained(directory, **save_options)
    create_tokenizer(None if family == "gpt2" else CHATML_TEMPLATE).save_pretrained(directory)
    return directory


def create_messages(*contents: str) -> list[dict[str, str]]:
    """Return alternating user and assistant messages."""
    return [
        {"role": ("user", "assistant")[index % 2], "content": content}
        for index, content in enumerate(contents)
    ]


def write_chats(path: Path, client_count: int = 1, chats_per_client: int = 10, reply: str = "") -> Path:
    """Write short chats for the clients client-0, client-1, ..."""
    lines = [
        {
            "client_id": f"client-{client}",
            "messages": create_messages(f"Where is order {client}{index}?", reply or "It is on its way."),
        }
        for client in range(client_count)
        for index in range(chats_per_client)
    ]
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))
    return path
