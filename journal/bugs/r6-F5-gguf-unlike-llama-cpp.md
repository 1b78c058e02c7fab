# F5: a GGUF file was trained on other tokens, prompts or logits than llama.cpp uses

**Found by** model testers: `reports/gguf_export_lacks_trained_template`, `outside/gguf_keys_differ_from_llama_cpp`, `outside/equal_scores_tokenise_unlike_llama_cpp` and
`reports/phi3_named_gguf_keeps_whitespace_tokens`.

**Cause.** The import read the keys that it knew, and ignored the rest.

**Fix.** `model/gguf/settings.py` permits a list of keys under the architecture and `tokenizer`, and refuses any other, as well as Phi-3's name, overlapping tokens with one score,
unapplied biases, and a template's BOS or stop token that llama.cpp reads as text. `client seed` does not check, so that a job of 0.5.0 keeps its clients.
These now follow llama.cpp: end-of-turn tokens of any type, the `tool_use` template, the BOS token of a template that prints it only later, and runs of spaces with one score,
as in Llama 2's and Mistral's vocabularies. A file without a template trains ChatML. Refusing it would make phones download a base with one more key.
An export gains the job's template if its base has none, which also repairs the exports of a job of 0.5.0.

**Comparison** with `llama-server` b9222 (`/apply-template` and `/tokenize`), on random chats with awkward text: no prompt differs in 1,800 with SmolLM2's vocabulary under three
architectures and five pre-tokenizers, in 300 with a small SentencePiece vocabulary, or in 60 each for nine sets of templates and keys. Six keys that fedlap ignores leave the
log probabilities of all three architectures unchanged; `attn_factor` and `attention.causal` change them. No published SentencePiece file was tried.

**Wrong guesses.** A `tool_use` template does not replace a missing default one; the comparison showed ChatML. By llama.cpp's source, `eot_token_id` does not make a token special.
`rstrip` could not express Phi-3's rule, because it also strips non-ASCII whitespace. Not copied: the forced type of fill-in-the-middle tokens, which no known chat template prints.

**Tests.** `tests/model/test_gguf_settings.py`. **Scripts.** All four pass unchanged. A job of 0.5.0 on a file that is now refused still exported, continued and seeded,
and its earlier export and delta verified and applied.

**Cost.** A new job, and `eval` of a file, refuse such a file, also for a harmless unknown key. A SentencePiece file's tokenizer.json has other bytes, so a client that is seeded
for a job of 0.5.0 downloads that asset.
