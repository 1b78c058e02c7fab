"""Which of the frozen updates a seal counts."""

import itertools

import pytest
from msgspec.structs import replace

from fedlap.coordinator.commit.selection import SelectionError, assign_contributions, select_contributions
from fedlap.protocol.job import JobSpec, create_descriptor
from fedlap.protocol.manifest import Contribution
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.protocol.seal_messages import FreezeReply
from tests.support.masking import MaskedJob

MASKED_JOB = MaskedJob(clients_per_round=40, min_updates=2).descriptor
PLAIN_JOB = create_descriptor(
    "job", JobSpec(rounds=2, clients_per_round=2, secure_aggregation=False), MASKED_JOB.layout
)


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
        assert select_contributions(PLAIN_JOB, ordered_replies) == [full, other, third]
    assert assign_contributions([full, other, third], replies) == {"one": [], "two": ["a", "b", "c"]}


def test_duplicate_is_assigned_to_the_aggregator_that_has_merged_it():
    first, second = create_contribution("a"), create_contribution("b")
    reply = create_reply(first, second)
    replies = {"one": replace(reply, merged_ids=frozenset("a")), "two": reply}
    assert assign_contributions([first, second], replies) == {"one": ["a"], "two": ["b"]}


def test_clients_with_one_credential_count_once():
    contributions = [create_contribution(f"client-{index}") for index in range(11)]
    shared_ids = {"client-0", "client-1", "client-2"}
    selection = select_contributions(MASKED_JOB, [create_reply(*contributions, shared_tag_ids=shared_ids)])
    assert (len(selection), len(shared_ids & {item.client_id for item in selection})) == (9, 1)


def test_a_sum_counts_clients_whatever_their_steps_and_never_wraps():
    job = MaskedJob(policy=PrivacyPolicy(), clients_per_round=100).descriptor
    contributions = [create_contribution(f"client-{index:03}", 1 if index else 20) for index in range(140)]
    assert select_contributions(job, [create_reply(*contributions[:100])]) == contributions[:100]
    selection = select_contributions(job, [create_reply(*contributions)])
    assert len(selection) == job.masking.max_stripe_updates and contributions[0] in selection


def test_a_refused_selection_names_the_updates_that_cannot_be_counted():
    first, second = create_contribution("a", 3), create_contribution("b")
    for job, contributions, uncounted_ids in (
        (PLAIN_JOB, [first], set()),
        (MASKED_JOB, [first, second], {"a"}),
    ):
        with pytest.raises(SelectionError, match="fewer than min_updates") as error:
            select_contributions(job, [create_reply(*contributions, shared_tag_ids={"a", "b"})])
        assert error.value.uncounted_ids == uncounted_ids


def test_a_plain_selection_omits_the_only_update_that_an_aggregator_lacks():
    *held, lone, second = (create_contribution(client_id) for client_id in "abcde")
    assert select_contributions(PLAIN_JOB, [create_reply(*held), create_reply(lone)]) == held
    assert select_contributions(PLAIN_JOB, [create_reply(*held), create_reply(held[0], lone)]) == held
    assert len(select_contributions(PLAIN_JOB, [create_reply(*held), create_reply(lone, second)])) == 5
    assert len(select_contributions(MASKED_JOB, [create_reply(*held), create_reply(lone)])) == 4


def test_a_plain_round_of_exactly_min_updates_exposes_no_update():
    replies = [create_reply(create_contribution(client_id)) for client_id in "ab"]
    with pytest.raises(SelectionError):
        select_contributions(PLAIN_JOB, replies)


def test_equal_bytes_count_for_two_clients():
    first, *others = map(create_contribution, "acde")
    replies = [
        create_reply(first, others[0]),
        create_reply(replace(first, client_id="b"), others[1]),
        create_reply(others[2]),
    ]
    assert "".join(item.client_id for item in select_contributions(PLAIN_JOB, replies)) == "abcde"
