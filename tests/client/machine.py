"""Drives a ClientMachine with a scripted service, an in-memory disk and a manual clock."""

from types import SimpleNamespace

from fedlap.client.interfaces import ClientRecord, StoredJob, WorkShares
from fedlap.client.state import operations as ops
from fedlap.client.state.machine import ClientMachine
from fedlap.client.state.pacing import StepProgress
from fedlap.protocol.device_messages import (
    AggregatorAddress,
    Assignment,
    CheckInReply,
    JobAnnouncement,
    RecordPosition,
    UploadReply,
)
from fedlap.protocol.encoding import compute_digest, encode_message
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.manifest import Change, Manifest, ManifestChain
from fedlap.protocol.privacy import Enrolment
from tests.support.masking import IDENTITY_KEYS, MaskedJob

AGGREGATORS = tuple(AggregatorAddress(f"a{index}", f"https://a{index}", f"i{index}") for index in range(2))
COORDINATOR_URLS = ("https://c0", "https://c1", "https://c2")
ENROLMENT = Enrolment(
    min_sum_size=2, max_epsilon="inf", identity_keys=IDENTITY_KEYS, credential="secret credential"
)
PARAMETER_COUNT = 800_000
BLOCK_COUNT = 4


def create_job(job_id: str = "job", **settings: object) -> JobDescriptor:
    """Return a job without noise that trains every stripe, so that its patches cover whole blocks."""
    settings = {"rounds": 100, "clients_per_round": 2, "upload_bits": 16} | settings
    return MaskedJob(PARAMETER_COUNT, job_id=job_id, block_count=BLOCK_COUNT, **settings).descriptor


def create_chain(
    latest_version: int, patch_bits: float = 4.0, job_id: str = "job", descriptor=None, **settings: object
) -> ManifestChain:
    job = descriptor or create_job(job_id, **settings)
    chain = ManifestChain(encode_message(job))
    blocks, change = [compute_digest(b"block %d" % block) for block in range(len(job.layout.blocks))], None
    for version in range(latest_version + 1):
        if version:
            block, patch = job.get_block(version), compute_digest(b"patch %d" % version)
            blocks[block] = compute_digest(b"revision %d" % version)
            size_bytes = int(PARAMETER_COUNT * patch_bits / 8)
            change = Change(
                block=block, patch=patch, patch_size_bytes=size_bytes, master=patch, contributors=patch
            )
        manifest = Manifest(
            job_id=job.job_id, version=version, parent=chain.head_digest, blocks=tuple(blocks), change=change
        )
        chain.append_manifest(encode_message(manifest))
    return chain


def copy_chain(chain: ManifestChain, latest_version: int) -> ManifestChain:
    copy = ManifestChain(chain.descriptor_bytes)
    for manifest in map(chain.get_manifest_bytes, range(latest_version + 1)):
        copy.append_manifest(manifest)
    return copy


def _get_update_key(update):
    return update.round if update.job_id == "job" else (update.job_id, update.round)


class Driver:
    """Completes every operation at once, except those of `manual_types`, which the test ends."""

    def __init__(self, chain: ManifestChain, installed_version: int = 0, **options) -> None:
        self.chain = chain
        """The job that the service announces."""
        self.options = {"enrolment": ENROLMENT} | options
        self.manual_types = (ops.Sleep, ops.SendCheckIn, ops.SendUpdate, ops.TrainRound, ops.CollectRound)
        self.now, self.task_end_time = 0.0, float("inf")
        self.blobs = {chain.descriptor_digest, *chain.manifests[installed_version].blocks}
        self.stored_job = StoredJob(chain, installed_version)
        self.record = ClientRecord(RecordPosition(0, 0))
        self.download_progress = None
        self.updates = {}
        self.inactive_jobs = {}
        self.example_count = 10
        self.history = []
        """All actions."""

    def start(self) -> "Driver":
        """Start a new process, as after a kill."""
        self.machine = ClientMachine("client", COORDINATOR_URLS, **self.options)
        self.running = []
        self.feed(ops.AvailabilityChanged(True))
        return self

    def feed(self, event: ops.Input) -> None:
        snapshot = ops.Snapshot(
            self.now, frozenset(self.blobs), unix_time=self.now, task_end_time=self.task_end_time
        )
        if self.download_progress is not None:
            snapshot = snapshot._replace(download_progress=self.download_progress)
        for action in self.machine.handle(event, snapshot):
            self.history.append(action)
            if isinstance(action, ops.Start):
                self.running.append(action.operation)
            elif isinstance(action, ops.Cancel):
                self.running.remove(action.operation)
        if operation := next((op for op in self.running if not isinstance(op, self.manual_types)), None):
            self.complete(operation)

    def list_running(self, operation_type: type) -> list:
        return [operation for operation in self.running if isinstance(operation, operation_type)]

    def get_running(self, operation_type: type):
        (operation,) = self.list_running(operation_type)
        return operation

    def list_started(self, operation_type: type) -> list:
        operations = (action.operation for action in self.list_actions(ops.Start))
        return [operation for operation in operations if isinstance(operation, operation_type)]

    def list_actions(self, action_type: type) -> list:
        return [action for action in self.history if isinstance(action, action_type)]

    def end(self, operation_type: type, result=None, error: Exception | None = None) -> None:
        self.running.remove(operation := self.list_running(operation_type)[0])
        self.feed(ops.Ended(operation, result, error))

    def complete(self, operation: ops.Operation) -> None:
        self.running.remove(operation)
        self.feed(ops.Ended(operation, self._perform(operation)))

    def wake(self) -> None:
        """End timers until a check-in is running."""
        while not self.list_running(ops.SendCheckIn):
            self.now += self.list_running(ops.Sleep)[0].seconds
            self.end(ops.Sleep)

    def announce(
        self, version: int, deadlines: dict | None = None, position=None, is_finished=False, **fields
    ):
        """Answer the running check-in with an invitation. `deadlines` is by assigned round."""
        chain, job, request = self.chain, self.chain.descriptor, self.get_running(ops.SendCheckIn).request
        first_version = request.manifest_version + 1 if request.job_id == job.job_id else 0
        manifests = tuple(
            chain.get_manifest_bytes(item).decode() for item in range(first_version, version + 1)
        )
        bases = {number: job.get_base_version(number) for number in deadlines or {}}
        reply = CheckInReply(
            is_invited=not is_finished,
            position=RecordPosition(*position or (1, version)),
            state_tag=f"tag-{version}",
            job=JobAnnouncement(
                job.job_id, chain.descriptor_digest, version, chain.digests[version], is_finished, manifests
            ),
            assignments=tuple(
                Assignment(number, job.get_block(number), base, chain.digests[base], "", deadlines[number])
                for number, base in bases.items()
            ),
            **{"aggregators": AGGREGATORS} | fields,
        )
        self.end(ops.SendCheckIn, reply)

    def count_update(self, round_number: int) -> None:
        """Answer "counted" to the only running request for the update of `round_number`."""
        (request,) = (item for item in self.list_running(ops.SendUpdate) if item.update.round == round_number)
        self.running.remove(request)
        self.feed(ops.Ended(request, UploadReply("counted", request.aggregator.incarnation)))

    def uninvite(self, retry_after_seconds: float = 30.0) -> None:
        self.end(ops.SendCheckIn, CheckInReply(False, retry_after_seconds=retry_after_seconds))

    def train_round(self, step_count: int = 20, step_seconds: float = 1.0, **fields) -> int:
        """Finish the running round, and return its number. `fields` replace those of the TrainedRound."""
        operation, progress, start = self.get_running(ops.TrainRound), StepProgress(), self.now
        for count in range(step_count + 1):
            self.now = start + count * step_seconds
            stop_at = self.list_actions(ops.LimitTraining)[-1].stop_at
            progress = progress.add_step(count, self.now, operation.step_count, stop_at)
            self.feed(ops.StepFinished(operation, progress))
            if not progress.should_continue:
                break
        count = progress.step_count
        fields = {"step_count": count, "weight": count, "train_loss": 2.0, "is_finite": True} | fields
        fields.setdefault("held_out_losses", None)
        self.end(ops.TrainRound, (SimpleNamespace(work=WorkShares(*[count / 20] * 3), **fields), progress))
        return operation.assignment.round

    def _perform(self, operation: ops.Operation):
        match operation:
            case ops.LoadState():
                version = self.stored_job.installed_version
                return StoredJob(copy_chain(self.stored_job.chain, version), version), self.record
            case ops.SaveRecord():
                self.record = operation.record
            case ops.SaveJob():
                self.inactive_jobs[self.stored_job.chain.descriptor_digest] = self.stored_job
                self.inactive_jobs.pop(operation.job.chain.descriptor_digest, None)
                self.stored_job = operation.job
            case ops.OpenChain() if operation.descriptor_digest in self.inactive_jobs.keys() & self.blobs:
                self._perform(ops.SaveJob(self.inactive_jobs[operation.descriptor_digest]))
                return self._perform(ops.LoadState())[0]
            case ops.OpenChain() if operation.descriptor_digest in self.blobs:
                return StoredJob(copy_chain(self.chain, -1))
            case ops.FetchBlob():
                self.blobs.add(operation.download.digest)
            case ops.DeleteBlobs():
                self.blobs -= operation.digests
            case ops.DeleteCorruptBlobs():
                return []
            case ops.LoadUpdates():
                return list(self.updates.values())
            case ops.SaveUpdate():
                return self.updates.setdefault(_get_update_key(operation.update), operation.update)
            case ops.DeleteUpdate():
                del self.updates[_get_update_key(operation.update)]
            case ops.LoadModel() | ops.CountExamples():
                return self.example_count
            case ops.WriteBlock():
                return operation.digest
            case ops.EncodeUpdate():
                return operation.metadata and SimpleNamespace(size_bytes=10**7, digest="0" * 64), ()
        return None
