"""The prompt of a reply under a chat template, and the text that the model must generate after it.

A template's rendering of a finished chat is not what the model saw while it replied: templates move the
system prompt, remove reasoning and omit the stop token. See journal/training-targets.md.
"""

import json
import os
import re
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Sequence
from datetime import datetime
from functools import reduce
from typing import Any

from fedlap.training.chats.formats import Message
from fedlap.training.chats.record_fields import is_sentence, iterate_leaves, quote_name
from fedlap.training.encoding.dialects import Dialect, decode_arguments, iterate_dialects
from fedlap.training.encoding.replies import THINK_END, THINK_START, RenderedReply, UnsupportedReplyError

_MARKER, _PROBE_TEXT = "fedlapMarker7f3a", "fedlapProbe7f3a"
_INLINE_REASONING = re.compile(r"(?:\s*<think>)?(?P<reasoning>.*)</think>\s*", re.DOTALL)
_INCOMPLETE_TAG = re.compile(r"<[^<>]*\Z")
_WORD, _ESCAPE = re.compile(r"\w+"), re.compile(r"\\[nrt]")
_PROBE_CALL = {"type": "function", "function": {"name": _PROBE_TEXT, "arguments": {}}}
# An example is identified by its tokens, so they must not depend on the clock.
_TEMPLATE_DATE = datetime(2024, 7, 26)
_DATE_FIELDS = {
    directive: _TEMPLATE_DATE.strftime(directive)
    for code in "aAbBcCdDeFgGhHIjklmMpPrRSTuUVwWxXyYzZ"
    for directive in (f"%{code}", f"%-{code}")
}
# Transformers passes only JSON values to a template. It removes the line break after a block.
_DATE_MACRO = (
    "{% macro strftime_now(format) %}{% for part in format.split('%%') %}"
    "{% set state = namespace(text=part) %}"
    "{% for directive, value in " + json.dumps(list(_DATE_FIELDS.items())) + " %}"
    "{% set state.text = state.text.replace(directive, value) %}"
    "{% endfor %}{{ state.text }}{{ '' if loop.last else '%' }}{% endfor %}{% endmacro %}\n"
)


class _DroppedInputError(UnsupportedReplyError):
    """The template renders the chat, but without one of its fields."""


def _iterate_inputs(message: Message, is_reply: bool = True) -> Iterator[tuple[str, str]]:
    """Yield (field name, text) for what a template must not drop from a message.

    Templates remove reasoning, and the text beside a tool call, from earlier turns during inference too.
    """
    for call in message.get("tool_calls", ()):
        leaves = iterate_leaves([call["function"]["name"], decode_arguments(call)])
        yield from (("`tool_calls`", str(leaf)) for leaf in leaves if not isinstance(leaf, bool))
    text = message["content"].rpartition(THINK_END)[2]
    if "tool_calls" not in message:
        yield f"the role `{message['role']}`", text
    elif is_reply:
        yield "`content` beside `tool_calls`", text


def _iterate_tool_texts(value: Any, key: str = "") -> Iterator[str]:
    """Yield what a call depends on in a tool's definition: names, permitted values and descriptions."""
    if isinstance(value, dict):
        for name, item in value.items():
            if key == "properties":
                yield name
            if key == "properties" or name not in ("title", "outputSchema", "return"):
                yield from _iterate_tool_texts(item, "" if key == "properties" else name)
    elif isinstance(value, list):
        for item in value:
            yield from _iterate_tool_texts(item, key)
    elif isinstance(value, str) and (key in ("name", "description", "enum") or is_sentence(value)):
        yield value


def _iterate_prompt_inputs(
    messages: Sequence[Message], reply: Message, arguments: dict[str, Any]
) -> Iterator[tuple[str, str]]:
    for message in messages:
        yield from _iterate_inputs(message, is_reply=False)
    speakers = {message.get("name") for message in messages if message["role"] == "user"} - {None}
    if len(speakers) > 1:
        yield from (("`name`, which distinguishes several users", str(name)) for name in speakers)
    elif speakers and str(name := speakers.pop()) in _WORD.findall(reply["content"]):
        is_in_dialogue = any(str(name) in _WORD.findall(message["content"]) for message in messages)
        yield "the user's `name`, which the reply mentions", "" if is_in_dialogue else str(name)
    for name, value in arguments.items():
        if name == "tools":
            texts = list(_iterate_tool_texts(value))
        elif name == "documents":
            texts = []
            for document in value:
                leaves = sorted(map(str, iterate_leaves(document)), key=len)
                texts += [*filter(is_sentence, leaves[:-1]), *leaves[-1:]]
        else:
            texts = list(filter(is_sentence, iterate_leaves(value)))
        yield from ((quote_name(name), str(text)) for text in texts)


def _require_texts(inputs: Iterable[tuple[str, str]], rendered_text: str, suffix: str = "") -> None:
    """Require each word as often as `inputs` have it. Templates trim, quote and escape the rest."""
    inputs = list(inputs)
    expected_counts = Counter(_WORD.findall(" ".join(text for _, text in inputs)))
    # An escape sequence, or a template's own text, can adjoin a word.
    for word in expected_counts - Counter(_WORD.findall(_ESCAPE.sub(" ", rendered_text))):
        if rendered_text.count(word) < expected_counts[word]:
            candidates = [(name, text) for name, text in inputs if word in _WORD.findall(text)]
            dropped = [item for item in candidates if item[1].strip() not in rendered_text] or candidates
            raise _DroppedInputError(f"the chat template drops {' or '.join(dict(dropped))}{suffix}")


def _require_inputs(messages: Sequence[Message], arguments: dict[str, Any], reply: RenderedReply) -> None:
    _require_texts(_iterate_prompt_inputs(messages[:-1], messages[-1], arguments), reply.prompt)
    _require_texts(_iterate_inputs(messages[-1]), reply.completion)
    # Some templates print a list or an object where they expect text.
    if "[{'type': 'text'" in reply.completion and "[{'type'" not in messages[-1]["content"]:
        raise UnsupportedReplyError("the chat template expects `content` as text")
    for call in (call for message in messages for call in message.get("tool_calls", ())):
        arguments = decode_arguments(call)
        is_python_literal = str(arguments) != json.dumps(arguments) and isinstance(arguments, dict)
        if is_python_literal and str(arguments) in reply.prompt + reply.completion:
            raise UnsupportedReplyError("the chat template expects the `arguments` of `tool_calls` as text")


class ChatTemplate:
    def __init__(self, tokenizer: Any, eos_token_ids: Collection[int] = ()) -> None:
        """`eos_token_ids` are the checkpoint's. Raise UnsupportedReplyError if no chat can be rendered."""
        self.tokenizer = tokenizer
        self._has_think_tags = THINK_END in str(tokenizer.chat_template)
        self._reads_reasoning_field = "reasoning_content" in str(tokenizer.chat_template)
        self._special_tokens = {token.content for token in tokenizer.added_tokens_decoder.values()} - {
            THINK_START,
            THINK_END,
        }
        # convert_ids_to_tokens would apply the normaliser to a token with the flag `normalized`.
        stop_ids, added_tokens = {*eos_token_ids, tokenizer.eos_token_id}, tokenizer.added_tokens_decoder
        self._stop_tokens = {token.content for index, token in added_tokens.items() if index in stop_ids}
        self._text_ending = self._probe_ending({"content": _PROBE_TEXT}, "user")
        try:
            self._call_ending = self._probe_ending({"content": "", "tool_calls": [_PROBE_CALL]}, "tool")
        except UnsupportedReplyError:
            self._call_ending = self._text_ending

    @property
    def stop_token_ids(self) -> list[int]:
        """The checkpoint's stop tokens, and the template's end-of-turn token if they lack it."""
        return sorted(self.tokenizer.convert_tokens_to_ids(list(self._stop_tokens)))

    def render_reply(self, messages: Sequence[Message], arguments: dict[str, Any]) -> RenderedReply:
        """Render the last of `messages`. `arguments` are variables of the template, such as `tools`."""
        if self._reads_reasoning_field:
            messages = list(map(_extract_reasoning, messages))
        _, reply = self._render_turn(messages, arguments)
        own_text = json.dumps(messages[-1], ensure_ascii=False)
        if stop_token := _find_first(self._stop_tokens, own_text):
            raise UnsupportedReplyError(f"a reply contains the stop token {stop_token}")
        completion = reply.completion
        if not _find_first(self._stop_tokens, completion):
            completion += self._call_ending if "tool_calls" in messages[-1] else self._text_ending
        completion = self._cut_after_stop_token(completion)
        _require_texts(_iterate_inputs(messages[-1]), completion, " before the first stop token")
        return RenderedReply(reply.prompt, completion)

    def _cut_after_stop_token(self, text: str) -> str:
        stop_token = _find_first(self._stop_tokens, text)
        return text[: text.index(stop_token) + len(stop_token)] if stop_token else ""

    def _probe_ending(self, fields: Message, next_role: str) -> str:
        """Find the token that ends a reply with `fields`. Return the text to append if it has none.

        GLM's replies end with the first token of the next turn. A base model's configuration often
        lacks the end-of-turn token, which then becomes a stop token here.
        """
        messages = [{"role": "user", "content": "Hello"}, {"role": "assistant"} | fields]
        dialect, reply = self._render_turn(messages, {})
        suffix = reply.completion.rpartition(_PROBE_TEXT)[2]
        if _find_first(self._stop_tokens, suffix):
            return ""
        next_message = {"role": next_role, "content": _MARKER}
        history = self._apply_template(dialect, [*messages, next_message], {})
        between = history.partition(_MARKER)[0].rpartition(_PROBE_TEXT)[2]
        opening = between.removeprefix(suffix)
        if ending := self._cut_after_stop_token(opening):
            return ending
        # The last special token ends the turn, unless the template always appends a generation prompt.
        own_tokens = {token for token in self._special_tokens if token in suffix}
        if next_role == "tool" or not _WORD.search(reduce(_remove_text, own_tokens, suffix)):
            own_tokens = {token for token in own_tokens if suffix.rstrip().endswith(token)}
        own_token = _find_first(own_tokens, suffix)
        if stop_token := own_token or _find_first(self._special_tokens, opening):
            self._stop_tokens.add(stop_token)
            return "" if own_token else self._cut_after_stop_token(opening)
        if not self.tokenizer.eos_token:
            raise UnsupportedReplyError("the chat template has no end-of-turn token, and no eos_token is set")
        return str(self.tokenizer.eos_token)

    def _render_turn(
        self, messages: Sequence[Message], arguments: dict[str, Any]
    ) -> tuple[Dialect, RenderedReply]:
        """Return the first dialect in which the template keeps every input, and the reply in it."""
        errors = []
        for dialect in iterate_dialects(messages):
            try:
                reply = self._render_in_dialect(dialect, messages, arguments)
                _require_inputs(messages, arguments, reply)
            except UnsupportedReplyError as error:
                errors.append(error)
            else:
                return dialect, reply
        # A dialect that renders names the exact field, unlike one that the template refuses.
        raise next((error for error in errors if isinstance(error, _DroppedInputError)), errors[0])

    def _render_in_dialect(
        self, dialect: Dialect, messages: Sequence[Message], arguments: dict[str, Any]
    ) -> RenderedReply:
        *context, reply = messages
        if "reasoning_content" in reply or THINK_END in reply["content"]:
            arguments = {"enable_thinking": True, "thinking": True} | arguments
        prompt = self._apply_template(dialect, context, arguments, is_prompt=True)
        text = self._apply_template(dialect, messages, arguments)
        if text.startswith(prompt):
            return RenderedReply(prompt, self._restore_reasoning(prompt, text[len(prompt) :], reply))

        # The template rewrites the context. A marker at its end shows where the two texts continue.
        context[-1] = context[-1] | {"content": context[-1]["content"] + _MARKER}
        _, marker, prompt_tail = self._apply_template(dialect, context, arguments, True).rpartition(_MARKER)
        _, other_marker, tail = self._apply_template(dialect, [*context, reply], arguments).rpartition(
            _MARKER
        )
        if not marker or not other_marker:
            raise _DroppedInputError(f"the chat template drops the role `{context[-1]['role']}`")
        if tail.startswith(prompt_tail):
            turn = tail[len(prompt_tail) :]
        else:  # The generation prompt ends with text that a finished turn lacks, such as <think>.
            header = _INCOMPLETE_TAG.sub("", os.path.commonprefix([prompt_tail, tail]))  # noqa: RUF071
            turn = tail[len(header) :]
            turn = turn[match.end() :] if (match := _INLINE_REASONING.match(turn)) else turn
        return RenderedReply(prompt, self._restore_reasoning(prompt, turn, reply))

    def _restore_reasoning(self, prompt: str, turn: str, reply: Message) -> str:
        """Return `turn` with the reasoning of `reply`, which templates remove from finished turns."""
        inline_match = _INLINE_REASONING.match(reply["content"])
        reasoning = reply.get("reasoning_content") or (inline_match["reasoning"] if inline_match else "")
        is_open = prompt.rstrip().endswith(THINK_START)
        if reasoning.strip() in turn and (THINK_END in turn or not is_open):
            return turn
        if not is_open and (
            prompt.rstrip().endswith(THINK_END) or not (inline_match or self._has_think_tags)
        ):
            raise _DroppedInputError("the chat template drops `reasoning_content`")
        if inline_match and "reasoning_content" not in reply:
            block: str = reply["content"][inline_match.start("reasoning") : inline_match.end()]
        elif is_open and not prompt.endswith("\n"):
            block = reasoning + THINK_END
        else:
            block = f"\n{reasoning.strip()}\n{THINK_END}\n\n"
        if is_open and prompt.endswith("\n"):
            block = block.removeprefix("\n")
        answer = turn[match.end() :] if (match := _INLINE_REASONING.match(turn)) else turn
        return ("" if is_open else THINK_START) + block + (answer.lstrip() if block[-1].isspace() else answer)

    def _apply_template(
        self,
        dialect: Dialect,
        messages: Sequence[Message],
        arguments: dict[str, Any],
        is_prompt: bool = False,
    ) -> str:
        options = arguments | {"tokenize": False, "add_generation_prompt": is_prompt, "chat_template": None}
        try:
            if "strftime_now" in (template := self.tokenizer.get_chat_template(None, options.get("tools"))):
                options["chat_template"] = _DATE_MACRO + template
            return str(self.tokenizer.apply_chat_template(dialect.convert_messages(messages), **options))
        except Exception as error:  # A template is a program, and can fail in any way.
            # The template's own message can quote the chat.
            names = [f"`{message['role']}`" for message in messages]
            names += ["`tool_calls`" for message in messages if "tool_calls" in message]
            raise UnsupportedReplyError(
                f"the chat template refuses a chat with {', '.join(dict.fromkeys(names))}, or their order "
                f"({type(error).__name__})"
            ) from None


def _find_first(tokens: Collection[str], text: str) -> str | None:
    """Return the one of `tokens` that occurs first in `text`."""
    present_tokens = (token for token in tokens if token.strip() and token in text)
    return min(present_tokens, key=lambda token: (text.index(token), -len(token)), default=None)


def _remove_text(text: str, token: str) -> str:
    return text.replace(token, "")


def _extract_reasoning(message: Message) -> Message:
    """Move a reply's leading <think> block to `reasoning_content`."""
    is_inline = message["role"] == "assistant" and message["content"].lstrip().startswith(THINK_START)
    if not is_inline or not (match := _INLINE_REASONING.match(message["content"])):
        return message
    fields = {"reasoning_content": match["reasoning"].strip("\n")} if match["reasoning"].strip() else {}
    return fields | message | {"content": message["content"][match.end() :]}
