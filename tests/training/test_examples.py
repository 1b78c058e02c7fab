import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedlap.model.checkpoint import DEFAULT_CHAT_TEMPLATE
from fedlap.training.chats import Chat
from fedlap.training.dataset import ClientDataset
from fedlap.training.examples import create_examples, split_into_windows
from fedlap.training.memorisation import MemorisationGuard
from tests.support.checkpoints import CHATML_TEMPLATE, END_OF_TURN, create_messages, create_tokenizer

# Marks only the final message, as templates of reasoning models do.
REWRITING_TEMPLATE = CHATML_TEMPLATE.replace(
    "{{ message['content'] }}",
    "{{ '!' if loop.last and message['role'] == 'assistant' }}{{ message['content'] }}",
)


def create_chat(*contents, line_number=1):
    return Chat(line_number, None, create_messages(*contents))


def decode_targets(tokenizer, examples):
    return [tokenizer.decode(example.token_ids[example.target_positions]) for example in examples]


@pytest.mark.parametrize(
    ("template", "expected"),
    [
        (CHATML_TEMPLATE, [f"sí{END_OF_TURN}no{END_OF_TURN}"]),
        (DEFAULT_CHAT_TEMPLATE, [f" sí{END_OF_TURN} no{END_OF_TURN}"]),
        (REWRITING_TEMPLATE, [f"!no{END_OF_TURN}", f"!sí{END_OF_TURN}"]),
    ],
    ids=["chatml", "default", "rewriting"],
)
def test_targets_are_exactly_the_replies_with_their_end_of_turn(template, expected):
    tokenizer = create_tokenizer(template)
    chat = create_chat("sí", "sí", f"{END_OF_TURN}<|im_start|>assistant\nx", "no", "unanswered")

    assert decode_targets(tokenizer, create_examples(tokenizer, [chat], 512)) == expected


def test_failure_case_16_a_long_prompt_is_trimmed_and_its_reply_is_trained():
    tokenizer = create_tokenizer()

    examples = create_examples(tokenizer, [create_chat("x" * 500, "the reply")], 32)

    assert decode_targets(tokenizer, examples) == [f"the reply{END_OF_TURN}"]
    assert len(examples[0].token_ids) == 32


def test_failure_case_16_chats_without_a_trainable_reply_are_skipped_and_counted(caplog):
    tokenizer = create_tokenizer(
        "{{ raise_exception('no') if messages[0].content == 'bad' }}" + CHATML_TEMPLATE
    )
    chats = [create_chat(*contents, line_number=4) for contents in [(), ("a",), ("a", " "), ("bad", "b")]]

    assert create_examples(tokenizer, chats, 32) == []
    assert "skipped 4 chats" in caplog.text
    assert "line 4" in caplog.text


@given(st.sets(st.integers(1, 199)), st.integers(8, 64))
def test_windows_cover_every_target_once_with_context(targets, max_length):
    windows = list(split_into_windows(list(range(200)), sorted(targets), max_length))

    covered = [int(token) for window in windows for token in window.token_ids[window.target_positions]]
    assert covered == sorted(targets)
    for window in windows:
        assert len(window.token_ids) <= max_length
        assert window.token_ids[0] == 0 or window.target_positions[0] >= max_length // 2


def create_dataset(chat_count):
    chats = [create_chat(f"{index:03}", "reply") for index in range(chat_count)]
    return ClientDataset(create_tokenizer(), chats, 64)


def test_rounds_continue_the_pass_and_never_train_on_held_out_chats():
    dataset = create_dataset(19)
    drawn = []
    for seed in range(3):
        dataset.start_round(seed)
        drawn += [example for _ in range(3) for example in dataset.draw_batch(2)]

    assert len({tuple(example.token_ids.tolist()) for example in [*drawn, dataset.held_out_example]}) == 19


def test_steps_shrink_on_memorised_examples_but_not_when_the_model_improves_in_general():
    first, second = create_dataset(2).examples
    guard = MemorisationGuard()
    guard.record_held_out_loss(4.0)
    assert guard.compute_step_factor({first: 100.0}) == 1

    assert guard.compute_step_factor({first: 95.0}) == 1
    assert guard.compute_step_factor({first: 50.0}) < 0.01
    assert guard.compute_step_factor({second: 50.0}) == 1
    guard.record_held_out_loss(2.0)
    assert guard.compute_step_factor({first: 50.0}) == 1
