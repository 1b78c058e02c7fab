"""A private job is planned with the budget that its clients really have, and says so if they run out."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from fedlap.aggregation.accounting import add_round, compute_job_cost, compute_max_cost, compute_round_cost
from fedlap.aggregation.fleet_costs import include_reported_costs
from fedlap.aggregation.job_plan import plan_job
from fedlap.aggregator.server import run_aggregator
from fedlap.client.access import TokenSource
from fedlap.coordinator.aggregators.census import ClientCensus
from fedlap.coordinator.job_runner import JobRunner
from fedlap.coordinator.scheduling.client_charges import ClientCharges
from fedlap.coordinator.server import run_coordinator
from fedlap.coordinator.state.service_state import ServiceState
from fedlap.key_holder.server import run_key_holder
from fedlap.key_holder.store import KeyHolderStore
from fedlap.operations.jobs import validate_continuation
from fedlap.operations.operator_client import OperatorClient
from fedlap.operations.provisioning import create_access_profile, get_node_directory
from fedlap.protocol.announcements import ClientReport
from fedlap.protocol.device_messages import CheckIn
from fedlap.protocol.encoding import decode_message
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import JobDescriptor, JobSpec, create_descriptor
from fedlap.protocol.key_holder_messages import CostQuantile, PolicyReply, RecordedCosts
from fedlap.protocol.log import BlobLog, Log
from fedlap.protocol.operator_messages import JobSubmission, VersionReference
from fedlap.protocol.privacy import BudgetReport, PrivacyPolicy
from fedlap.runtime.key_holders import KeyHolderClient
from fedlap.runtime.tasks import run_until_first_exit
from fedlap.security.tokens import read_unverified_claims
from fedlap.storage.blobs import BlobStore
from tests.coordinator.fleet import run_clients, run_servers, run_tasks, wait_for_phase, wait_for_status
from tests.coordinator.jobs import create_job, create_summary
from tests.support.cluster import wait_until
from tests.support.trainer import TinyTrainer, submit_tiny_job

SPEC = JobSpec(rounds=6, clients_per_round=2, local_steps=2, privacy_epsilon=8.0)
TOTAL_POLICY = PrivacyPolicy(min_sum_size=2, max_epsilon=8.0)


def run_client_pair(directory, first_index=0):
    return run_clients(directory, [TinyTrainer(), TinyTrainer()], first_index)


async def load_descriptor(operator, directory, job_id):
    blobs = BlobStore(directory / "descriptors", is_durable=False)
    digest = (await operator.get_job(job_id)).descriptor_digest
    await operator.download_blob(digest, blobs)
    return decode_message(blobs.read_blob(digest), JobDescriptor)


async def test_a_spent_total_limit_refuses_a_job_until_more_clients_are_enrolled(tmp_path):
    async with run_servers(tmp_path, policy=TOTAL_POLICY) as operator:
        async with run_client_pair(tmp_path):
            # The plan expects each client in half of the rounds, and both take part in all.
            model = await submit_tiny_job(operator, tmp_path / "model", replace(SPEC, fleet_size=4), "first")
            await wait_for_phase(operator, "first", "finished")
        with pytest.raises(InvalidInputError, match=r"max_total_epsilon = 8 .* only 0 clients"):
            await operator.submit_job(JobSubmission("second", SPEC, model))
        with pytest.raises(InvalidInputError, match="max_total_epsilon"):
            plan_job(create_descriptor("second", SPEC, model.layout), await operator.get_policy())
        async with run_client_pair(tmp_path, first_index=2):
            await operator.submit_job(JobSubmission("second", SPEC, model))
            await wait_for_phase(operator, "second", "finished")


async def test_a_job_reserves_the_total_limit_until_it_is_cancelled(tmp_path):
    async with run_servers(tmp_path, policy=TOTAL_POLICY) as operator:
        model = await submit_tiny_job(operator, tmp_path / "model", SPEC, "first")
        with pytest.raises(InvalidInputError, match="max_total_epsilon"):
            await operator.submit_job(JobSubmission("second", SPEC, model))
        await operator.control_job("first", "cancel")
        await operator.submit_job(JobSubmission("second", SPEC, model))
        first, second = [await load_descriptor(operator, tmp_path, name) for name in ("first", "second")]
    assert second.masking.noise_multiplier == first.masking.noise_multiplier


async def test_cancelled_jobs_that_never_had_a_cohort_cost_no_budget(tmp_path):
    async with run_servers(tmp_path) as operator:
        await submit_tiny_job(operator, tmp_path / "model", SPEC, "first")
        await operator.control_job("first", "cancel")
        for job_id in ("second", "third"):
            await operator.submit_job(JobSubmission(job_id, SPEC, origin=VersionReference("first", 0)))
            await operator.control_job(job_id, "cancel")
        assert (await load_descriptor(operator, tmp_path, "third")).guarantee.inherited_cost == 0


async def test_a_job_without_budget_says_so_after_a_wipe_and_its_remedy_finishes_the_training(tmp_path):
    spec = replace(SPEC, rounds=12, privacy_epsilon=4.0, fleet_size=40)
    (path := tmp_path / "job.toml").write_text(
        'model = "model"\nrounds = 6\nclients_per_round = 2\nprivacy_epsilon = 8\nfleet_size = 2\n'
    )

    async def wait_for_remedy():
        return await wait_for_status(operator, "first", lambda status: "real fleet_size" in status.reason)

    async with run_servers(tmp_path) as operator:
        async with run_client_pair(tmp_path):
            await submit_tiny_job(operator, tmp_path / "model", spec, "first")
            assert (await wait_for_remedy()).reason_code == "below_min_updates"
        for index in range(2):
            shutil.rmtree(tmp_path / f"client-{index}")
        async with run_client_pair(tmp_path):
            await wait_for_status(operator, "first", lambda status: "key holders' count" in str(status))
            await wait_for_remedy()
            await operator.control_job("first", "cancel")
            validated = await validate_continuation(operator, path, "first")
            await operator.submit_job(
                JobSubmission("second", replace(SPEC, fleet_size=2), origin=VersionReference("first", 1))
            )
            await wait_for_phase(operator, "second", "finished")
        assert validated.guarantee == (await load_descriptor(operator, tmp_path, "second")).guarantee


async def test_a_continuation_is_planned_for_clients_that_spent_more_than_the_mean(tmp_path):
    async with run_servers(tmp_path) as operator, run_client_pair(tmp_path):
        spec = replace(SPEC, privacy_epsilon=4.0, fleet_size=3)
        await submit_tiny_job(operator, tmp_path / "model", spec, "first")
        await wait_for_phase(operator, "first", "finished")
        await operator.submit_job(JobSubmission("second", SPEC, origin=VersionReference("first", 6)))
        guarantee = (await load_descriptor(operator, tmp_path, "second")).guarantee
        assert guarantee.inherited_cost == pytest.approx(compute_max_cost(4.0), rel=1e-4)
        await wait_for_phase(operator, "second", "finished")


@pytest.fixture
def halved_costs(monkeypatch):
    get_costs = KeyHolderClient.get_costs

    async def halve_costs(client, account):
        costs = await get_costs(client, account)
        return replace(costs, quantiles=tuple(item._replace(cost=item.cost / 2) for item in costs.quantiles))

    monkeypatch.setattr(KeyHolderClient, "get_costs", halve_costs)


async def test_a_continuation_is_planned_with_updates_that_no_key_holder_saw(tmp_path, halved_costs):
    async with run_servers(tmp_path) as operator, run_client_pair(tmp_path):
        spec = replace(SPEC, privacy_epsilon=4.0, fleet_size=3)
        await submit_tiny_job(operator, tmp_path / "model", spec, "first")
        await wait_for_phase(operator, "first", "finished")
        await operator.submit_job(JobSubmission("second", SPEC, origin=VersionReference("first", 6)))
        guarantee = (await load_descriptor(operator, tmp_path, "second")).guarantee
    assert guarantee.inherited_cost == pytest.approx(compute_max_cost(4.0), rel=1e-4)


async def test_a_total_limit_includes_updates_that_no_key_holder_saw(tmp_path, halved_costs):
    async with run_servers(tmp_path, policy=TOTAL_POLICY) as operator, run_client_pair(tmp_path):
        model = await submit_tiny_job(operator, tmp_path / "model", replace(SPEC, fleet_size=4), "first")
        await wait_for_phase(operator, "first", "finished")
        with pytest.raises(InvalidInputError, match=r"max_total_epsilon = 8 .* only 0 clients"):
            await operator.submit_job(JobSubmission("second", SPEC, model))


@pytest.mark.parametrize("actions", [(), ("cancel",), ("pause", "cancel")], ids=str)
async def test_reported_costs_outlast_the_leader(tmp_path, monkeypatch, actions):
    stored, store_costs = asyncio.Event(), JobRunner.store_reported_costs

    async def get_no_costs(client, account):
        return RecordedCosts()

    async def record_storage(runner):
        await store_costs(runner)
        if runner.job.has_ended:
            stored.set()

    monkeypatch.setattr(KeyHolderClient, "get_costs", get_no_costs)
    monkeypatch.setattr(JobRunner, "store_reported_costs", record_storage)
    async with run_servers(tmp_path) as operator, run_client_pair(tmp_path):
        await submit_tiny_job(
            operator, tmp_path / "model", replace(SPEC, rounds=60 if actions else 3), "first"
        )
        await wait_for_status(operator, "first", lambda status: status.latest_version >= 3)
        for action in actions:
            await operator.control_job("first", action)
        await wait_until(stored.is_set, 120)
        descriptor = await load_descriptor(operator, tmp_path, "first")
    coordinator, key_holder = (get_node_directory(tmp_path, key) for key in ("coordinator-1", "key-holder-1"))
    profile = create_access_profile(tmp_path, "operator", "operator")
    async with (
        run_tasks([run_coordinator(coordinator), run_key_holder(key_holder)]),
        OperatorClient(profile, retry_seconds=120) as operator,
    ):
        last_rank, cost = (await operator.get_policy("first")).costs.account_costs.quantiles[-1]
        assert (await operator.get_policy("other")).costs.account_costs.quantiles == ()
    assert last_rank == 2
    assert cost >= compute_job_cost(descriptor, ((1, 3),), 3) > 0


@pytest.mark.parametrize("has_failover", [False, True])
async def test_reported_costs_outlast_a_pause(tmp_path, monkeypatch, has_failover):
    runners, run_rounds = [], JobRunner.run

    async def get_no_costs(client, account):
        return RecordedCosts()

    async def run_without_reports(runner):
        runners.append(runner)
        if has_failover and len(runners) == 2:
            raise OSError("injected failure, which ends the leader's epoch")
        try:
            await run_rounds(runner)
        finally:
            check_in = CheckIn("first", budget=BudgetReport(0.0, ((1, runner.chain.latest_version + 1),)))
            runner._charges.record_reports([ClientReport(f"client-{index}", check_in) for index in range(2)])
            monkeypatch.setattr(ClientCharges, "record_reports", lambda charges, reports: None)
            monkeypatch.setattr(ClientCharges, "record_contributors", lambda charges, *arguments: None)
            stopped.set()

    stopped = asyncio.Event()
    monkeypatch.setattr(KeyHolderClient, "get_costs", get_no_costs)
    monkeypatch.setattr(JobRunner, "run", run_without_reports)
    async with run_servers(tmp_path) as operator:
        async with run_client_pair(tmp_path):
            await submit_tiny_job(operator, tmp_path / "model", replace(SPEC, rounds=60), "first")
            await wait_for_status(operator, "first", lambda status: status.latest_version >= 3)
            await operator.control_job("first", "pause")
            await wait_until(stopped.is_set, 120)
        await operator.control_job("first", "resume")
        await wait_until(lambda: len(runners) >= 2 + has_failover, 120)
        await operator.control_job("first", "cancel")
        quantiles = (await operator.get_policy("first")).costs.account_costs.quantiles
        descriptor = await load_descriptor(operator, tmp_path, "first")
    assert len(quantiles) == 2
    last_round = runners[0].chain.latest_version + 1
    assert quantiles[-1].cost >= compute_job_cost(descriptor, ((1, last_round),), last_round)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a running job's reported costs are not stored")
async def test_reported_costs_of_offline_clients_outlast_a_failover(tmp_path, monkeypatch):
    runners, run_rounds, clients_stopped = [], JobRunner.run, asyncio.Event()

    async def get_no_costs(client, account):
        return RecordedCosts()

    async def fail_after_clients_stop(runner):
        runners.append(runner)
        if clients_stopped.is_set():
            return await run_rounds(runner)
        await run_until_first_exit(run_rounds(runner), clients_stopped.wait())
        raise OSError("injected failure, which ends the leader's epoch")

    monkeypatch.setattr(KeyHolderClient, "get_costs", get_no_costs)
    monkeypatch.setattr(JobRunner, "run", fail_after_clients_stop)
    async with run_servers(tmp_path) as operator:
        async with run_client_pair(tmp_path):
            await submit_tiny_job(operator, tmp_path / "model", replace(SPEC, rounds=60), "first")
            await wait_for_status(operator, "first", lambda status: status.latest_version >= 9)
        # The aggregator must not repeat the stopped clients' reports to the next leader.
        monkeypatch.setattr(ClientCharges, "record_reports", lambda charges, reports: None)
        runners.clear()
        clients_stopped.set()
        await wait_until(lambda: runners, 120)
        await operator.control_job("first", "cancel")
        quantiles = (await operator.get_policy("first")).costs.account_costs.quantiles
        descriptor = await load_descriptor(operator, tmp_path, "first")
    assert max((item.cost for item in quantiles), default=0) >= compute_job_cost(descriptor, ((1, 9),), 9)


async def test_the_cost_of_reported_rounds_equals_the_sum_of_their_charges():
    job, record = create_job(privacy_epsilon=8.0, fleet_size=10)
    job = plan_job(job, PolicyReply(TOTAL_POLICY, ()))
    guarantee = replace(job.guarantee, noise_correlation=0.7)
    job = replace(job, masking=replace(job.masking, guarantee=guarantee))
    charges, charged, expected_cost = ClientCharges(job), (), 0.0
    for number in (2, 3, 9, 8, 10, 11, 12, 30, 38):
        expected_cost += compute_round_cost(job, charged, number)
        charged = add_round(charged, number)
    for rounds in (charged[:2], (*charged[1:], (41, 10**6)), ()):
        charges.record_reports([ClientReport("a", CheckIn(budget=BudgetReport(0.0, rounds)))])
    record = replace(record, phase="finished", manifest_digests=BlobLog(["digest"] * 41))
    assert (await charges.compute_costs(record)).account == ((1, pytest.approx(expected_cost)),)


async def test_earlier_costs_are_added_by_client():
    job, record = create_job(privacy_epsilon=8.0, fleet_size=10)
    job = plan_job(job, PolicyReply(TOTAL_POLICY, ()))
    charges, cost = ClientCharges(job), compute_round_cost(job, (), 1)
    budgets = {
        "both jobs": BudgetReport(0.0, ((1, 1),), 2 * cost, 5 * cost),
        "earlier job": BudgetReport(0.0, (), 2 * cost, 2 * cost),
        "this job": BudgetReport(0.0, ((1, 1),)),
        "no job": BudgetReport(0.0),
    }
    charges.record_reports([ClientReport(key, CheckIn(budget=item)) for key, item in budgets.items()] * 2)
    costs = await charges.compute_costs(replace(record, phase="cancelled"))
    assert [item.cost / cost for item in costs.account] == pytest.approx([3, 2, 1])
    assert [item.cost / cost for item in costs.total] == pytest.approx([6, 2, 1])


def test_reported_costs_omit_revoked_clients_and_are_not_added_over_jobs():
    recorded = RecordedCosts((CostQuantile(4, 1.0),), revoked_count=1)
    job_costs = [(CostQuantile(1, 9.0), CostQuantile(3, 2.0)), (CostQuantile(2, 3.0),)]
    assert include_reported_costs(recorded, job_costs).quantiles == ((1, 3.0), (2, 2.0), (4, 1.0))


async def test_a_second_continuation_is_planned_with_updates_that_no_key_holder_saw(tmp_path, halved_costs):
    async with run_servers(tmp_path) as operator, run_client_pair(tmp_path):
        spec = replace(SPEC, privacy_epsilon=2.0, fleet_size=3)
        await submit_tiny_job(operator, tmp_path / "model", spec, "first")
        await wait_for_phase(operator, "first", "finished")
        spec = replace(spec, privacy_epsilon=4.0, fleet_size=2)
        await operator.submit_job(JobSubmission("second", spec, origin=VersionReference("first", 6)))
        await wait_for_phase(operator, "second", "finished")
        await operator.submit_job(JobSubmission("third", SPEC, origin=VersionReference("second", 6)))
        guarantee = (await load_descriptor(operator, tmp_path, "third")).guarantee
    assert guarantee.inherited_cost == pytest.approx(compute_max_cost(4.0), rel=1e-4)


async def test_a_total_limit_includes_two_jobs_updates_that_no_key_holder_saw(tmp_path, halved_costs):
    async with run_servers(tmp_path, policy=TOTAL_POLICY) as operator, run_client_pair(tmp_path):
        spec = replace(SPEC, privacy_epsilon=2.0, fleet_size=3)
        model = await submit_tiny_job(operator, tmp_path / "model", spec, "first")
        await wait_for_phase(operator, "first", "finished")
        await operator.submit_job(JobSubmission("second", spec, model))
        await wait_for_phase(operator, "second", "finished")
        costs = (await operator.get_policy("second")).costs
    assert costs.account_costs.quantiles[0].cost == pytest.approx(compute_max_cost(2.0), rel=1e-4)
    assert costs.total_costs[0].cost == pytest.approx(2 * compute_max_cost(2.0), rel=1e-4)


@pytest.mark.parametrize("has_total_limit", [False, True], ids=["continuation", "total limit"])
async def test_a_second_job_is_not_planned_from_the_budgets_of_absent_clients(tmp_path, has_total_limit):
    policy = {"policy": TOTAL_POLICY} if has_total_limit else {}
    async with run_servers(tmp_path, **policy) as operator:
        for index in range(2, 5):
            create_access_profile(tmp_path, "device", f"client-{index}")
        async with run_client_pair(tmp_path):
            spec = replace(SPEC, tenure_rounds=2)
            model = await submit_tiny_job(operator, tmp_path / "model", spec, "first")
            await wait_for_phase(operator, "first", "finished")
        source = {"model": model} if has_total_limit else {"origin": VersionReference("first", 6)}
        with pytest.raises(InvalidInputError, match=r"omits \d clients that did not train"):
            await operator.submit_job(JobSubmission("second", SPEC, **source))
        async with run_client_pair(tmp_path, first_index=2):
            await operator.submit_job(JobSubmission("second", replace(SPEC, fleet_size=5), **source))
            await wait_for_phase(operator, "second", "finished")


async def test_absent_clients_are_omitted_after_a_job_that_stated_its_fleet_size(tmp_path):
    async with run_servers(tmp_path) as operator:
        for index in range(2, 5):
            create_access_profile(tmp_path, "device", f"client-{index}")
        async with run_client_pair(tmp_path):
            await submit_tiny_job(operator, tmp_path / "model", replace(SPEC, fleet_size=2), "first")
            await wait_for_phase(operator, "first", "finished")
        with pytest.raises(InvalidInputError):
            await operator.submit_job(JobSubmission("second", SPEC, origin=VersionReference("first", 6)))


async def test_clients_that_check_in_or_are_enrolled_after_a_job_are_not_absent(tmp_path):
    async def get_absent_count():
        return (await operator.get_policy("first")).costs.absent_count

    async def has_no_absent_clients():
        return await get_absent_count() == 0

    async with run_servers(tmp_path) as operator:
        for index in range(4):
            create_access_profile(tmp_path, "device", f"client-{index}")
        await submit_tiny_job(operator, tmp_path / "model", SPEC, "first")
        async with run_client_pair(tmp_path):
            await wait_for_phase(operator, "first", "finished")
        assert await get_absent_count() == 2
        create_access_profile(tmp_path, "device", "client-4")
        assert await get_absent_count() == 2
        async with run_clients(tmp_path, [TinyTrainer() for _ in range(3)], first_index=2):
            await wait_until(has_no_absent_clients, 120)


async def test_a_job_spends_nothing_until_enough_clients_have_checked_in(tmp_path):
    def is_blocked(status):
        return "none is spent yet" in status.reason or status.latest_version > 0

    async with run_servers(tmp_path) as operator:
        for index in range(2, 16):
            create_access_profile(tmp_path, "device", f"client-{index}")
        async with run_client_pair(tmp_path):
            await submit_tiny_job(operator, tmp_path / "model", replace(SPEC, rounds=12), "first")
            status = await wait_for_status(operator, "first", is_blocked)
            assert (status.reason_code, status.latest_version) == ("waiting_for_clients", 0)
            assert "fleet_size = 2," in status.reason
            async with run_clients(tmp_path, [TinyTrainer() for _ in range(6)], first_index=2):
                await wait_for_phase(operator, "first", "finished")


def test_the_count_of_present_clients_omits_revoked_ones_and_outlasts_a_leader_for_a_week():
    census, job = ClientCensus(), create_job()[1]
    census.record_reports([ClientReport(key, CheckIn()) for key in "abcd"], 0.0)
    assert census.count_valid_clients(ServiceState(), 0.0) == 4
    state = ServiceState(revocations=Log(["subject:a", "token:b", "subject:unknown"]))
    assert census.count_valid_clients(state, 0.0) == 3
    history = Log([replace(create_summary(1), committed_unix_seconds=0.0)])
    state = replace(state, jobs=(replace(job, present_count=10, history=history),))
    assert [census.count_valid_clients(state, days * 86_400) for days in (6, 8)] == [7, 3]


async def test_earlier_revocations_of_other_subjects_do_not_lower_a_stored_count(tmp_path, monkeypatch):
    states, count_valid_clients = [], ClientCensus.count_valid_clients

    def record_state(census, state, unix_seconds):
        states.append((state, unix_seconds))
        return count_valid_clients(census, state, unix_seconds)

    async with run_servers(tmp_path) as operator, run_client_pair(tmp_path):
        await operator.add_revocation("subject:former")
        await submit_tiny_job(operator, tmp_path / "model", SPEC, "first")
        await wait_for_phase(operator, "first", "finished")
        monkeypatch.setattr(ClientCensus, "count_valid_clients", record_state)
        await operator.get_policy("first")
    state, now = states[-1]
    assert count_valid_clients(ClientCensus(), state, now) == 2
    state = replace(state, revocations=Log(["subject:former", "subject:client-0"]))
    assert count_valid_clients(ClientCensus(), state, now) == 1


@pytest.fixture
def token_ids(monkeypatch):
    token_ids, initialise_tokens = {}, TokenSource.__init__

    def record_token(source, token, hook):
        initialise_tokens(source, token, hook)
        token_ids[source.client_id] = read_unverified_claims(token).jti

    monkeypatch.setattr(TokenSource, "__init__", record_token)
    return token_ids


@pytest.fixture
def checked_in_ids(monkeypatch):
    checked_in_ids, record_reports = set(), ClientCensus.record_reports

    def record_ids(census, reports, now):
        record_reports(census, reports, now)
        checked_in_ids.update(report.client_id for report in reports)

    monkeypatch.setattr(ClientCensus, "record_reports", record_ids)
    return checked_in_ids


async def test_a_new_leader_counts_the_offline_clients_of_a_first_job_that_has_no_commit(
    tmp_path, checked_in_ids
):
    def has_outcome(status):
        return "none is spent yet" in status.reason or status.latest_version > 0

    async with run_servers(tmp_path) as operator:
        for index in range(8, 16):
            create_access_profile(tmp_path, "device", f"client-{index}")
        async with run_clients(tmp_path, [TinyTrainer() for _ in range(8)]):
            await wait_until(lambda: len(checked_in_ids) == 8, 120)
        await submit_tiny_job(operator, tmp_path / "model", replace(SPEC, rounds=12), "first")
    servers = [
        run_node(get_node_directory(tmp_path, node_id))
        for run_node, node_id in (
            (run_coordinator, "coordinator-1"),
            (run_aggregator, "aggregator-1"),
            (run_aggregator, "aggregator-2"),
            (run_key_holder, "key-holder-1"),
        )
    ]
    profile = create_access_profile(tmp_path, "operator", "operator")
    async with (
        run_tasks(servers),
        OperatorClient(profile, retry_seconds=120) as operator,
        run_client_pair(tmp_path),
    ):
        status = await wait_for_status(operator, "first", has_outcome)
    assert status.latest_version > 0


@pytest.mark.parametrize("kind", ["subject", "token"])
async def test_revoked_clients_do_not_open_round_1(tmp_path, checked_in_ids, token_ids, kind):
    def has_outcome(status):
        return "none is spent yet" in status.reason or status.latest_version > 0

    async with run_servers(tmp_path) as operator:
        for index in range(8, 32):
            create_access_profile(tmp_path, "device", f"client-{index}")
        async with run_clients(tmp_path, [TinyTrainer() for _ in range(6)], first_index=2):
            await wait_until(lambda: len(checked_in_ids) == 6, 120)
        for client_id in list(checked_in_ids):
            await operator.add_revocation(f"{kind}:{token_ids[client_id] if kind == 'token' else client_id}")
        async with run_client_pair(tmp_path):
            await submit_tiny_job(operator, tmp_path / "model", replace(SPEC, rounds=12), "first")
            status = await wait_for_status(operator, "first", has_outcome)
    assert "the 2 clients that have checked in" in status.reason


@pytest.mark.parametrize("kind", ["subject", "token"])
async def test_clients_that_are_revoked_while_a_job_waits_no_longer_count(tmp_path, token_ids, kind):
    async def wait_for_shortage(ready_count):
        def has_outcome(status):
            is_ready = f"{ready_count} invited clients are ready" in status.reason
            return (is_ready and "none is spent yet" in status.reason) or status.latest_version > 0

        return await wait_for_status(operator, "first", has_outcome)

    async with run_servers(tmp_path) as operator:
        for index in range(5, 32):
            create_access_profile(tmp_path, "device", f"client-{index}")
        async with run_client_pair(tmp_path):
            await submit_tiny_job(operator, tmp_path / "model", replace(SPEC, rounds=12), "first")
            await wait_for_shortage(2)
        for client_id in ("client-0", "client-1"):
            await operator.add_revocation(f"{kind}:{token_ids[client_id] if kind == 'token' else client_id}")
        async with run_clients(tmp_path, [TinyTrainer() for _ in range(3)], first_index=2):
            status = await wait_for_shortage(3)
            assert "the 3 clients that have checked in" in status.reason
            if kind == "token":
                async with run_client_pair(tmp_path):  # With new tokens.
                    status = await wait_for_shortage(5)
                assert "the 5 clients that have checked in" in status.reason


async def test_a_job_with_the_id_of_a_lost_job_is_planned_from_the_costs_of_that_job(tmp_path, monkeypatch):
    deleted, delete_jobs = asyncio.Event(), KeyHolderStore.delete_jobs

    async def record_deletion(store, keys):
        await delete_jobs(store, keys)
        deleted.set()

    monkeypatch.setattr(KeyHolderStore, "delete_jobs", record_deletion)
    async with run_servers(tmp_path) as operator, run_client_pair(tmp_path):
        await submit_tiny_job(operator, tmp_path / "model", SPEC, "first")
        await wait_for_phase(operator, "first", "finished")
        await wait_until(deleted.is_set, 120)
    coordinator, key_holder = (get_node_directory(tmp_path, key) for key in ("coordinator-1", "key-holder-1"))
    shutil.rmtree(coordinator / "data")
    profile = create_access_profile(tmp_path, "operator", "operator")
    async with (
        run_tasks([run_coordinator(coordinator), run_key_holder(key_holder)]),
        OperatorClient(profile, retry_seconds=120) as operator,
    ):
        with pytest.raises(InvalidInputError, match="also covers an earlier job with the id 'first'"):
            await submit_tiny_job(operator, tmp_path / "model", SPEC, "first")
        await submit_tiny_job(operator, tmp_path / "model", SPEC, "second")
