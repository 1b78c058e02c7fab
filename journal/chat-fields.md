# No field of a chat record vanishes

## Problem

Release 0.2.0 decoded a record into typed structures and ignored every other key. A call's `args`, the keys beside `text`
in a tool's result and a differing `input` vanished, so the model learned replies to input that it never saw. A reasoning
part became the visible reply, and a `chosen` that repeats the dialogue put the reply into its own prompt. Each earlier
fix had added one dialect, and left the next one silent.

## Options

| Option | Outcome |
|---|---|
| One more alias per report | Never complete, and silent until someone notices |
| Refuse every unknown field | Not built. Exports carry ids, dates and ratings under any name, so most files would train nothing |
| Warn about every unknown field, and train | Not built. The result stays wrong, and nobody reads a phone's log |
| Remove each field as it is read, and judge the rest by its value | Chosen |

`record_fields.py` judges what remains:

| Unread field | Handling |
|---|---|
| `metadata`, an id, a timestamp, `rejected`, `_name` | Ignored |
| Any value inside a content part or a tool call, or under a name like those that the formats use | Refused, unless the latter is a copy of text that was read |
| A sentence, or a list or object with text | Refused, unless its name says that it describes the record (`title`, `source`); then as below |
| A number, or one or two words | Ignored, and named in a warning |

The last row is the weak one: `"day": "Sunday"` can change a reply's meaning, and `"team": "Billing"` cannot. My first
version ignored descriptive names silently, until I noticed that `source` holds the input of translation data.

A property test puts a sentence under 23 names into every object of four formats, and requires that it is used or named.

## The template's side

The check had compared the three longest words of a text's last 200 characters. It missed the text beside a tool call,
arguments that are numbers or not ASCII, and any text whose words occur elsewhere in the prompt. It now counts every
word. I compared the target counts of five chats under TRL's templates before and after, with a byte tokenizer:

- Llama 3.1 and 3.2, Mistral and one other family drop the text beside a call. Such a reply is now skipped by name.
- SmolLM3's drops earlier calls, which the old check missed because the name was also in `tools`.
- With my tokenizer's wrong stop tokens, Gemma 4's call had been trained in part, and is now skipped. With its own it is whole.
- No other count changed.

## Cost

One run each, in CPU time with SmolLM2's tokenizer:

| | Before | After |
|---|---|---|
| First index of 3,773 chats (2.8 MB) | 0.32 s | 0.60 s |
| Drawing 20 examples from one reply of 2.8 MB | 55 s | 0.09 s |

The index is slower because only the `json` module reports duplicate keys and reads `NaN`, and because fields are read in Python.

The old cache took whole segments or nothing, so a reply above its size was tokenised for every draw. Keeping the latest
segment would thrash between two such replies. A segment now caches its next windows in proportion to its share of the
draws, so any reply is tokenised about once per 2,048 draws.

## Why no held-out loss was reported

I expected clients with fewer than four chats, which hold none out. The cause was elsewhere: a client evaluated only while
no round was ready, and with overlap a healthy client is never idle. A budget per client would not suffice, because a sum
needs many clients' losses in the same round. All clients now evaluate once per 100 steps, before the same rounds. Four
clients with a tiny model reported a loss for 0 of 30 rounds before, and for 5 after.

A client with fewer than four chats still holds none out, since that would cost it a third or more of its data.
