"""Derives a TemplateTable from a Jinja template's output, and accepts it only if it gives the same tokens."""

import contextlib
import itertools
import random
import re
from collections.abc import Iterator, Sequence
from pathlib import Path

import jinja2
from jinja2 import nodes

from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import InvalidInputError
from fedlap.training.chats.formats import SYSTEM_ROLES, Message
from fedlap.training.encoding.chat_encoder import ChatEncoder
from fedlap.training.encoding.compiled_template import (
    CONTROL_TEXT,
    CompiledTemplate,
    TemplateTable,
    Turn,
    is_plain_chat,
    list_turn_keys,
)
from fedlap.training.encoding.replies import ReplyTemplate, UnsupportedReplyError

_PROBE_WORD, _PADDING = "fedlapContent7f3a", "\u2003"
_PROBE = re.compile(f"({_PADDING}?){_PROBE_WORD}({_PADDING}?)")
_GENERATION_TAG = re.compile(r"{%[-+]?\s*(?:end)?generation\s*[-+]?%}")
_SEARCH_METHODS = (
    "startswith",
    "endswith",
    "split",
    "rsplit",
    "partition",
    "rpartition",
    "replace",
    "find",
    "count",
    "removeprefix",
    "removesuffix",
)
_AWKWARD_TEXTS = (
    "Hello",
    " leading space",
    "trailing space ",
    "\n\nblank lines\n\n",
    "\ttab\r\nand CRLF\r\n",
    "two\n\nparagraphs,  two spaces",
    "\u00a0no-break\u3000",
    '\'s 1234567 "quoted" \\n & <b>{{ x }}</b> %s',
    "E\u0301tE\u0301 \ufb01 日本語 🙂\ufeff",
    "...punctuation?!",
    "a long message " * 150,
)
_KEY_OR_CHARACTER = re.compile(r"[a-z_]*|.", re.DOTALL)
_LONG_CHAT_LENGTHS = (8, 10, 34, 130)


def _iterate_role_sequences() -> Iterator[tuple[str, ...]]:
    """Yield the roles of short plain chats, among which each turn's key occurs."""
    for system_roles, length in itertools.product([(), *zip(SYSTEM_ROLES)], range(4)):
        for roles in itertools.product(("user", "assistant"), repeat=length):
            if system_roles or roles:
                yield (*system_roles, *roles, "assistant")
    yield ("user", "assistant") * 3  # For a template that requires the roles to alternate.


def _create_messages(roles: Sequence[str], texts: Sequence[str]) -> list[Message]:
    return [{"role": role, "content": text} for role, text in zip(roles, itertools.cycle(texts))]


def _derive_turns(template: ReplyTemplate) -> dict[str, Turn]:
    turns: dict[str, Turn] = {}
    for roles in _iterate_role_sequences():
        messages = _create_messages(roles, [_PADDING + _PROBE_WORD + _PADDING])
        try:
            reply = template.render_reply(messages, {})
        except UnsupportedReplyError:
            continue
        # Each content leaves three parts: the text before it, and what remains of its two paddings.
        parts, reply_parts = _PROBE.split(reply.prompt), _PROBE.split(reply.completion)
        if (len(parts), len(reply_parts)) != (3 * len(roles) - 2, 4):
            raise InvalidInputError("it repeats a message")
        parts += reply_parts[1:3]
        for index, key in enumerate(list_turn_keys(messages)):
            prefix, start_padding, end_padding = parts[3 * index : 3 * index + 3]
            affixes = reply_parts[::3] if index == len(roles) - 1 else []
            turns.setdefault(key, Turn(prefix, not start_padding, not end_padding, *affixes))
    return turns


def _list_searched_texts(source: str) -> set[str]:
    """Return the string constants that the template searches for, in a message's content or elsewhere."""
    tree = jinja2.Environment(extensions=["jinja2.ext.loopcontrols"]).parse(_GENERATION_TAG.sub("", source))
    operands = [node.expr for node in tree.find_all(nodes.Compare) if node.ops[0].op in ("in", "notin")]
    for call in tree.find_all((nodes.Call, nodes.Filter)):
        assert isinstance(call, nodes.Call | nodes.Filter)
        if (
            call.name if isinstance(call, nodes.Filter) else getattr(call.node, "attr", "")
        ) in _SEARCH_METHODS:
            operands += call.args[:1]
    constants = (item for operand in operands for item in (operand, *operand.find_all(nodes.Const)))
    return {item.value for item in constants if isinstance(item, nodes.Const) and isinstance(item.value, str)}


def _iterate_test_chats(searched_texts: Sequence[str]) -> Iterator[list[Message]]:
    generator = random.Random(0)
    for roles in _iterate_role_sequences():
        yield _create_messages(roles, generator.sample(_AWKWARD_TEXTS[:-1], len(roles)))
    for length in _LONG_CHAT_LENGTHS:
        yield _create_messages(("user", "assistant") * (length // 2), _AWKWARD_TEXTS[:-1])
    for text in (*_AWKWARD_TEXTS, *(f"{text}a{text}b{text}" for text in searched_texts)):
        for system_roles in ((), ("system",)):
            yield _create_messages((*system_roles, "user", "assistant", "user", "assistant"), [text])


def _encode_reply(encoder: ChatEncoder, messages: Sequence[Message]) -> tuple[list[int], list[int]] | None:
    with contextlib.suppress(UnsupportedReplyError):
        return encoder.encode_last_reply(messages, {})
    return None


def compile_template(
    encoder: ChatEncoder, directory: Path, vocabulary_size: int, context_length: int
) -> bytes:
    """Return the table for the Jinja template of `encoder`, or raise InvalidInputError with the obstacle.

    `directory` holds the encoder's tokenizer.json.
    """
    template = encoder.template
    table = TemplateTable(
        1,
        _derive_turns(template),
        sorted(encoder.bos_token_ids),
        template.stop_token_ids,
        vocabulary_size,
        context_length,
    )
    content = encode_message(table)
    compiled_template = CompiledTemplate(decode_message(content, TemplateTable), directory)
    compiled_encoder = ChatEncoder(compiled_template, context_length, encoder.vocabulary_size)
    searched_texts = _list_searched_texts(template.tokenizer.get_chat_template())
    added_tokens = [token.content for token in template.tokenizer.added_tokens_decoder.values()]
    for text in sorted(searched_texts):
        # A test chat would miss a condition that needs two such texts.
        if not (
            _KEY_OR_CHARACTER.fullmatch(text)
            or CONTROL_TEXT.search(text)
            or any(map(text.count, added_tokens))
        ):
            raise InvalidInputError(f"it searches for the text {text!r}")
    searched_texts.add(" ".join(itertools.filterfalse(CONTROL_TEXT.search, added_tokens)))
    for messages in _iterate_test_chats(sorted(searched_texts)):
        if is_plain_chat(messages, {}) and _encode_reply(compiled_encoder, messages) != _encode_reply(
            encoder, messages
        ):
            roles = ", ".join(message["role"] for message in messages[:5])
            raise InvalidInputError(
                f"a table gives other tokens for the roles {roles} "
                f"with the reply {messages[-1]['content'][:40]!r}"
            )
    return content
