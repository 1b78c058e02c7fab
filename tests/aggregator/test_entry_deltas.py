"""An aggregator follows a job's clients through entries that list only their changes."""

import pytest

from fedlap.protocol.announcements import AnnouncedJob, AnnouncedRound, Announcement
from fedlap.protocol.device_messages import RecordPosition
from tests.aggregator.test_check_ins import send_check_in

CLIENT_IDS = ("first", "second", "standby", "new")


async def send_entry(leader, number, *, epoch=1, invited_ids=(), sent_seconds=0.0, **fields):
    """Return whether the aggregator has adopted the entry."""
    entry = AnnouncedJob(number=number, state="running", **{"rounds": (AnnouncedRound(1),)} | fields)
    announcement = Announcement(
        position=RecordPosition(epoch, 1), number=number, leader_seconds=sent_seconds, jobs={"job-1": entry}
    )
    reply = await leader.exchange_messages(
        leader.urls[0], epoch=epoch, announcement=announcement, invited_ids={"job-1": invited_ids}
    )
    return not reply.check_ins.unadopted_job_ids


async def send_first_entry(leader, **fields):
    rounds = (AnnouncedRound(1, ("first", "second")),)
    assert await send_entry(leader, 1, rounds=rounds, unassigned_ids=("standby",), **fields)


async def list_assignments(leader):
    """Return the rounds of each invited client."""
    replies = {client_id: await send_check_in(leader, client_id) for client_id in CLIENT_IDS}
    return {
        key: [item.round for item in reply.assignments] for key, reply in replies.items() if reply.is_invited
    }


async def test_a_delta_changes_only_the_clients_that_it_names(leader):
    await send_first_entry(leader)
    rounds = (AnnouncedRound(1), AnnouncedRound(2, ("standby",), removed_ids=("second",)))
    for _ in range(2):  # The leader repeats a request whose reply is lost.
        assert await send_entry(leader, 2, base_number=1, rounds=rounds, removed_unassigned_ids=("standby",))
        assert await list_assignments(leader) == {"first": [1, 2], "second": [1], "standby": [2]}
    assert await send_entry(leader, 3, base_number=2, rounds=(AnnouncedRound(2),), unassigned_ids=("new",))
    assert await list_assignments(leader) == {"first": [2], "standby": [2], "new": []}


@pytest.mark.parametrize(("epoch", "base_number"), [(1, 2), (2, 1)])
async def test_a_delta_of_another_base_is_refused_until_a_complete_entry_arrives(leader, epoch, base_number):
    await send_first_entry(leader)
    assert not await send_entry(leader, 3, epoch=epoch, base_number=base_number, unassigned_ids=("new",))
    assert await list_assignments(leader) == {"first": [1], "second": [1], "standby": []}
    assert await send_entry(leader, 3, epoch=epoch, unassigned_ids=("new",))
    assert await list_assignments(leader) == {"new": []}


async def test_an_invitation_that_ended_between_two_entries_ends_although_no_delta_names_it(leader):
    await send_first_entry(leader, invited_ids=("new",))
    assert (await send_check_in(leader, "new")).is_invited
    await send_entry(leader, 2, base_number=1)
    assert not (await send_check_in(leader, "new")).is_invited


async def test_a_member_that_withdrew_is_invited_again_by_the_next_entry(leader):
    await send_first_entry(leader)
    await send_check_in(leader, "first", is_available=False)
    assert not (await send_check_in(leader, "first")).is_invited
    await send_entry(leader, 2, base_number=1)
    assert (await send_check_in(leader, "first")).is_invited


async def test_the_deadline_of_an_old_entry_counts_from_its_creation(leader):
    rounds = (AnnouncedRound(1, ("first",), 1000.0),)
    await send_entry(leader, 1, rounds=rounds, leader_seconds=5000.0, sent_seconds=5400.0)
    (assignment,) = (await send_check_in(leader, "first")).assignments
    assert 400 < assignment.deadline_seconds <= 600
