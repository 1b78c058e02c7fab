import pytest
from msgspec.structs import replace
from prometheus_client import CollectorRegistry

from fedlap.coordinator.dashboard.job_view import apply_cluster_problems, create_job_view
from fedlap.coordinator.problems.replicas import find_clock_problems
from fedlap.operations.cluster.diagnosis import diagnose_cluster, format_report
from fedlap.operations.cluster.provisioning import create_access_profile, get_node_directory
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.errors import UnavailableError
from fedlap.protocol.operator_messages import (
    AggregatorHealth,
    CoordinatorStatus,
    JobProgress,
    OpenRoundStatus,
    ReplicaReport,
    ReplicaStatus,
    Resignation,
)
from fedlap.runtime.config import load_node_config
from fedlap.security.certificates import create_certificate_authority
from fedlap.transport.server import serve_https
from fedlap.transport.tls.session import create_server_context
from tests.coordinator.test_job_view import START_UNIX_SECONDS, create_job
from tests.support.cluster import provision_cluster

UNREACHABLE = UnavailableError("connection refused")


def create_status(number, role, aggregators=(), epoch=1, awaited=(), missing_blob_count=0, lost_blobs=()):
    replica = ReplicaStatus(
        node_id=f"coordinator-{number}",
        role=role,
        promised_epoch=epoch,
        record_epoch=epoch,
        record_index=7,
        missing_blob_count=missing_blob_count,
        lost_blobs=lost_blobs,
        leader_id=None,
        awaited_peer_ids=awaited,
    )
    return CoordinatorStatus(replica=replica, aggregators=tuple(aggregators))


def create_health(number, is_live=True, is_draining=False):
    return AggregatorHealth(
        node_id=f"aggregator-{number}",
        url="",
        is_live=is_live,
        is_draining=is_draining,
        held_update_count=0,
        spool_bytes=0,
    )


def diagnose_statuses(*statuses):
    return diagnose_cluster({f"https://host-{index}": status for index, status in enumerate(statuses)})


def list_codes(report):
    return [(problem.code, problem.node_id) for problem in report.problems]


def test_highest_epoch_leads_and_a_drained_aggregator_is_no_problem():
    aggregators = [create_health(1), create_health(2, is_live=False, is_draining=True)]
    report = diagnose_statuses(
        create_status(1, "leader"),
        create_status(2, "leader", aggregators, epoch=2),
        create_status(3, "follower"),
    )
    assert (report.leader_id, report.problems) == ("coordinator-2", ())
    assert "epoch 2, record 7" in format_report(report)


def test_waiting_recovery_names_the_missing_peer_and_the_fix():
    report = diagnose_statuses(
        create_status(1, "recovering", awaited=("coordinator-2", "coordinator-3")),
        UNREACHABLE,
        create_status(3, "follower"),
    )
    assert list_codes(report) == [
        ("no_majority", None),
        ("recovery_waiting", "coordinator-1"),
        ("coordinator_unreachable", "coordinator-2"),
    ]
    assert all(
        "coordinator-2" in problem.fix and "coordinator-3" not in problem.fix for problem in report.problems
    )


def test_fixes_name_the_missing_steps_of_a_key_holder_s_address_change():
    def create_report(number, role, **fields):
        replica = replace(create_status(number, role).replica, node_id=f"key-holder-{number}", **fields)
        return ReplicaReport(replica.node_id, "", replica, None)

    def list_fixes(*key_holders):
        report = diagnose_statuses(
            replace(create_status(1, "leader", [create_health(1)]), key_holders=key_holders)
        )
        return {problem.code: problem.fix for problem in report.problems}

    fixes = list_fixes(
        create_report(1, "leader", silent_peer_ids=("key-holder-3",)),
        create_report(2, "follower", resignation=Resignation("handover_requested", "a link was down")),
        create_report(3, "follower"),
    )
    assert "deploy the other key holders' directories" in fixes["replica_cut_off"]
    assert "new grant" in fixes["handover_requested"] and "5 minutes" in fixes["handover_requested"]
    fixes = list_fixes(
        create_report(1, "follower"),
        create_report(2, "follower"),
        ReplicaReport("key-holder-3", "", None, "connection refused"),
    )
    assert "new grant" in fixes["key_holder_unreachable"]


def test_majority_without_a_leader_and_backfill_are_reported():
    report = diagnose_statuses(
        create_status(1, "follower"),
        create_status(2, "follower", missing_blob_count=2),
        create_status(3, "recovering"),
    )
    assert list_codes(report) == [
        ("no_leader", None),
        ("catching_up", "coordinator-2"),
        ("catching_up", "coordinator-3"),
    ]


def test_status_names_a_lost_blob_and_no_count_for_a_replica_without_a_record():
    digest = "ab" * 32
    report = diagnose_statuses(
        create_status(1, "leader"),
        create_status(2, "follower", missing_blob_count=1, lost_blobs=(digest,)),
        create_status(3, "recovering"),
    )
    lost, recovering = (
        item for item in report.problems if item.node_id in ("coordinator-2", "coordinator-3")
    )
    assert (lost.code, recovering.code) == ("blob_lost", "catching_up")
    assert digest in lost.message and "backup" in lost.fix and "0 blobs" not in recovering.message


def test_lost_blob_names_the_unreachable_coordinator_that_may_have_it():
    status = create_status(2, "follower", missing_blob_count=1, lost_blobs=("ab" * 32,))
    status = replace(status, replica=replace(status.replica, possible_holder_ids=("coordinator-3",)))
    report = diagnose_statuses(create_status(1, "leader"), status, UNREACHABLE)
    (lost,) = (item for item in report.problems if item.code == "blob_lost")
    assert f"no reachable coordinator has an intact copy of {'ab' * 32}" in lost.message
    assert lost.fix.startswith("Start or reconnect coordinator-3") and "Replace no disk" in lost.fix


@pytest.mark.parametrize(
    "changes", [{"possible_holder_ids": ("coordinator-3",)}, {"has_missing_index": True}]
)
def test_status_with_a_lost_blob_advises_a_replacement_only_for_a_lost_machine_or_disk(changes):
    status = create_status(2, "follower", missing_blob_count=1, lost_blobs=("ab" * 32,))
    status = replace(status, replica=replace(status.replica, **changes))
    report = diagnose_statuses(
        create_status(1, "recovering", awaited=("coordinator-3",)), status, UNREACHABLE
    )
    fixes = {problem.code: problem.fix for problem in report.problems}
    expected_fix = "Start coordinator-3. Replace one only if its machine or disk is lost."
    assert fixes["no_majority"] == fixes["recovery_waiting"] == expected_fix
    assert "If its machine or disk is lost, run `fedlap cluster replace" in fixes["coordinator_unreachable"]
    assert fixes["blob_lost"].endswith("Replace no disk meanwhile, unless it or its machine is lost.")


def test_recovering_replicas_advise_a_replacement_only_for_a_lost_machine_or_disk():
    statuses = [
        create_status(number, "recovering", awaited=("coordinator-3",), missing_blob_count=1)
        for number in (1, 2)
    ]
    fixes = [item.fix for item in diagnose_statuses(*statuses, UNREACHABLE).problems if "replace" in item.fix]
    assert fixes and all("its machine or disk is lost" in fix for fix in fixes)


def test_aggregator_problems_are_reported():
    aggregators = [create_health(1, is_live=False), create_health(2, is_draining=True)]
    report = diagnose_statuses(create_status(1, "leader", aggregators))
    unreachable = ("aggregator_unreachable", "aggregator-1")
    # A problem with a node does not count as a halt, and clients upload to a draining aggregator.
    assert list_codes(report) == [("only_draining_aggregators", "aggregator-2"), unreachable]
    report = diagnose_statuses(create_status(1, "leader", aggregators[:1]))
    assert list_codes(report) == [("no_aggregator", None), unreachable]


@pytest.mark.parametrize(
    ("roles", "expected_codes"),
    [
        (["leader", "follower", "follower"], []),
        (["leader", None, "follower"], ["key_holder_unreachable"]),
        (["follower", "follower", "follower"], ["key_holder_no_leader"]),
        (["follower", None, None], ["key_holder_no_majority", *["key_holder_unreachable"] * 2]),
    ],
)
def test_key_holders_appear_as_the_leader_reaches_them(roles, expected_codes):
    key_holders = tuple(
        ReplicaReport(f"key-holder-{number}", "", role and create_status(number, role).replica, "refused")
        for number, role in enumerate(roles, start=1)
    )
    report = diagnose_statuses(
        replace(create_status(1, "leader", [create_health(1)]), key_holders=key_holders)
    )
    assert [problem.code for problem in report.problems] == expected_codes
    assert "key-holder-3" in format_report(report)
    assert not any("coordinator" in problem.message + problem.fix for problem in report.problems)


@pytest.mark.parametrize(
    ("reason", "fix"),
    [
        ("minority", "back this one up"),
        ("other_lineage", "move the data directory of coordinator-3 away"),
        ("other_branch", "back up coordinator-3 into a new directory"),
        ("lost_record", "restore the latest backup"),
        ("unreadable_record", "move its data directory away"),
    ],
)
def test_conflict_is_reported_once_with_the_fix_of_its_reason(reason, fix):
    statuses = [
        create_status(1, "leader", [create_health(1)]),
        create_status(2, "follower"),
        create_status(3, "recovering"),
    ]
    replica = replace(statuses[2].replica, restore_conflict_ids=("coordinator-3",), conflict_reason=reason)
    report = diagnose_statuses(*statuses[:2], CoordinatorStatus(replica=replica))
    assert list_codes(report) == [("restore_conflict", "coordinator-3")] and fix in report.problems[0].fix


def test_no_client_is_said_to_use_other_aggregators_if_none_is_left():
    report = diagnose_statuses(create_status(1, "leader", [create_health(1, False), create_health(2, False)]))
    assert "to the others" not in format_report(report)
    assert "cluster drain" not in format_report(report)


@pytest.mark.parametrize("are_key_holders_up", [False, True])
def test_an_aggregator_is_blamed_for_overdue_checks_only_while_the_key_holders_work(are_key_holders_up):
    replica = create_status(1, "leader").replica if are_key_holders_up else None
    leader = create_status(1, "leader", [replace(create_health(1), is_check_overdue=True)])
    report = diagnose_statuses(
        replace(leader, key_holders=(ReplicaReport("key-holder-1", "", replica, "x"),))
    )
    assert report.problems and any(x.node_id == "aggregator-1" for x in report.problems) == are_key_holders_up


@pytest.mark.parametrize(("sites", "expected_codes"), [("abc", []), ("abb", ["site_majority"])])
def test_status_shows_the_site_of_an_unreachable_node_and_a_site_with_a_majority(sites, expected_codes):
    leader = create_status(1, "leader", [replace(create_health(1), site="d")])
    labels = {f"coordinator-{number}": site for number, site in enumerate(sites, start=1)}
    leader = replace(leader, replica=replace(leader.replica, sites=labels))
    report = diagnose_statuses(leader, create_status(2, "follower"), UNREACHABLE)
    assert [notice.code for notice in report.notices] == expected_codes
    rows = [line.split()[:3] for line in format_report(report).splitlines()]
    assert ["coordinator-3", sites[2], "unreachable"] in rows and ["aggregator-1", "d", "live"] in rows


def test_a_single_coordinator_is_not_told_to_check_ports():
    assert "the ports" not in format_report(diagnose_statuses(create_status(1, "follower")))


def test_unreachable_key_holders_halt_a_job():
    status = replace(
        create_status(1, "leader", [create_health(1)]),
        key_holders=(ReplicaReport("key-holder-1", "", None, "refused"),),
        jobs=(replace(create_job([6]), progress=JobProgress(1, 23)),),
    )
    assert diagnose_statuses(status).halted_job_ids == ("job",)


@pytest.mark.parametrize(
    ("has_aggregator", "has_key_holder_error", "is_halted"),
    [(True, True, True), (True, False, False), (False, False, True)],
)
def test_a_halted_job_has_no_end_time(has_aggregator, has_key_holder_error, is_halted):
    job = replace(create_job([6] * 10), progress=JobProgress(1, 23))
    status = replace(
        create_status(1, "leader", [create_health(1, is_live=has_aggregator)]),
        key_holders=(ReplicaReport("key-holder-1", "", None, "refused"),) * has_key_holder_error,
        jobs=(job,),
    )
    view = apply_cluster_problems(create_job_view(job, START_UNIX_SECONDS + 60), diagnose_statuses(status))
    assert (view.is_halted, view.answers["end"].unix_seconds is None) == (is_halted, is_halted)


@pytest.mark.parametrize(
    ("reason_code", "queued_count", "expected_counts"),
    [("paused", 0, (0, 0)), ("paused", 2, (0, 1)), ("diverged", 0, (0, 1)), ("failed", 0, (1, 0))],
)
def test_only_a_deliberate_pause_that_blocks_nothing_goes_unreported(
    reason_code, queued_count, expected_counts
):
    job = replace(create_job([6]), phase="paused", reason_code=reason_code)
    status = create_status(1, "leader", [create_health(1)])
    queued_job = replace(job, job_id="queued", phase="queued", awaited_job_ids=(job.job_id,))
    report = diagnose_statuses(replace(status, jobs=(job, *[queued_job] * queued_count)))
    assert (len(report.problems), len(report.notices)) == expected_counts
    assert ("blocks 2 queued jobs" in format_report(report)) == bool(queued_count)


def test_a_blocked_or_failed_job_halts_no_other():
    healthy = replace(create_job([6]), progress=JobProgress(1, 23))
    failed = replace(healthy, job_id="failed", phase="paused", reason_code="failed", progress=None)
    jobs = (failed, replace(healthy, job_id="full", reason_code="aggregators_full"), healthy)
    report = diagnose_statuses(replace(create_status(1, "leader", [create_health(1)]), jobs=jobs))
    assert [problem.job_id for problem in report.problems] == ["failed", "full"]
    assert report.halted_job_ids == ("full",)


@pytest.mark.parametrize(
    ("reason_code", "delivered_count", "is_notice"),
    [("below_min_updates", 6, True), ("below_min_updates", 0, False), ("seal_failed", 6, False)],
)
def test_a_round_that_awaits_some_clients_while_others_deliver_does_not_stop_a_rolling_restart(
    reason_code, delivered_count, is_notice
):
    open_round = OpenRoundStatus(
        round=2, block=0, assigned_count=7, delivered_count=delivered_count, deadline_seconds=None
    )
    job = replace(
        create_job([6]), reason_code=reason_code, progress=JobProgress(60, 23), open_rounds=(open_round,)
    )
    report = diagnose_statuses(replace(create_status(1, "leader", [create_health(1)]), jobs=(job,)))
    assert (len(report.notices), len(report.problems)) == (is_notice, not is_notice)


def test_remedy_for_a_branch_names_the_replica_with_the_latest_commit():
    statuses = [
        CoordinatorStatus(
            replica=replace(
                create_status(number, "recovering").replica,
                restore_conflict_ids=(f"coordinator-{number}",),
                conflict_reason="other_branch",
                committed_position=(1, committed_index),
            )
        )
        for number, committed_index in ((1, 5), (2, 7), (3, 6))
    ]
    fixes = [item.fix for item in diagnose_statuses(*statuses).problems if item.code == "restore_conflict"]
    assert len(fixes) == 3 and all("back up coordinator-2" in fix for fix in fixes)


async def test_replica_with_an_untrusted_certificate_is_not_reported_as_stopped(tmp_path):
    provision_cluster(tmp_path)
    config = load_node_config(get_node_directory(tmp_path, "coordinator-1"))
    context = create_server_context(config.certificate_path, config.key_path)
    profile = replace(
        create_access_profile(tmp_path, "operator", "test"),
        ca_certificate=create_certificate_authority().public,
    )
    async with (
        serve_https([], ("127.0.0.1", config.port), context, 1, CollectorRegistry()),
        OperatorClient(profile) as client,
    ):
        problems = diagnose_cluster(await client.get_node_statuses()).problems
    assert [problem.code for problem in problems] == ["no_majority", "coordinator_unreachable"]
    assert all("certificate" in problem.fix and "replace" not in problem.fix for problem in problems)


@pytest.mark.parametrize("offset_seconds", [-1200, 1200])
def test_aggregators_decide_which_of_two_replicas_has_the_wrong_clock(offset_seconds):
    replica = create_status(1, "leader").replica
    reports = [
        ReplicaReport(node_id, "", replace(replica, unix_seconds=START_UNIX_SECONDS + offset), None)
        for node_id, offset in (("coordinator-1", 0), ("key-holder-1", offset_seconds))
    ]
    aggregators = [replace(create_health(1), unix_seconds=START_UNIX_SECONDS)]
    assert [problem.node_id for problem in find_clock_problems(reports, aggregators)] == ["key-holder-1"]


def test_statuses_of_key_holders_need_no_aggregator():
    replica = replace(create_status(1, "leader").replica, node_id="key-holder-1")
    statuses = {"a": CoordinatorStatus(replica=replica), "b": UNREACHABLE, "c": UNREACHABLE}

    report = diagnose_cluster(statuses)

    assert report == diagnose_cluster(statuses, "key-holder")
    assert "aggregator" not in format_report(report).lower()


def test_coordinator_without_a_revocation_list_is_reported_as_running():
    refusal = UnavailableError("coordinator-2 cannot know which tokens are revoked: it has no list")

    text = format_report(
        diagnose_cluster({"a": create_status(1, "follower"), "b": refusal, "c": UNREACHABLE})
    )

    assert "coordinator-2 runs, but" in text and "coordinator-2 does not answer" not in text
    assert "Start coordinator-3. Replace one only if its machine or disk is lost." in text
