# Ordinary chat files were refused

**Found by** a model tester of training. A client refused its whole file for a damaged first line. A record that began with `{"messages": [` and a line break was
"invalid JSON". An incomplete last record failed `eval` if it was indented or cut inside a number. So did an integer `output`, and ShareGPT's `chatgpt`, `bing` and `bard`.

**Cause.** The first line decided between JSON Lines and a conversion of the whole file, which had no way to pass a damaged record on.

**Fix.** `chat_lines.py` streams a file whose first line is one object. It splits any other into records, and passes what is no record on as an invalid line, so one rule
decides about all of them. After a damaged record it continues at the next object that is not indented further. Errors now have the original's line numbers.
A number that stands for text keeps its characters: `str(2.50)` would have dropped the zero.

The splitter stops after 1,000 syntax errors, because the `json` module counts the preceding lines for each.

**Tests.** `tests/training/test_chats.py`: `a_damaged_first_line_costs_only_itself`, `a_damaged_record_of_an_array_costs_only_itself`,
`a_last_record_is_skipped_wherever_it_is_cut`, `a_chat_has_exactly_the_texts_of_its_record`. All fail on 4d3e2e4. The original scripts pass.

**Cost.** A client holds a JSON Lines file in memory while its first line is damaged.
