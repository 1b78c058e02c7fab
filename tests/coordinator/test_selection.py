"""Which of the frozen updates a seal counts."""

import itertools

import pytest
from msgspec.structs import replace

from fedlap.coordinator.commit.selection import SelectionError, assign_contributions, select_contributions
from fedlap.protocol.manifest import Contribution
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.protocol.seal_messages import FreezeReply
from tests.support.masking import MaskedJob

JOB = MaskedJob(clients_per_round=40, min_updates=2).descriptor


def create_contribution(client_id, step_count=8, **fields):
    return Contribution(
        client_id=client_id,
        digest=f"{client_id}{step_count}",
        weight=1,
        step_count=step_count,
        bits=4,
        **fields,
    )


def create_reply(*contributions, shared_tag_ids=()):
    tags = {item.digest: "" if item.client_id in shared_tag_ids else item.client_id for item in contributions}
    return FreezeReply("", contributions, tags)


def test_a_retry_on_two_aggregators_is_counted_once_with_its_most_steps():
    short, full, other = create_contribution("a", 3), create_contribution("a"), create_contribution("b")
    third = create_contribution("c")
    replies = {"one": create_reply(short, other), "two": create_reply(other, full, third)}
    for ordered_replies in itertools.permutations(replies.values()):
        assert select_contributions(JOB, ordered_replies) == [full, other, third]
    assert assign_contributions([full, other, third], replies) == {"one": [], "two": ["a", "b", "c"]}


def test_duplicate_is_assigned_to_the_aggregator_that_has_merged_it():
    first, second = create_contribution("a"), create_contribution("b")
    reply = create_reply(first, second)
    replies = {"one": replace(reply, merged_ids=frozenset("a")), "two": reply}
    assert assign_contributions([first, second], replies) == {"one": ["a"], "two": ["b"]}


def test_clients_with_one_credential_count_once():
    contributions = [create_contribution(f"client-{index}") for index in range(11)]
    shared_ids = {"client-0", "client-1", "client-2"}
    selection = select_contributions(JOB, [create_reply(*contributions, shared_tag_ids=shared_ids)])
    assert (len(selection), len(shared_ids & {item.client_id for item in selection})) == (9, 1)


def test_a_sum_counts_clients_whatever_their_steps_and_never_wraps():
    job = MaskedJob(policy=PrivacyPolicy(), clients_per_round=100).descriptor
    contributions = [create_contribution(f"client-{index:03}", 1 if index else 20) for index in range(140)]
    assert select_contributions(job, [create_reply(*contributions[:100])]) == contributions[:100]
    selection = select_contributions(job, [create_reply(*contributions)])
    assert len(selection) == job.masking.max_stripe_updates and contributions[0] in selection


def test_a_refused_selection_names_the_updates_that_cannot_be_counted():
    first, second = create_contribution("a", 3), create_contribution("b")
    for contributions, uncounted_ids in (([first], set()), ([first, second], {"a"})):
        with pytest.raises(SelectionError, match="fewer than min_updates") as error:
            select_contributions(JOB, [create_reply(*contributions, shared_tag_ids={"a", "b"})])
        assert error.value.uncounted_ids == uncounted_ids


def test_an_update_that_is_alone_at_its_aggregator_counts():
    *held, lone = (create_contribution(client_id) for client_id in "abcd")
    assert select_contributions(JOB, [create_reply(*held), create_reply(lone)]) == [*held, lone]


def test_equal_bytes_of_two_clients_count_once():
    first, *others = map(create_contribution, "acde")
    replies = [
        create_reply(first, others[0]),
        create_reply(replace(first, client_id="b"), others[1]),
        create_reply(others[2]),
    ]
    assert "".join(item.client_id for item in select_contributions(JOB, replies)) == "bcde"
