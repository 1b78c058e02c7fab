"""The operator's side of a run: profiles, the first submission, and the evidence after the last job."""

import functools
import itertools
import json
import random
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import msgspec

from benchmarks.promise_check.events import ENDED_PHASES, StateCollected, write_event
from benchmarks.promise_check.http_requests import CheckError, Requester, Upload
from benchmarks.promise_check.job_histories import INITIAL_BLOB_DIRECTORY_NAME, split_history
from benchmarks.promise_check.operators import SUBMISSION_FILE_NAME, Operator
from fedlap.model.importer import import_checkpoint
from fedlap.operations.cluster.provisioning import create_access_profile, get_node_directory, load_topology
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.accountability import AUDIT_LOG_PATH
from fedlap.protocol.device_messages import Ticket
from fedlap.protocol.encoding import compute_digest, encode_message
from fedlap.protocol.operator_messages import JOBS_PATH, JobSubmission
from fedlap.protocol.privacy import DEFAULT_EPSILON
from fedlap.runtime.config import update_node_settings
from fedlap.simulation import history as records
from fedlap.simulation.audit.documents import ManifestDocument, decode_document
from fedlap.simulation.audit.ledger import load_ledger
from fedlap.simulation.history_files import History, HistoryWriter
from fedlap.simulation.scenario import ClusterTable, FleetTable, ModelTable, Scenario
from fedlap.simulation.scenario.initial_model import create_initial_model
from fedlap.storage.blobs import BlobStore
from fedlap.transport.config import load_access_profile, write_access_profile

JOB_ID = "promises"
DEVICE_IDS = tuple(f"device-{index}" for index in range(4))
RAW_CLIENT_IDS = tuple(f"raw-{index}" for index in range(3))
SYNTHETIC_SHARD_COUNT = 3
MODEL_FILE_NAME, CHAT_FILE_NAME = "base.gguf", "chats.jsonl"
"""If the cluster directory has these, the jobs train that model, and the devices use the engine."""
STALL_LIMIT_SECONDS = 120.0
"""Without faults, a job that commits nothing for this long is stuck."""
# Below a factor of 3 every client can pay for every round, and no check of a budget could fail.
_POPULATION_FACTOR = 4
_FINAL_STATUSES = ("job_ended", "counted", "stale", "round_closed")


class _Replay(NamedTuple):
    round: int
    client_id: str
    digest: str


def _count_population(clients_per_round: int) -> int:
    return max(
        _POPULATION_FACTOR * clients_per_round, len(DEVICE_IDS + RAW_CLIENT_IDS) + SYNTHETIC_SHARD_COUNT
    )


def list_client_ids(clients_per_round: int) -> list[str]:
    indices = range(len(DEVICE_IDS + RAW_CLIENT_IDS), _count_population(clients_per_round))
    return [*DEVICE_IDS, *RAW_CLIENT_IDS, *(f"synthetic-{index}" for index in indices)]


def get_attributes(client_id: str) -> dict[str, int]:
    """Raw clients report none, so no job with an eligibility may assign them."""
    return {} if client_id in RAW_CLIENT_IDS else {"half": int(client_id.rpartition("-")[2]) % 2}


def write_profiles(cluster_directory: Path, clients_per_round: int) -> None:
    """Also keep every job from expiring, because the check reads them all at the end."""
    for peer in load_topology(cluster_directory).coordinators:
        update_node_settings(get_node_directory(cluster_directory, peer.node_id), retained_job_count=1000)
    for client_id in list_client_ids(clients_per_round):
        profile = create_access_profile(cluster_directory, "device", client_id)
        write_access_profile(cluster_directory / f"{client_id}.toml", profile)


def create_scenario(
    round_count: int,
    clients_per_round: int,
    coordinator_count: int = 3,
    seed: int = 1,
    block_parameters: int = 20_001,
    **settings: object,
) -> Scenario:
    """A job has half of the policy's epsilon, which leaves the rest for one that continues it."""
    settings["privacy_epsilon"] = DEFAULT_EPSILON / 2
    return Scenario(
        seed=seed,
        rounds=round_count,
        model=ModelTable(block_count=3, block_parameters=block_parameters),
        cluster=ClusterTable(coordinators=coordinator_count),
        fleet=FleetTable(
            population=_count_population(clients_per_round), clients_per_round=clients_per_round
        ),
        job={"local_steps": 4, "upload_bits": 8, "server_learning_rate": 0.7, **settings},
    )


async def submit_job(cluster_directory: Path, scenario: Scenario) -> None:
    with tempfile.TemporaryDirectory() as directory:
        if (model_path := cluster_directory / MODEL_FILE_NAME).exists():
            from fedlap.training.inspection import inspect_model  # It imports PyTorch.

            write_blob = BlobStore(Path(directory), is_durable=False).write_chunks
            model = import_checkpoint(model_path, write_blob, inspect_model)
        else:
            model = create_initial_model(scenario, Path(directory))
        submission = JobSubmission(JOB_ID, scenario.create_job_spec(), model)
        (cluster_directory / SUBMISSION_FILE_NAME).write_bytes(encode_message(submission))
        profile = load_access_profile(cluster_directory / "operator.toml")
        async with OperatorClient(profile, retry_seconds=STALL_LIMIT_SECONDS) as operator:
            await operator.submit_job(submission, Path(directory).joinpath)


class JobCollector:
    def __init__(self, cluster_directory: Path, record_directory: Path) -> None:
        self._cluster_directory, self._record_directory = cluster_directory, record_directory
        self._requester = Requester(cluster_directory / "operator.toml")
        self._writer = HistoryWriter(record_directory, "operator")
        self._operator = Operator(cluster_directory, record_directory)
        self._urls = list(self._requester.coordinator_urls)
        self._blobs: dict[str, bytes] = {}
        self._documents: dict[str, str] = {}
        self._get_requester = functools.cache(lambda name: Requester(cluster_directory / f"{name}.toml"))

    def collect_evidence(self, should_replay: bool = True) -> None:
        """Wait until all jobs have ended, record them and the audit log, and send every update again."""
        jobs = [json.loads(self._read_path(f"{JOBS_PATH}/{job_id}")) for job_id in self._wait_until_ended()]
        for job in jobs:
            with ThreadPoolExecutor(4) as executor:
                list(executor.map(self._download_version, job["manifest_digests"]))
        self._writer.flush_records(
            records.ReplicaInspected(time.time(), "operator", self._documents, tuple(self._blobs))
        )
        entries: list[dict] = []
        while page := json.loads(self._read_path(f"{AUDIT_LOG_PATH}?start={len(entries)}"))["entries"]:
            entries += page
        chains = {job["job_id"]: job["manifest_digests"] for job in jobs}
        for job in jobs:
            if result := job["quality"].get("comparison"):
                figures = (result[key] for key in ("client_count", "difference", "improved_share"))
                self._writer.flush_records(records.EvaluationPublished(time.time(), job["job_id"], *figures))
        write_event(self._record_directory, StateCollected(time.time(), chains, entries))
        if stuck_jobs := [job for job in jobs if job["phase"] not in ENDED_PHASES]:
            raise CheckError(f"job {stuck_jobs[0]['job_id']} is stuck: {stuck_jobs[0]['reason']}")
        if should_replay:
            for job_id, history in split_history(History(self._record_directory)).items():
                self._replay_updates(job_id, history)

    def _read_path(self, path: str) -> bytes | None:
        end_time = time.monotonic() + STALL_LIMIT_SECONDS
        while time.monotonic() < end_time:
            status, body = self._requester.send_request("GET", self._urls[0] + path)
            if status in (200, 404):
                return body if status == 200 else None
            self._urls = random.sample(self._urls, len(self._urls))
            time.sleep(0.1)
        raise CheckError(f"no coordinator answered {path} for {STALL_LIMIT_SECONDS} s")

    def _wait_until_ended(self) -> list[str]:
        """Resume paused jobs. Return the ids of all jobs once they have ended or are stuck."""
        states, progressed_at = {}, time.monotonic()
        while True:
            jobs = json.loads(self._read_path(JOBS_PATH))["jobs"]
            if states != (
                states := {x["job_id"]: (x["latest_version"], x["phase"] in ENDED_PHASES) for x in jobs}
            ):
                progressed_at = time.monotonic()
            is_stuck = time.monotonic() > progressed_at + STALL_LIMIT_SECONDS
            if is_stuck or all(job["phase"] in ENDED_PHASES for job in jobs):
                return list(states)
            self._operator.cancel_exhausted_jobs(self._urls[0], jobs)
            for job in jobs:
                if job["phase"] == "paused":
                    self._operator.send_command(self._urls[0], "resume", job["job_id"])
            time.sleep(0.5)

    def _download_blob(self, digest: str) -> bytes:
        """A blob that is missing or damaged is left out, which the audit reports."""
        if (data := self._read_path(f"/operator/v1/blobs/{digest}")) and compute_digest(data) == digest:
            self._blobs[digest] = data
        return self._blobs.get(digest, b"")

    def _download_version(self, manifest_digest: str) -> None:
        if not (data := self._download_blob(manifest_digest)):
            return
        manifest = msgspec.json.decode(data, type=ManifestDocument)
        blobs = {digest: self._download_blob(digest) for digest in manifest.list_permanent_blobs()}
        self._documents[manifest_digest] = data.decode()
        if document := blobs[manifest.get_document_digest()]:
            self._documents[manifest.get_document_digest()] = decode_document(document)
        (directory := self._record_directory / INITIAL_BLOB_DIRECTORY_NAME).mkdir(exist_ok=True)
        for digest in manifest.blocks if manifest.version == 0 else ():
            (directory / digest).write_bytes(blobs[digest])

    def _replay_updates(self, job_id: str, history: History) -> None:
        urls = [peer.url for peer in load_topology(self._cluster_directory).aggregators]
        ledger = load_ledger(history)
        if ledger is None:
            return
        final_version = len(ledger.versions) - 1

        def replay_update(update: _Replay, url: str, may_be_behind: bool = False) -> None:
            path = records.get_payload_directory(self._record_directory) / update.digest
            # Synthetic and empty updates have no stored payload. A GET has the same final answers as a PUT.
            record = ledger.updates.get((update.client_id, update.digest))
            has_payload = record is not None and record.seed is None
            data, extent = (path.read_bytes(), slice(0, None)) if has_payload else (b"", None)
            upload = Upload(
                update.round, Ticket(job_id, update.round, update.client_id).encode(), update.digest, data
            )
            requester = self._get_requester(update.client_id)
            is_stale = final_version > ledger.job.get_base_version(update.round) + 1
            end_time = time.monotonic() + STALL_LIMIT_SECONDS
            while time.monotonic() < end_time:
                status = requester.send_upload(self._writer, url, upload, extent).get("status")
                if status in _FINAL_STATUSES[: 3 if is_stale else 4]:
                    return
                if status and not may_be_behind:
                    break
                time.sleep(0.2)
            raise CheckError(f"after the job, {url} answered {status!r} to an update of round {update.round}")

        # The records of synthetic clients are buffered, so their updates come from the contributor lists.
        identities = {(item.round, *key) for key, item in ledger.updates.items() if not item.defect}
        identities |= {
            (number, item.client_id, item.digest)
            for number, listed in ledger.list_rounds()
            for item in listed.contributions
        }
        updates = sorted(itertools.starmap(_Replay, identities), reverse=True)
        for update, url in itertools.product(updates[:1], urls):
            replay_update(update, url, may_be_behind=True)
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(lambda update: replay_update(update, random.choice(urls)), updates))
