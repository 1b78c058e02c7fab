"""A delta between any two entries of a job leads to the same clients as a complete entry."""

import random

import pytest

from fedlap.protocol.announcements import AnnouncedJob, AnnouncedRound
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.job_clients import JobClients


def encode_entry(clients, base, base_number):
    entry = AnnouncedJob(rounds=tuple(map(AnnouncedRound, clients.member_ids)))
    return encode_message(clients.encode_delta(entry, base, base_number))


def draw_clients(generator):
    def draw_ids():
        return {f"client-{index}" for index in generator.sample(range(12), generator.randrange(8))}

    first_round = generator.randrange(1, 5)
    numbers = range(first_round, first_round + generator.randrange(3))
    return JobClients({number: draw_ids() for number in numbers}, draw_ids(), draw_ids())


@pytest.mark.parametrize("is_complete", [False, True])
def test_an_entry_reproduces_the_leaders_clients_and_leaves_its_base_unchanged(is_complete):
    for seed in range(300):
        generator = random.Random(seed)
        base, clients = draw_clients(generator), draw_clients(generator)
        data = encode_entry(clients, JobClients(), 0) if is_complete else encode_entry(clients, base, 7)
        assert base.apply_entry(decode_message(data, AnnouncedJob)) == clients
        assert base == draw_clients(random.Random(seed))


def test_the_entry_of_a_commit_names_only_the_clients_that_rotate():
    members = {f"member-{index}" for index in range(10_000)}
    base = JobClients({1: members, 2: members}, {"new", "standby"})
    clients = JobClients({2: members, 3: members - {"member-0"} | {"new"}}, {"standby"})
    data = encode_entry(clients, base, 1)
    assert len(data) < 300 and base.apply_entry(decode_message(data, AnnouncedJob)) == clients
