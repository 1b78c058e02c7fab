"""The client table keeps its counts, rows and memberships consistent while clients come and go."""

import random

import numpy as np
import pytest

from fedlap.aggregation.fleet.fleet_sample import FleetSample
from fedlap.coordinator.scheduling.client_table import ClientState, ClientTable
from fedlap.coordinator.scheduling.scheduler import Scheduler
from fedlap.protocol.device_messages import CheckIn
from tests.coordinator.scheduled_fleet import ScheduledFleet


@pytest.mark.parametrize("seed", range(5))
def test_the_table_agrees_with_a_dictionary_through_growth_and_compaction(seed):
    generator, clients, expected, cohorts = random.Random(seed), ClientTable(), {}, {}
    client_ids = [f"client-{index}" for index in range(300)]
    for step in range(3000):
        client_id = generator.choice(client_ids)
        if client_id in expected and generator.random() < 0.5:
            clients.remove_client(client_id)
            del expected[client_id]
        else:
            report = expected[client_id] = CheckIn(contributed_rounds=step, attributes={"step": str(step)})
            row = clients[client_id] if client_id in clients else clients.add_client(client_id, report, 0.0)
            clients.record_report(row, report, 0.0, 1.0, 0)
        if step % 70 == 0:
            cohorts = dict(list(cohorts.items())[-1:]) | {step // 70: tuple(generator.sample(client_ids, 50))}
            clients.record_cohorts(cohorts)
            clients.discard_former_rows()
            clients.set_states(np.array([generator.randrange(2, 6) for _ in expected]))
        rows = clients.list_rows()
        assert clients.list_ids(rows) == list(expected) and rows.tolist() == list(clients.values())
        assert clients.contributed_rounds[rows].tolist() == [
            item.contributed_rounds for item in expected.values()
        ]
        attributes = [clients.attribute_sets[index] for index in clients.attributes_index[rows]]
        assert attributes == [item.attributes for item in expected.values()]
        for number, member_ids in cohorts.items():
            assert (
                set(clients.list_ids(rows[clients.is_member(rows, number)])) == expected.keys() & member_ids
            )
        for state in list(ClientState)[1:]:
            assert clients.count_clients(state) == len(clients.list_rows(state))
    assert clients.row_count < 400 and len(clients.attribute_sets) < 800


def test_clients_that_come_and_go_without_a_commit_do_not_grow_the_table():
    fleet = ScheduledFleet(7)
    for index in range(1000):
        assert fleet.check_in_clients([f"visitor-{index}"])
        fleet.send_reports({f"visitor-{index}": CheckIn("job", is_available=False)})
        fleet.scheduler.refresh_plans(fleet.now, is_forced=True)
    assert fleet.scheduler.invitations.clients.row_count < 300


def test_frequent_revocations_reach_every_member_of_a_large_job_in_bounded_steps():
    fleet, sample = ScheduledFleet(1200, clients_per_round=1000), FleetSample()
    invitations = Scheduler(fleet.descriptor, fleet.job, 0.0, sample).invitations
    member_ids, withdrawn_counts = fleet.job.cohorts[0].client_ids, [0]
    for change_count in range(1, 7):
        sample.apply_revocations({f"subject:{key}" for key in member_ids}, change_count)
        invitations.apply_revocations()
        withdrawn_counts.append(len(invitations.withdrawn_ids))
    assert withdrawn_counts[-1] == len(member_ids) and max(np.diff(withdrawn_counts)) < 300
