# Chat text was cut or dropped on a guess

**Found by** a model tester of training, and the last two rows by an earlier run with varied files.

| How it showed | The guess | Now |
|---|---|---|
| "Noted, I will" was trained as "ted, I will" | A `chosen` and `rejected` that begin like the prompt restate it | `chosen` is the reply, unchanged |
| A retrieved `context` vanished if the reply quoted it | Text inside any message, or around all of them, is a copy | Only whole words of a prompt are a copy. `text` is one if nothing but markup remains without the messages |
| `function_signature` and `usage` vanished | A name's ending shows metadata | Exact names, and a value of the expected form |
| A tool's `inputSchema` vanished | A tool's name in the prompt shows that the template used it | The schema becomes `parameters`, and its names, values and descriptions must be in the prompt |
| `compute_loss: false` got no warning | `false` is empty | It is named |
| `"day": "Sunday"` got only a warning | One or two words are a label | Text is lost input unless its field is on a documented list |
| A record with an empty `instruction` was trained on its `input` | The instruction is optional | It is refused by name |

**Elsewhere.** An `input` equal to its `instruction` was dropped, an empty user message was trained, only a document's longest text had to be in the prompt, and a reply
could greet a user whose `name` the template drops. The first is now kept, and the others are refused.

**Why any list remains.** Without one, Dolly's `category` or a log's `model` would leave nothing to train. A name that is missing from the list
now costs a refusal that names it, where it used to cost a wrong example.

**Tests.** `tests/training/test_chats.py`: `a_chat_has_exactly_the_texts_of_its_record`, `text_that_would_be_lost_is_refused_by_name`, `an_unknown_flag_that_is_false_is_named`;
`tests/training/test_templates.py`: `a_tools_schema_is_in_the_prompt_or_its_reply_is_refused`. All fail on 4d3e2e4. Three older cases asserted the guesses, and were
replaced: a stripped `chosen`, a `text` with a sentence of its own, and an ignored `department`. The original scripts pass.

**Cost.** Files with labels under other names train nothing until those move into `metadata`. Preference data that repeats the prompt inside `chosen` trains that repetition.

**What a model tester of the fix found.** The names of an API's metadata still hid an instruction's input, and so did an `id` of two words and an address under `spotted_at`; they now count only in
a dialogue, or with the expected form. Two replies were skipped needlessly: one to a user whose `name` is also in the text, and one with a formatted copy in `prompt`. Each is a case of the tests above,
and failed with the first fix.
