# Chat templates compiled at submission

**Problem.** A Jinja template is the operator's program, and it reads the chats. It needed a child process of 0.25 GB, which a
phone app cannot start, and could still signal a chat's text through processor load.

| Option | Outcome |
|---|---|
| Token ids per role, with each content tokenised alone | Not built. BPE merges across the boundary, and SentencePiece prefixes a separate text, so tokens would differ |
| **Text per (previous role, role, next role), tokenised as Jinja's output is** | Shares `ChatEncoder` with Jinja |
| A list of trigger words in the table, which send a chat to Jinja | Not built: the operator could search for a word by the child's start. The client fixes what a plain chat is |

The compiler renders a marker in every short order of roles, then compares tokens on awkward texts, long chats and each string that
the template searches for. That takes 0.3 s for SmolLM2. It is a test, not a proof; privacy does not depend on it.

**Coverage.** 49 of 69 published templates compiled (the files of TRL 1.21.1 without its `_training` and `_vN` variants, with a byte
tokenizer), among them Llama 3 to 3.2, Qwen2, Qwen2.5, SmolLM2 and Phi. That count precedes the key `reply`. Qwen3, SmolLM3 and Mistral 7B
v0.3 did not. Only SmolLM2 was also compiled with its own tokenizer.

**Wrong guesses.** At first 29 compiled: Jinja's path detects a dropped role by its words, and the test text `...` has none. Three
messages of context do not reach every key if roles must alternate. The reply needs its own role in the key.

**The tokenizer is a program too.** A regular expression or a replacement in `tokenizer.json` can take any time, so the client, not the
compiler, accepts only known steps. Load still follows the amount of text, and a full client's first chat that is not plain starts the child.

**Special tokens** in a message were control tokens. A marker now hides them from the matcher, and a normaliser removes it. Tokenising the
pieces separately would change SentencePiece's prefix.
