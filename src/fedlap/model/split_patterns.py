"""The regular expressions with which known byte-level tokenizers split text into words."""

_GPT2_PATTERN = r"'s|'t|'re|'ve|'m|'ll|'d| ?\p{L}+| ?\p{N}+| ?[^\s\p{L}\p{N}]+|\s+(?!\S)"
_LLAMA3_PATTERN = (
    r"(?i:'s|'t|'re|'ve|'m|'ll|'d)|[^\r\n\p{L}\p{N}]?\p{L}+|\p{N}{1,3}| ?[^\s\p{L}\p{N}]+[\r\n]*"
    r"|\s*[\r\n]+|\s+(?!\S)|\s+"
)
LLAMA3_NAMES = ("llama-bpe", "llama3", "llama-v3")
SPLIT_PATTERNS = {
    "default": [r"[\p{P}\$\+<=>\^~\|]+", _GPT2_PATTERN, r"\p{N}+", "[0-9][0-9][0-9]"],
    "gpt-2": [_GPT2_PATTERN],
    "smollm": [r"\p{N}", _GPT2_PATTERN],
    **{name: [_LLAMA3_PATTERN] for name in LLAMA3_NAMES},
    **{name: [_LLAMA3_PATTERN.replace("{1,3}", "")] for name in ("qwen2", "deepseek-r1-qwen")},
}
"""By a GGUF file's tokenizer.ggml.pre. Each pattern splits the pieces of the one before."""
