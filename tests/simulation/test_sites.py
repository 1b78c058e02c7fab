"""A run with real processes at three sites."""

import os
import socket
import subprocess
import sys

import pytest

from fedlap.protocol.errors import FedlapError
from fedlap.simulation.network.namespaces import is_isolation_permitted
from fedlap.simulation.network.sites import require_round_trip
from fedlap.simulation.run import run_simulation
from fedlap.simulation.scenario import load_scenario
from tests.support.scenarios import format_fault, write_scenario

needs_namespaces = pytest.mark.skipif(
    not (is_isolation_permitted() and os.access("/dev/net/tun", os.W_OK)), reason="needs namespaces and TUN"
)


@needs_namespaces
def test_a_job_survives_the_partition_of_its_leader_s_site(tmp_path):
    path = write_scenario(tmp_path, format_fault(2, "seal", "partition", "site", 12))
    cluster = "cluster={aggregators=3,sites=3,site_round_trip_ms=40,site_mbit_s=50}"
    report = run_simulation(load_scenario(path, [cluster]), tmp_path / "run")

    assert (report.errors, report.rounds_committed) == ([], 3) and report.leader_changes >= 1
    (fault,) = report.faults
    assert len(fault.target_ids) == 3 and len({name[-1] for name in fault.target_ids}) == 1
    assert report.commit_step_seconds["store_sums"].p50 > 0.04
    assert report.cross_site_bytes_per_round > 20_000


def test_server_host_that_is_nearer_than_its_site_is_refused():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        require_round_trip(*listener.getsockname(), 0)
        with pytest.raises(FedlapError, match="site_round_trip_ms is 10000"):
            require_round_trip(*listener.getsockname(), 10_000)


CONNECT_TO_REMOTE_RELAY = """
import contextlib, ipaddress, socket, subprocess, sys
from fedlap.simulation.network.namespaces import Router
from fedlap.simulation.network.sites import SiteAddresses, connect_sites

with contextlib.ExitStack() as stack:
    router = Router(stack)
    router.add_local_addresses(["198.19.0.1", "198.19.0.2"])
    sites = [SiteAddresses([f"198.19.0.{index + 1}"], f"{240 + index}.0.0.0/8") for index in range(2)]
    connect_sites(stack, sites, 200, 0)
    phones = router.create_namespace(0, ipaddress.IPv4Network("240.0.0.0/24"))
    listener = stack.enter_context(socket.create_server(("198.19.0.2", 7000)))
    listener.settimeout(10)
    exchange = (
        "import socket, time; start = time.monotonic();"
        "connection = socket.create_connection(('198.19.0.2', 7000), 10, ('240.0.0.5', 0));"
        "connection.send(b'?'); assert connection.recv(1) == b'?';"
        "print(time.monotonic() - start)"
    )
    with subprocess.Popen([*phones.command_prefix, sys.executable, "-c", exchange]):
        connection = stack.enter_context(listener.accept()[0])
        connection.settimeout(10)
        connection.send(connection.recv(1))
"""


@needs_namespaces
def test_a_phone_on_a_fleet_host_exchanges_data_with_the_relay_of_another_site_with_the_delay():
    command = ["unshare", "--map-root-user", "--net", sys.executable, "-c", CONNECT_TO_REMOTE_RELAY]
    assert float(subprocess.check_output(command)) >= 0.4
