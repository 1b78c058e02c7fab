"""Under any template, a target follows exactly the prompt that inference renders, and ends at its stop token.

The templates are short imitations of the habits of each model family.
"""

import json

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedlap.training.chats.formats import parse_chat
from fedlap.training.encoding.chat_encoder import ChatEncoder
from fedlap.training.encoding.templates import ChatTemplate
from tests.support.checkpoints import create_messages, create_tokenizer

TOOLS = "{% for t in tools or [] %}<system>{{ t.function.name }}<end>{% endfor %}"
CALLS = (
    "{% for c in m.tool_calls or [] %}"
    "CALL {{ c.function.name }} {{ c.function.arguments | tojson }}{% endfor %}"
)
LOOP, PROMPT = TOOLS + "{% for m in messages %}", "{% endfor %}{% if add_generation_prompt %}<assistant>"
TURN = "<{{ m.role }}>{{ m.content }}" + CALLS
TEMPLATES = {
    "llama": LOOP
    + "<{{ m.role }}>\n\n{{ m.content | trim }}"
    + CALLS
    + "<end>"
    + PROMPT
    + "{{ '\n\n' }}{% endif %}",
    "qwen3": LOOP
    + "<{{ m.role }}>{% if loop.last and m.role == 'assistant' %}<think>{{ m.reasoning_content }}"
    "</think>{% endif %}{{ m.content }}" + CALLS + "<end>{{ '\n' }}" + PROMPT + "{% endif %}",
    "mistral": TOOLS + "{% for m in messages if m.role != 'system' %}"
    "{% if m.role == 'assistant' %}{{ m.content }}"
    + CALLS
    + "{% for c in m.tool_calls or [] if c.id | length != 9 %}"
    "{{ raise_exception('id') }}{% endfor %}<end>"
    "{% else %}<{{ m.role }}>{{ messages[0].content if loop.last and messages[0].role == 'system' }} "
    "{{ m.content }}<assistant>{% endif %}{% endfor %}",
    "gemma": LOOP
    + "{{ raise_exception('role') if m.role == 'system' }}"
    + TURN
    + "<end>"
    + PROMPT
    + "{% endif %}",
    "phi": LOOP + TURN + "<end>{{ '\n' }}" + PROMPT + "{% else %}<|im_end|>{% endif %}",
    "glm": LOOP + TURN + PROMPT + "{% endif %}",
    "deepseek": LOOP
    + "<{{ m.role }}>{{ (m.content or '').split('</think>')[-1] }}{% if m.content is not string %}"
    "{% for c in m.tool_calls %}"
    "{{ 'CALL ' + c.function.name + ' ' + c.function.arguments }}{% endfor %}{% endif %}"
    "<end>" + PROMPT + "<think>{% endif %}",
    "gpt-oss": LOOP
    + "<{{ m.role }}>{{ m.thinking if loop.last }}<channel>{{ m.content }}"
    + CALLS
    + "{{ '<call>' if m.tool_calls else '<return>' if loop.last and m.role == 'assistant' else '<end>' }}"
    + PROMPT
    + "{% endif %}",
    "llava": LOOP + "<{{ m.role }}>{% for part in m.content | selectattr('type', 'equalto', 'text') %}"
    "{{ part.text }}{% endfor %}" + CALLS + "<end>" + PROMPT + "{% endif %}",
}
STOP_TOKENS = {"glm": ["<user>", "<tool>"], "gpt-oss": ["<return>", "<call>"]}
SPECIAL_TOKENS = [
    f"<{name}>" for name in ("system", "user", "assistant", "tool", "end", "channel", "call", "return")
]
TOOL = {"type": "function", "function": {"name": "get_timetable"}}


def create_encoder(template, stop_tokens=("<end>",)):
    tokenizer = create_tokenizer(template)
    tokenizer.add_tokens(SPECIAL_TOKENS, special_tokens=True)
    return ChatEncoder(ChatTemplate(tokenizer, tokenizer.convert_tokens_to_ids(list(stop_tokens))), 4096)


ENCODERS = {name: create_encoder(text, STOP_TOKENS.get(name, ["<end>"])) for name, text in TEMPLATES.items()}


def list_replies(encoder, **record):
    """Return the text of the context and of the target of each reply."""
    decode, replies = encoder.template.tokenizer.decode, []
    for example in encoder.encode_chats([parse_chat(json.dumps(record).encode(), 1)]):
        token_ids, positions = example.token_ids.tolist(), example.target_positions.tolist()
        starts = [position for position in positions if position - 1 not in positions]
        stops = [position + 1 for position in positions if position + 1 not in positions]
        replies += [
            (decode(token_ids[:i]), decode(token_ids[i:j])) for i, j in zip(starts, stops, strict=True)
        ]
    return replies


def create_call(city):
    function = {"name": "get_timetable", "arguments": json.dumps({"city": city})}
    return {
        "role": "assistant",
        "content": None,
        "tool_calls": [{"id": f"call_for_{city}", "function": function}],
    }


@pytest.mark.parametrize("family", TEMPLATES)
@settings(max_examples=25, deadline=None, derandomize=True)
@given(st.booleans(), st.lists(st.tuples(st.booleans(), st.booleans()), min_size=1, max_size=3))
def test_a_target_is_its_own_reply_after_its_whole_prompt_up_to_one_stop_token(family, has_system, turns):
    messages, words = ([{"role": "system", "content": "system0"}], ["system0"]) if has_system else ([], [])
    for index, (has_call, is_rejected) in enumerate(turns):
        messages.append({"role": "user", "content": f"question{index}"})
        if has_call:
            messages += [create_call(f"city{index}"), {"role": "tool", "content": f"result{index}"}]
        messages.append({"role": "assistant", "content": f"answer{index}", "weight": int(not is_rejected)})
        words += [f"question{index}", *[f"city{index}", f"result{index}"] * has_call, f"answer{index}"]
    indexes = [i for i, item in enumerate(messages) if item["role"] == "assistant" and item.get("weight", 1)]

    replies = list_replies(ENCODERS[family], messages=messages, tools=[TOOL])

    assert len(replies) == len(indexes)
    for index, (context, target) in zip(indexes, replies, strict=True):
        assert [word for word in words if word in context] == words[:index]
        assert [word for word in words if word in target] == [words[index]]
        assert context.startswith("<system>get_timetable<end>")
        assert context.rstrip().removesuffix("<think>").endswith("<assistant>")
        is_call = "tool_calls" in messages[index]
        assert (f'CALL get_timetable {{"city": "{words[index]}"}}' in target) == is_call
        stop_token = STOP_TOKENS.get(family, ["<end>"] * 2)[is_call]
        assert target.endswith(stop_token)
        assert [token for token in SPECIAL_TOKENS if token in target and token != "<channel>"] == [stop_token]
        assert (context + target).count("<think>") == (context + target).count("</think>")


@pytest.mark.parametrize("family", ["llama", "qwen3", "phi", "glm", "gpt-oss", "mistral"])
def test_the_context_of_a_target_is_the_prompt_of_transformers(family):
    messages = [{"role": "system", "content": "Be brief."}, *create_messages("a", "b", "c", "d")]
    tokenizer = ENCODERS[family].template.tokenizer

    assert [context for context, _ in list_replies(ENCODERS[family], messages=messages)] == [
        tokenizer.apply_chat_template(messages[:index], tokenize=False, add_generation_prompt=True)
        for index in (2, 4)
    ]


@pytest.mark.parametrize(
    ("family", "expected"),
    [("qwen3", "<think>Check.</think>Nine.<end>"), ("deepseek", "Check.</think>Nine.<end>")],
)
@pytest.mark.parametrize(
    "fields", [{"content": "<think>Check.</think>Nine."}, {"content": "Nine.", "reasoning_content": "Check."}]
)
def test_reasoning_is_trained_although_the_template_removes_it_from_history(family, expected, fields):
    turn = [{"role": "user", "content": "When?"}, {"role": "assistant"} | fields]

    replies = list_replies(ENCODERS[family], messages=turn * 2)

    assert [target for _, target in replies] == [expected] * 2
    assert "Check." not in replies[1][0]


@pytest.mark.parametrize(
    ("record", "cause"),
    [
        ({"messages": [*create_messages("a"), create_call("x")]}, "drops `tool_calls`"),
        ({"messages": create_messages("a", "b"), "tools": [TOOL]}, "drops `tools`"),
        (
            {"messages": [*create_messages("a"), {"role": "assistant", "content": "b", "reasoning": "why"}]},
            "`reasoning_content`",
        ),
    ],
)
def test_a_field_that_the_template_cannot_express_is_refused_by_name(record, cause):
    encoder = create_encoder(
        "{% for m in messages %}<{{ m.role }}>{{ m.content }}<end>" + PROMPT + "{% endif %}"
    )

    assert list_replies(encoder, **record) == []
    assert cause in encoder.skipped_replies.list_causes()[0]


@pytest.mark.parametrize(
    ("messages", "fields", "cause"),
    [
        ([*create_messages("a"), create_call("x") | {"content": "One moment."}], {}, "`content` beside"),
        ([*create_messages("a"), create_call("Tromsø")], {}, "`tool_calls`"),
        (
            [*create_messages("At 9?"), {"role": "tool", "content": "9"}, *create_messages("a", "b")],
            {},
            "`tool`",
        ),
        (
            [{"role": "user", "content": "a", "name": name} for name in ("Ann", "Bo")]
            + create_messages("a", "b"),
            {},
            "`name`",
        ),
        (create_messages("a", "b"), {"documents": [{"body": "Closed today."}]}, "`documents`"),
        (create_messages("a", "b"), {"chat_template_kwargs": {"persona": "You are a pilot."}}, "`persona`"),
    ],
)
def test_text_that_the_template_drops_is_refused_although_the_rest_is_rendered(messages, fields, cause):
    encoder = create_encoder(
        "{% for m in messages if m.role != 'tool' %}<{{ m.role }}>"
        "{{ m.tool_calls[0].function.name ~ 'city x' if m.tool_calls else m.content }}<end>"
        + PROMPT
        + "{% endif %}"
    )

    assert list_replies(encoder, messages=messages, **fields) == []
    assert cause in encoder.skipped_replies.list_causes()[0]


@pytest.mark.parametrize("family", ["llama", "glm", "gpt-oss"])
def test_the_end_of_turn_tokens_are_found_when_the_configuration_lacks_them(family):
    template = create_encoder(TEMPLATES[family], []).template

    stop_tokens = template.tokenizer.convert_ids_to_tokens(template.stop_token_ids)

    assert set(stop_tokens) == {"<|im_end|>", *STOP_TOKENS.get(family, ["<end>"])}


QUESTION, ANSWER = create_messages("When does the ferry leave?", "At nine.")
SYSTEM, REASONING = {"role": "system", "content": "Answer briefly."}, "Check the timetable."
PLAIN = LOOP + "<{{ m.role }}>{{ m.content }}<end>" + PROMPT + "{% endif %}"
CALL = {"id": "call00001", "function": {"name": "get_timetable", "arguments": "{}"}}
TOOL_TURNS = [{"role": "assistant", "tool_calls": [CALL]}, {"role": "tool", "content": "09:00"}]


@pytest.mark.parametrize(
    ("template", "messages", "expected_count"),
    [
        (TEMPLATES["mistral"], [SYSTEM, QUESTION, ANSWER], 9),
        (TEMPLATES["deepseek"], [QUESTION, ANSWER | {"content": f"<think>{REASONING}</think>At nine."}], 37),
        (TEMPLATES["glm"], [QUESTION, ANSWER, *create_messages("And from which pier?", "Pier two.")], 19),
        (
            PLAIN.replace(
                "content }}",
                "content or '' }}{% for c in m.tool_calls or [] %}CALL {{ c.function.name }}{% endfor %}",
            ),
            [QUESTION, *TOOL_TURNS, ANSWER],
            28,
        ),
        (TEMPLATES["qwen3"], [QUESTION, ANSWER | {"reasoning_content": REASONING}], 44),
        (PLAIN, [QUESTION, ANSWER | {"content": "No idea.", "weight": 0}, QUESTION, ANSWER], 9),
        (TEMPLATES["gemma"], [SYSTEM, QUESTION, ANSWER], 9),
    ],
    ids=[
        "moved_system",
        "removed_reasoning",
        "next_turn_stop",
        "tool_call",
        "reasoning",
        "weight",
        "no_system",
    ],
)
def test_the_number_of_targets_is_one_per_byte_and_stop_token(template, messages, expected_count):
    encoder = create_encoder(template, ["<end>", "<user>"])

    examples = encoder.encode_chats([parse_chat(json.dumps({"messages": messages}).encode(), 1)])

    assert sum(len(example.target_positions) for example in examples) == expected_count


SCHEMA = {"type": "object", "properties": {"port": {"type": "string", "description": "A port code."}}}


@pytest.mark.parametrize("schema_name", ["parameters", "input_schema", "inputSchema"])
def test_a_tools_schema_is_in_the_prompt_or_its_reply_is_refused(schema_name):
    record = {"messages": create_messages("a", "b"), "tools": [{"name": "get_tide", schema_name: SCHEMA}]}
    schemas = "{% for t in tools or [] %}{{ t.function.parameters | tojson }}{% endfor %}"
    encoder = create_encoder(TEMPLATES["llama"])

    [(context, _)] = list_replies(create_encoder(schemas + TEMPLATES["llama"]), **record)

    assert json.dumps(SCHEMA) in context
    assert list_replies(encoder, **record) == []
    assert "drops `tools`" in encoder.skipped_replies.list_causes()[0]


def test_a_reply_with_a_stop_token_that_is_not_special_is_refused():
    tokenizer = create_tokenizer()
    tokenizer.add_tokens(["<end>"])
    encoder = ChatEncoder(ChatTemplate(tokenizer, tokenizer.encode("<end>")), 4096)

    assert list_replies(encoder, messages=create_messages("a", "b<end>c")) == []
    assert "contains the stop token" in encoder.skipped_replies.list_causes()[0]


def test_a_reply_that_uses_a_name_which_the_template_drops_is_refused():
    encoder = create_encoder(TEMPLATES["llama"])
    question = {"role": "user", "name": "Ada", "content": "Hello"}

    assert list_replies(encoder, messages=[question, {"role": "assistant", "content": "Hi"}])
    assert list_replies(
        encoder, messages=[question | {"content": "I am Ada"}, *create_messages("", "Hi, Ada")[1:]]
    )
    assert not list_replies(encoder, messages=[question, {"role": "assistant", "content": "Hi, Ada"}])
    assert "`name`" in encoder.skipped_replies.list_causes()[0]
