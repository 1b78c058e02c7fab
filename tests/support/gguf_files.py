"""GGUF files from Transformers checkpoints with a byte-level tokenizer, in the conventions of llama.cpp."""

import json

import gguf
from safetensors import safe_open


def write_gguf(
    checkpoint, path, tensor_type="Q4_0", pre_tokenizer="gpt-2", change_writer=lambda writer: None
):
    config = json.loads((checkpoint / "config.json").read_text())
    architecture, layer_count = config["model_type"], config["num_hidden_layers"]
    head_size = config.get("head_dim") or config["hidden_size"] // config["num_attention_heads"]
    writer = gguf.GGUFWriter(path, architecture)
    writer.add_block_count(layer_count)
    writer.add_context_length(config["max_position_embeddings"])
    writer.add_embedding_length(config["hidden_size"])
    writer.add_feed_forward_length(config["intermediate_size"])
    writer.add_head_count(config["num_attention_heads"])
    writer.add_head_count_kv(config["num_key_value_heads"])
    writer.add_key_length(head_size)
    writer.add_value_length(head_size)
    writer.add_layer_norm_rms_eps(config["rms_norm_eps"])
    writer.add_rope_freq_base(config.get("rope_parameters", config)["rope_theta"])
    writer.add_file_type(gguf.LlamaFileType.__members__.get(f"MOSTLY_{tensor_type}", 0))
    _add_tokenizer(writer, checkpoint, config, pre_tokenizer)
    names = gguf.get_tensor_name_map(gguf.MODEL_ARCH[architecture.upper()], layer_count)
    for shard_path in sorted(checkpoint.glob("*.safetensors")):
        with safe_open(shard_path, "pt") as shard:
            for name in shard.keys():  # noqa: SIM118
                values = shard.get_tensor(name).float().numpy()
                if architecture == "llama" and ("q_proj" in name or "k_proj" in name):
                    half = head_size // 2
                    values = values[
                        [
                            row - row % head_size + row % head_size // 2 + row % 2 * half
                            for row in range(len(values))
                        ]
                    ]
                stored_type = gguf.GGMLQuantizationType[tensor_type if values.ndim > 1 else "F32"]
                writer.add_tensor(
                    names.get_name(name, (".weight", ".bias")),
                    gguf.quantize(values, stored_type),
                    raw_dtype=stored_type,
                )
    change_writer(writer)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()
    return path


def _add_tokenizer(writer, checkpoint, config, pre_tokenizer):
    definition = json.loads((checkpoint / "tokenizer.json").read_text())
    added = {item["id"]: item["content"] for item in definition["added_tokens"]}
    tokens = {index: token for token, index in definition["model"]["vocab"].items()} | added
    token_types = dict.fromkeys(tokens, gguf.TokenType.NORMAL) | dict.fromkeys(added, gguf.TokenType.CONTROL)
    writer.add_tokenizer_model("gpt2")
    writer.add_tokenizer_pre(pre_tokenizer)
    writer.add_token_list([tokens.get(index, f"[PAD{index}]") for index in range(config["vocab_size"])])
    writer.add_token_types(
        [token_types.get(index, gguf.TokenType.UNUSED) for index in range(config["vocab_size"])]
    )
    writer.add_token_merges(
        [item if isinstance(item, str) else " ".join(item) for item in definition["model"]["merges"]]
    )
    writer.add_bos_token_id(config["bos_token_id"])
    writer.add_eos_token_id(config["eos_token_id"])
    template_path = checkpoint / "chat_template.jinja"
    settings = json.loads((checkpoint / "tokenizer_config.json").read_text())
    writer.add_chat_template(
        template_path.read_text() if template_path.exists() else settings["chat_template"]
    )
