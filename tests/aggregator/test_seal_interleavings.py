"""Two leaders seal one round over a network that reorders, duplicates and drops their messages."""

import collections
import random

import msgspec
import pytest

from fedlap.aggregator.seal.fence import SealFence
from fedlap.protocol.errors import FencedError, InvalidInputError
from fedlap.protocol.seal_messages import SealLabel

AGGREGATOR_COUNT = 3
RANGE_COUNT = 3


def run_leader(epoch, results):
    """Yield (operation, aggregator index, label, argument), and receive the reply or None."""
    for attempt in range(1, 1000):
        label = SealLabel("job", 1, epoch, attempt)
        parts, selected = [], set()
        for index in range(AGGREGATOR_COUNT):
            parts.append(set((yield "freeze", index, label, None) or ()) - selected)
            selected |= parts[-1]
        label = msgspec.structs.replace(label, selection_digest=repr(sorted(selected)))
        for index, part in enumerate(parts):
            yield "select", index, label, part
        for _ in range(RANGE_COUNT):
            replies = []
            for index in range(AGGREGATOR_COUNT):
                replies.append((yield "read", index, label, None))
            if None not in replies:
                results.append((selected, collections.Counter(each for reply in replies for each in reply)))
        for index in range(AGGREGATOR_COUNT):
            yield "unfreeze", index, label, None


def simulate_seals(seed):
    generator = random.Random(seed)
    fences = [SealFence() for _ in range(AGGREGATOR_COUNT)]
    updates = [set() for _ in fences]
    highest = [(0, 0) for _ in fences]
    results, delayed = [], []

    def deliver_request(operation, index, label, argument):
        fence = fences[index]
        try:
            match operation:
                case "freeze":
                    reply = fence.freeze_round(label, updates[index])
                case "select":
                    reply = fence.select_updates(label, argument)
                case "read":
                    reply = fence.get_selection(label)
                case "unfreeze":
                    reply = fence.unfreeze_round(label)
        except FencedError:
            return None
        assert (label.epoch, label.attempt) >= highest[index]
        highest[index] = (label.epoch, label.attempt)
        return reply

    leaders = [run_leader(epoch, results) for epoch in (1, 2)]
    pending = [next(leader) for leader in leaders]
    takeover_step = generator.randrange(200)
    for step in range(400):
        event, index = generator.random(), generator.randrange(AGGREGATOR_COUNT)
        if event < 0.2:
            updates[index].add(f"client-{generator.randrange(12)}")
        elif event < 0.22 and step >= takeover_step:
            fences[index].observe_epoch(2)
            highest[index] = max(highest[index], (2, -1))
        elif event < 0.225:
            fences[index], updates[index], highest[index] = SealFence(), set(), (0, 0)
        elif event < 0.35 and delayed:
            # A delayed request meets a restarted aggregator only if its connection survived, which it cannot.
            fence, message = generator.choice(delayed)
            if fence is fences[message[1]]:
                deliver_request(*message)
        else:
            leader_index = generator.randrange(2) if step >= takeover_step else 0
            message = pending[leader_index]
            delayed.append((fences[message[1]], message))
            reply = deliver_request(*message) if generator.random() > 0.03 else None
            pending[leader_index] = leaders[leader_index].send(reply)
    return results


def test_every_reduced_range_holds_exactly_its_selection():
    range_count = 0
    for seed in range(1000):
        for selected, counts in simulate_seals(seed):
            assert counts == dict.fromkeys(selected, 1), f"seed {seed}"
            range_count += 1
    assert range_count > 5000


def test_label_cannot_be_bound_to_a_second_or_unknown_selection():
    fence, label = SealFence(), SealLabel("job", 1, 1, 1, "digest")
    fence.freeze_round(msgspec.structs.replace(label, selection_digest=""), ["a", "b"])
    with pytest.raises(InvalidInputError):
        fence.select_updates(label, ["c"])
    fence.select_updates(label, ["a"])
    for other_label, client_ids in (
        (label, ["b"]),
        (msgspec.structs.replace(label, selection_digest="x"), ["a"]),
    ):
        with pytest.raises(FencedError):
            fence.select_updates(other_label, client_ids)
    assert fence.get_selection(label) == {"a"}


def test_freeze_that_arrives_after_its_unfreeze_is_refused():
    fence, label = SealFence(), SealLabel("job", 1, 1, 1)
    fence.unfreeze_round(label)
    with pytest.raises(FencedError):
        fence.freeze_round(label, [])
    assert not fence.is_frozen(1)
