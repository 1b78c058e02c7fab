"""GGUF files with only a vocabulary, for each supported family, and the Python client's tokenizer files."""

import gguf

from fedlap.model.gguf.header import GgufHeader
from fedlap.model.gguf.tokenizer import create_tokenizer_files

BYTE_LEVEL_FAMILIES = ("default", "gpt-2", "smollm", "llama-bpe", "qwen2")
BYTE_TOKENS = [f"<0x{byte:02X}>" for byte in range(256)]


def write_vocabulary(directory, family, tokens, merges=(), token_types=None):
    """Write FAMILY.gguf, and return the path of its tokenizer.json. SentencePiece ranks merges by id."""
    writer = gguf.GGUFWriter(path := directory / f"{family}.gguf", "llama")
    writer.add_token_list(tokens)
    writer.add_token_types([(token_types or {}).get(token, gguf.TokenType.NORMAL) for token in tokens])
    if family in BYTE_LEVEL_FAMILIES:
        writer.add_tokenizer_model("gpt2")
        writer.add_tokenizer_pre(family)
        writer.add_token_merges([" ".join(merge) for merge in merges])
    else:
        writer.add_tokenizer_model("llama")
        writer.add_token_scores([-float(index // 2) for index in range(len(tokens))])
        writer.add_add_space_prefix(family == "sentencepiece")
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.close()
    (definition_path := directory / family / "tokenizer.json").parent.mkdir()
    definition_path.write_bytes(create_tokenizer_files(GgufHeader(path))["tokenizer.json"])
    return definition_path
