import math
import statistics
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from fedlap.protocol.errors import ConflictError, InvalidInputError
from fedlap.simulation.faults.schedule import choose_peer_addresses, choose_targets, create_fault_groups
from fedlap.simulation.network.shaping import compute_max_segment_count
from fedlap.simulation.prepare import prepare_run
from fedlap.simulation.run_directory import RunDirectory
from fedlap.simulation.scenario import load_scenario
from tests.support.scenarios import create_hosts, create_plan, format_fault, write_scenario

SHIPPED_SCENARIOS = sorted((Path(__file__).parents[2] / "benchmarks" / "scenarios").glob("*.toml"))


@pytest.mark.parametrize("path", SHIPPED_SCENARIOS, ids=lambda path: path.stem)
def test_shipped_scenario_loads(path):
    scenario = load_scenario(path)
    assert scenario.create_job_spec().clients_per_round == scenario.fleet.clients_per_round


@pytest.mark.parametrize("path", SHIPPED_SCENARIOS, ids=lambda path: path.stem)
def test_shipped_scenario_cuts_clients_only_from_servers_that_they_contact(path):
    targets = {fault.target for fault in load_scenario(path).faults if fault.peer == "clients"}
    assert targets <= {"aggregator", "all_aggregators", "all_servers", "site"}


def test_overrides_take_toml_values_and_bare_strings(tmp_path):
    overrides = ["seed=7", "job.overlap=false", "job.download=raw", "job.upload_bits=16", "faults=[]"]
    scenario = load_scenario(write_scenario(tmp_path, format_fault(1, "seal", "kill", "leader")), overrides)
    spec = scenario.create_job_spec()
    assert (spec.seed, spec.overlap, spec.download, spec.upload_bits) == (7, False, "raw", 16)
    assert scenario.faults == ()


@pytest.mark.parametrize(
    ("override", "expected_text"),
    [
        ("colour=1", "colour"),
        ("fleet.populaton=5", "populaton"),
        ("job.local_step=5", "local_step"),
        ("job.rounds=5", "job.rounds"),
        ("fleet.dropout_fraction=1.5", "dropout_fraction"),
        ("cluster.coordinators=2", "coordinators"),
        ("model.name=gpt2", "either name"),
        ("data.train=chats.jsonl", "model.name"),
        ("seed", "table.key=value"),
        ("rounds.count=1", "not a table"),
        ("faults=[{round=1,peer='clients'}]", 'peer needs action = "partition" or "slow_link"'),
        ("faults=[{round=1,action='slow_link',direction='incoming'}]", "direction needs"),
        ("faults=[{round=1,action='hang_load'}]", "does not apply to target"),
        ("faults=[{round=1,action='slow_cpu',target='clients'}]", "does not apply to target"),
        ("faults=[{round=1,action='slow_cpu',cpu_share=0}]", "cpu_share"),
        ("faults=[{round=1,action='slow_cpu',cpu_share=1}]", "cpu_share"),
        ("faults=[{round=1,cpu_share=0.5}]", 'cpu_share needs action = "slow_cpu"'),
        ("faults=[{round=1,action='explode'}]", "slow_link"),
        pytest.param("seed=" + "[" * 5000, "nested", id="nested"),
        ("faults=[{round=99}]", r"faults\[0\].round"),
        ("faults=[{round=1,target='aggregator',count=3}]", r"faults\[0\].count"),
    ],
)
def test_invalid_key_is_named(tmp_path, override, expected_text):
    with pytest.raises(InvalidInputError, match=expected_text):
        load_scenario(write_scenario(tmp_path), [override])


def test_data_paths_are_relative_to_the_file(tmp_path):
    overrides = ["model={name='model'}", "data.train=../chats.jsonl"]
    (tmp_path / "model").mkdir()
    scenario = load_scenario(write_scenario(tmp_path), overrides)
    assert scenario.model.name == str(tmp_path / "model")
    assert scenario.data.train == str(tmp_path.parent / "chats.jsonl")


def test_phone_profiles_follow_the_fleet_table(tmp_path):
    overrides = ["fleet.population=1001", "fleet.link_sigma=0.5", "fleet.uplink_factor=0.5"]
    plan = create_plan(tmp_path, overrides=[*overrides, "fleet.transfer_ratio=2", "fleet.examples_zipf=1"])
    phones = plan.create_phone_profiles()
    assert phones == RunDirectory(tmp_path / "run").load_plan().create_phone_profiles()
    assert len(set(plan.create_phone_table()["address"])) == 1001
    median_rate = statistics.median(phone.downlink_bytes_per_second for phone in phones)
    assert plan.model.layout.blocks[0].size_bytes / median_rate == pytest.approx(2 * plan.train_seconds)
    assert all(phone.uplink_bytes_per_second == phone.downlink_bytes_per_second / 2 for phone in phones)
    example_counts = sorted((phone.example_count for phone in phones), reverse=True)
    assert example_counts[0] / example_counts[9] == pytest.approx(10, rel=0.01)


def test_workers_get_equal_shares_of_the_phones_grouped_by_link_rate(tmp_path):
    plan = create_plan(tmp_path, overrides=["fleet.population=1001", "fleet.link_sigma=0.5"])
    plan = replace(plan, worker_host_indices=(2, 1, 2), block_train_seconds=(0.1,) * 3)
    phones = plan.create_phone_table()
    counts = [
        [
            compute_max_segment_count(item["downlink_bytes_per_second"])
            for item in phones
            if item["worker_index"] == index
        ]
        for index in range(3)
    ]
    assert [len(worker_counts) for worker_counts in counts] == [333, 334, 334]
    assert min(counts[0]) < max(counts[0]) <= min(counts[1]) < max(counts[1]) <= min(counts[2])
    assert len(set(phones["address"])) == 1001
    assert len(plan.list_client_ids([2])) == 667


def test_groups_have_exact_shares_at_every_site(tmp_path):
    groups = "fleet.groups=[{share=0.7, attributes={locale='en-US'}}, {share=0.2, attributes={ram_gb=8}}]"
    plan = create_plan(tmp_path, overrides=["fleet.population=9000", groups])
    indices = plan.create_phone_table()["group_index"]
    assert np.bincount(indices).tolist() == [6300, 1800, 900]
    assert np.bincount(indices[::3]) == pytest.approx([2100, 600, 300], rel=0.15)
    attributes = [plan.scenario.fleet.get_attributes(index) for index in range(3)]
    assert attributes == [{"locale": "en-US"}, {"ram_gb": 8}, {}]


def test_example_counts_are_log_normal_around_their_median(tmp_path):
    plan = create_plan(tmp_path, overrides=["fleet.population=1001", "fleet.median_example_count=12"])
    counts = sorted(phone.example_count for phone in plan.create_phone_profiles())
    assert (counts[0], counts[500], counts[842]) == (1, 12, round(12 * math.e))


@pytest.mark.parametrize(("cohort_size", "expected_sum_size"), [(3, 2), (99, 49), (100, 100), (2000, 100)])
def test_synthetic_job_runs_under_the_production_policy(tmp_path, cohort_size, expected_sum_size):
    overrides = [f"fleet.clients_per_round={cohort_size}", "fleet.population=3000"]
    masking = create_plan(tmp_path, overrides=overrides).create_job_descriptor().masking
    assert masking.min_sum_size == expected_sum_size
    assert (masking.guarantee.epsilon, masking.guarantee.fleet_size) == (8, 3000)


def test_faults_of_one_round_and_phase_share_a_trigger(tmp_path):
    faults = [
        (2, "seal", "kill", "leader"),
        (3, "upload", "kill", "aggregator"),
        (2, "seal", "pause", "follower"),
    ]
    seal, upload = create_fault_groups(
        create_plan(tmp_path, "".join(format_fault(*fault) for fault in faults))
    )
    assert (seal.fault_indices, upload.fault_indices) == ((0, 2), (1,))
    assert seal.trigger.step.startswith("seal.") and upload.trigger.step.startswith("upload.")
    # On several hosts, only a fault on the server that reaches the step can fire at that step.
    assert (len(seal.reporter_ids), len(upload.reporter_ids)) == (0, 1)


def test_targets_prefer_healthy_servers_and_the_reporter(tmp_path):
    plan = create_plan(
        tmp_path,
        format_fault(2, "seal", "kill", "follower") + format_fault(2, "upload", "kill", "aggregator"),
    )
    assert choose_targets(plan, 0, ["coordinator-2"], "coordinator-2", {"coordinator-1"}) == ["coordinator-3"]
    for node_id in ("aggregator-1", "aggregator-2"):
        assert choose_targets(plan, 1, [], node_id, set()) == [node_id]


@pytest.mark.parametrize(
    ("target", "peer", "expected_ids"),
    [
        ("aggregator-1", "aggregator", ["aggregator-2"]),
        ("aggregator-2", "aggregator", ["aggregator-1"]),
        ("aggregator-1", "leader", ["coordinator-2"]),
        ("coordinator-2", "all_coordinators", ["coordinator-1", "coordinator-3"]),
        ("coordinator-2", "clients", ["240.0.0.0/5"]),
    ],
)
def test_partition_cuts_its_target_from_other_nodes_only(tmp_path, target, peer, expected_ids):
    plan = create_plan(tmp_path)
    scenario = load_scenario(
        write_scenario(tmp_path, format_fault(2, "seal", "partition", "leader", peer=peer))
    )
    servers = tuple(replace(server, address=server.node_id) for server in plan.servers)
    plan = replace(plan, scenario=scenario, servers=servers)
    assert sorted(choose_peer_addresses(plan, 0, ["coordinator-2"], [target])) == expected_ids


def test_fault_that_the_hosts_cannot_inject_is_refused(tmp_path):
    with pytest.raises(InvalidInputError, match="partition needs Linux namespaces"):
        create_plan(tmp_path, format_fault(2, "seal", "partition", "leader"))


def test_foreign_files_in_the_output_directory_are_kept(tmp_path):
    (tmp_path / "model").mkdir()
    with pytest.raises(ConflictError, match="model"):
        prepare_run(load_scenario(write_scenario(tmp_path)), RunDirectory(tmp_path), print, create_hosts())
    assert (tmp_path / "model").exists()
