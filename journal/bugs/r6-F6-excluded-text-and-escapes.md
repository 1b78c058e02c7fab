# F6: excluded text and escaped special tokens were trained, and a zero-filled first record hid all chats

**Found by** a model tester of the trainer. All three scripts pass unchanged.

| Script | Cause | Fix |
|---|---|---|
| `training/content_part_with_train_false_is_trained` | Any unread `false` counted as harmless | An unread false target flag is lost input, on a part, on a call, and in another letter case. On a part of a question it stays harmless |
| `training/escaped_tool_argument_becomes_special_token` | The escaper ran before `arguments` was decoded | The encoder decodes first. Decoding repeats until the value is no JSON text, or a twice-encoded string would pass the escaper again |
| `training/zeroed_first_record_hides_all_chats` | `json.detect_encoding` takes leading zero bytes for UTF-32 | After four zero bytes, the end of the first key decides. A fallback to UTF-8 would have lost UTF-16 files. A record that directly follows the zeros is read too |

**Tests.** Those of target flags and of a zero-filled start in `tests/training/test_chats.py`, and `test_special_token_in_tool_arguments_stays_text_in_any_json_spelling`.

**Cost.** A flag on a part skips the chat's later replies too, with a warning, as all lost input does.
