"""Replica processes on loopback."""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

from benchmarks.replication.replica_process import APPEND_PATH, STATE_PATH, Append, AppendResult, ProcessState
from fedlap.operations.cluster.addresses import DEFAULT_BASE_PORT
from fedlap.operations.cluster.changes import create_cluster
from fedlap.operations.cluster.provisioning import create_access_profile, get_node_directory
from fedlap.protocol.errors import UnavailableError
from fedlap.runtime.config import load_node_config
from fedlap.transport.http_client import HttpClient, create_client_context

_TIMEOUT_SECONDS = 1200


async def poll_until_true(get_value):
    async with asyncio.timeout(_TIMEOUT_SECONDS):
        while not (value := await get_value()):
            await asyncio.sleep(0.02)
    return value


class ProcessCluster:
    module_name = "benchmarks.replication.replica_process"

    def __init__(self, directory, replica_count, command_prefixes):
        self.node_ids = [f"coordinator-{index + 1}" for index in range(replica_count)]
        self.configs = {
            node_id: load_node_config(get_node_directory(directory, node_id)) for node_id in self.node_ids
        }
        profile = create_access_profile(directory, "operator", "test")
        self.http = HttpClient(create_client_context(profile.ca_certificate), profile.token)
        self.processes = {}
        self._command_prefixes = command_prefixes

    def start_node(self, node_id, **options):
        directory = self.configs[node_id].directory
        with (directory / "output.log").open("ab") as log_file:
            self.processes[node_id] = subprocess.Popen(
                [
                    *self._command_prefixes.get(self.configs[node_id].own_peer.host, []),
                    sys.executable,
                    "-m",
                    self.module_name,
                    directory,
                ],
                cwd=Path(__file__).parents[2],
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
                **options,
            )

    def signal_node(self, node_id, signal_number):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.processes[node_id].pid, signal_number)

    def kill_node(self, node_id):
        self.signal_node(node_id, signal.SIGKILL)
        self.processes.pop(node_id).wait()

    def list_other_ids(self, node_id):
        return [other_id for other_id in self.node_ids if other_id != node_id]

    async def get_state(self, node_id):
        """Return None if the node does not answer. Raise ChildProcessError if it has exited with an error."""
        if node_id in self.processes and (exit_status := self.processes[node_id].poll() or 0) > 0:
            raise ChildProcessError(f"{node_id} exited with status {exit_status}")
        with contextlib.suppress(UnavailableError):
            url = self.configs[node_id].url + STATE_PATH
            return await self.http.request_json("GET", url, reply_type=ProcessState, timeout_seconds=5)

    async def wait_for_states(self, is_expected, node_ids=None):
        async def are_all_expected():
            states = await asyncio.gather(*map(self.get_state, node_ids or self.processes))
            return all(state is not None and is_expected(state) for state in states) and states

        return await poll_until_true(are_all_expected)

    async def find_leader_id(self, node_ids=None):
        async def list_leader_ids():
            states = await asyncio.gather(*map(self.get_state, node_ids or self.processes))
            return [state.status.node_id for state in states if state and state.status.role == "leader"]

        return (await poll_until_true(list_leader_ids))[0]

    async def try_append(self, node_id, message):
        """Return None unless `node_id` leads and commits."""
        with contextlib.suppress(UnavailableError):
            url = self.configs[node_id].url + APPEND_PATH
            return await self.http.request_json("POST", url, message, AppendResult, timeout_seconds=600)

    async def append_entry(self, entry, node_ids=None, blob_sizes_bytes=(1000,), index_depth=0):
        async def append_at_leader():
            return await self.try_append(
                await self.find_leader_id(node_ids), Append(entry, blob_sizes_bytes, index_depth)
            )

        return await poll_until_true(append_at_leader)


@contextlib.asynccontextmanager
async def run_replicas(directory, replica_count, base_port=DEFAULT_BASE_PORT, command_prefixes=None):
    """`command_prefixes` has, by each replica's address, the command that enters its network namespace."""
    coordinators = ",".join(command_prefixes) if command_prefixes else str(replica_count)
    create_cluster(directory, coordinators, next(iter(command_prefixes or ["1"])), base_port, key_holders="0")
    cluster = ProcessCluster(directory, replica_count, command_prefixes or {})
    try:
        for node_id in cluster.node_ids:
            cluster.start_node(node_id)
        yield cluster
    except BaseException:
        for node_id, config in cluster.configs.items():
            print(f"--- {node_id}\n{(config.directory / 'output.log').read_text()[-6000:]}")
        raise
    finally:
        for node_id in list(cluster.processes):
            cluster.kill_node(node_id)
        await cluster.http.close_connections()
