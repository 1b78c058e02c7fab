"""What the service knows of the clients that have checked in, in constant space. No I/O.

Each aggregator keeps one, and a new leader merges them. See journal/fleet-sample.md.
"""

import math
from collections.abc import Container, Mapping

from msgspec.structs import replace

from fedlap.aggregation.fleet.hash_sample import HashSample
from fedlap.aggregation.privacy.accounting import compute_max_cost
from fedlap.protocol.announcements import ClientReport
from fedlap.protocol.device_messages import CheckIn
from fedlap.protocol.eligibility import Condition, is_eligible
from fedlap.protocol.fleet_messages import ClientContact, FleetSnapshot, SampledClient, SampleSnapshot
from fedlap.protocol.periods import Periods
from fedlap.protocol.privacy import FormalGuarantee
from fedlap.security.generations import list_token_keys

RETENTION_SECONDS = 7 * 86_400.0
_EXPIRY_INTERVAL_SECONDS = 600.0
# A job is recent for this long after its latest report.
_RECENT_JOB_SECONDS = 3600.0
_MAX_JOB_COUNT = 36
_MAX_OLD_JOB_COUNT = 4
# A failure's sample exceeds this only as far as it must to have all of its clients that are in `present`.
_FAILURE_SAMPLE_SIZE = 512
ALL_JOBS = ""
"""In place of a job id, for the clients whose check-ins are rejected."""

ClientSample = HashSample[SampledClient]


def is_unable_to_train(check_in: CheckIn) -> bool:
    """A refusal for a spent privacy budget has a budget report, and does not count."""
    refusal = check_in.refusal
    is_refused = refusal is not None and (refusal.reason != "policy" or check_in.budget is None)
    return is_refused or check_in.is_credential_refused or not check_in.has_examples


def _find_failure(check_in: CheckIn, version: int) -> str | None:
    """Return the reason code for which the client cannot contribute after `version` of its job."""
    refusal, budget = check_in.refusal, check_in.budget
    if refusal is not None:
        return "budget_spent" if refusal.reason == "policy" and budget is not None else refusal.reason
    if not check_in.has_examples:
        return "no_examples"
    if check_in.is_credential_refused:
        return "credential_refused"
    is_spent = budget is not None and not budget.remaining_rounds and budget.last_charged_round <= version
    return "budget_spent" if is_spent else None


def _merge_client(sample: ClientSample, client: SampledClient) -> None:
    if (known := sample.values.get(client.client_id)) is not None:
        earlier, client = (client, known) if known.seen_at > client.seen_at else (known, client)
        budgets = filter(None, (earlier.first_budget, client.first_budget))
        client = replace(
            client,
            first_versions={
                job_id: min(version, earlier.first_versions.get(job_id, version))
                for job_id, version in (earlier.first_versions | client.first_versions).items()
            },
            first_budget=max(budgets, key=lambda budget: budget.remaining_cost, default=None),
        )
    sample.put_value(client.client_id, client)


class FleetSample:
    def __init__(self) -> None:
        self.has_merged_snapshot = False
        self.present = ClientSample()
        """The clients that have checked in within RETENTION_SECONDS."""
        self.measured: dict[str, ClientSample] = {}
        """By job: those that have loaded its model and reported a budget, or are unable to.

        They are a small part of a large fleet, so they need a sample of their own.
        """
        self.failures: dict[str, dict[str, ClientSample]] = {}
        """By job or ALL_JOBS, and by reason code, so that a common failure hides no rare one."""
        self.revocations: Container[str] = ()
        self.revocation_change_count = 0
        self._next_expiry_at = -math.inf
        self._recent_jobs: dict[str, tuple[int, float]] = {}
        """By job with a guarantee, the version and the time of its latest report."""

    def record_report(
        self,
        report: ClientReport,
        job_id: str | None,
        version: int,
        now: float,
        guarantee: FormalGuarantee | None = None,
        periods: Periods = (),
    ) -> None:
        """`guarantee` and the latest `version` are those of `job_id`, which the report is for."""
        self.discard_expired_clients(now)
        client_id, check_in = report.client_id, report.check_in
        is_unable, is_loaded = is_unable_to_train(check_in), check_in.pending_bytes is not None
        if job_id is not None and guarantee is not None:
            self._recent_jobs[job_id] = version, now
        is_present, reason_code = self.present.is_sampled(client_id), _find_failure(check_in, version)
        is_measured = is_unable or (check_in.budget is not None and (is_loaded or check_in.refusal))
        is_measured = job_id is not None and is_measured and self._open_job(job_id).is_sampled(client_id)
        if not (is_present or is_measured or reason_code or self._has_failure(job_id, client_id)):
            return  # Most reports of a large fleet end here.
        client = SampledClient(client_id, report.token_id, now - report.age_seconds, is_unable=is_unable)
        if is_present:
            known = self.present.values.get(client_id, client)
            self._record_failure(ALL_JOBS, None, client)
            _merge_client(
                self.present,
                replace(
                    client,
                    is_unable=is_unable or (known.is_unable and not is_loaded),
                    attributes=check_in.attributes,
                    retry_seconds=known.retry_seconds,
                    task_end_seconds=check_in.task_end_seconds,
                    first_versions={key: number for key, (number, _) in self._recent_jobs.items()},
                ),
            )
        if job_id is not None and reason_code:
            message = check_in.refusal.message if check_in.refusal else ""
            failed_client = replace(client, attributes=check_in.attributes, message=message)
            self._record_failure(job_id, reason_code, failed_client)
        elif job_id is not None:
            self._record_failure(job_id, None, client)
        if job_id is not None and is_measured:
            budget = None if is_unable else check_in.budget
            if budget and guarantee:
                cost = compute_max_cost(guarantee.epsilon, guarantee.delta) - budget.remaining_cost
                cost = cost if budget.spent_cost is None else budget.spent_cost
                client = replace(client, account=guarantee.account, periods=periods, unavailable_cost=cost)
            _merge_client(self._open_job(job_id), replace(client, budget=budget, first_budget=budget))

    def record_contact(self, contact: ClientContact, now: float) -> bool:
        """Return whether the client is in the sample."""
        client_id, known = contact.client_id, self.present.values.get(contact.client_id)
        if contact.rejection is not None:
            known = known or self.get_failed_clients(ALL_JOBS, contact.rejection).values.get(client_id)
            client = SampledClient(
                client_id, contact.token_id, now, attributes=known.attributes if known else {}
            )
            self._record_failure(ALL_JOBS, contact.rejection, client)
            return client_id in self.get_failed_clients(ALL_JOBS, contact.rejection).values
        if known is not None:
            self.present.values[client_id] = replace(known, seen_at=now, retry_seconds=contact.retry_seconds)
        return known is not None

    def get_failed_clients(self, job_id: str, reason_code: str) -> ClientSample:
        return self.failures.get(job_id, {}).get(reason_code) or ClientSample()

    def record_load_failure(self, client_id: str, token_id: str, job_id: str, now: float) -> None:
        _merge_client(self._open_job(job_id), SampledClient(client_id, token_id, now, is_unable=True))

    def list_eligible_ids(self, eligibility: Mapping[str, Condition]) -> set[str]:
        return {key for key, item in self.present.values.items() if is_eligible(eligibility, item.attributes)}

    def count_able_clients(self, eligibility: Mapping[str, Condition] | None = None) -> int:
        client_ids = self.list_eligible_ids(eligibility or {})
        return self.present.weight * sum(not self.present.values[key].is_unable for key in client_ids)

    def is_revoked(self, client_id: str, token_id: str) -> bool:
        keys = list_token_keys(client_id, token_id) if self.revocation_change_count else ()
        return any(map(self.revocations.__contains__, keys))

    def apply_revocations(self, revocations: Container[str], change_count: int) -> None:
        """`change_count` identifies their content. A client counts again with another token."""
        if change_count == self.revocation_change_count:
            return
        self.revocations, self.revocation_change_count = revocations, change_count
        for client in self.present.values.values():
            if self.is_revoked(client.client_id, client.token_id):
                self._record_failure(ALL_JOBS, "revoked", client)
        revoked = self.get_failed_clients(ALL_JOBS, "revoked")
        for sample in {self.present, *self.measured.values(), *self._list_failure_samples()} - {revoked}:
            items = sample.values.items()
            sample.values = {key: item for key, item in items if not self.is_revoked(key, item.token_id)}

    def discard_expired_clients(self, now: float) -> None:
        if now >= self._next_expiry_at:
            self._next_expiry_at = now + _EXPIRY_INTERVAL_SECONDS
            for sample in (self.present, *self._list_failure_samples()):
                items = sample.values.items()
                sample.values = {key: item for key, item in items if item.seen_at > now - RETENTION_SECONDS}
            min_time = now - _RECENT_JOB_SECONDS
            self._recent_jobs = {key: item for key, item in self._recent_jobs.items() if item[1] > min_time}
            self._limit_jobs(_MAX_OLD_JOB_COUNT, min_time)
            for client in self.present.values.values():
                for job_id in client.first_versions.keys() - self._recent_jobs.keys() - self.measured.keys():
                    del client.first_versions[job_id]

    def create_snapshot(self, now: float) -> FleetSnapshot:
        def copy_sample(sample: ClientSample) -> SampleSnapshot:
            clients = (replace(item, seen_at=item.seen_at - now) for item in sample.values.values())
            return SampleSnapshot(tuple(clients), sample.bit_count)

        measured = {job_id: copy_sample(sample) for job_id, sample in self.measured.items()}
        failures = {
            job_id: {code: copy_sample(sample) for code, sample in samples.items()}
            for job_id, samples in self.failures.items()
        }
        return FleetSnapshot(copy_sample(self.present), measured, failures)

    def merge_snapshot(self, snapshot: FleetSnapshot, now: float) -> None:
        self.has_merged_snapshot = True
        for job_id, part in ((None, snapshot.present), *snapshot.measured.items()):
            sample = self.present if job_id is None else self.measured.setdefault(job_id, ClientSample())
            sample.raise_bit_count(part.bit_count)
            for client in (item for item in part.clients if sample.is_sampled(item.client_id)):
                client = replace(client, seen_at=client.seen_at + now)
                if not self.is_revoked(client.client_id, client.token_id):
                    _merge_client(sample, client)
                elif job_id is None:
                    self._record_failure(ALL_JOBS, "revoked", client)
        for job_id, parts in snapshot.failures.items():
            for code, part in parts.items():
                self._open_failure_sample(job_id, code).raise_bit_count(part.bit_count)
                for client in part.clients:
                    if code == "revoked" or not self.is_revoked(client.client_id, client.token_id):
                        self._record_failure(job_id, code, replace(client, seen_at=client.seen_at + now))
        for client in self.present.values.values() if ALL_JOBS in self.failures else ():
            self._record_failure(ALL_JOBS, None, client)
        self._limit_jobs(_MAX_JOB_COUNT)
        self._next_expiry_at = -math.inf

    def _has_failure(self, job_id: str | None, client_id: str) -> bool:
        return job_id in self.failures and any(
            client_id in item.values for item in self.failures[job_id].values()
        )

    def _record_failure(self, job_id: str, reason_code: str | None, client: SampledClient) -> None:
        """Replace the client's earlier failure in `job_id`. A `reason_code` of None only deletes it."""
        for sample in self.failures[job_id].values() if job_id in self.failures else ():
            if (known := sample.values.get(client.client_id)) is not None:
                # An aggregator that has only rejected the client's token does not know its attributes.
                attributes = client.attributes or known.attributes
                if known.seen_at > client.seen_at:
                    sample.values[client.client_id] = replace(
                        known, attributes=known.attributes or attributes
                    )
                    return
                client = replace(client, attributes=attributes)
                del sample.values[client.client_id]
        if reason_code is not None:
            sample, max_bit_count = self._open_failure_sample(job_id, reason_code), self.present.bit_count
            if job_id == ALL_JOBS:  # The leader hears of a later success only for the clients of `present`.
                sample.raise_bit_count(max_bit_count)
            elif len(sample.values) >= _FAILURE_SAMPLE_SIZE:
                sample.raise_bit_count(min(sample.bit_count + 1, max_bit_count))
            sample.put_value(client.client_id, client)

    def _open_failure_sample(self, job_id: str, reason_code: str) -> ClientSample:
        if job_id != ALL_JOBS:
            self._open_job(job_id)
        return self.failures.setdefault(job_id, {}).setdefault(reason_code, ClientSample())

    def _list_failure_samples(self) -> list[ClientSample]:
        return [sample for samples in self.failures.values() for sample in samples.values()]

    def _open_job(self, job_id: str) -> ClientSample:
        if job_id not in self.measured:
            self._limit_jobs(_MAX_JOB_COUNT - 1)
            self.measured[job_id] = ClientSample()
        return self.measured[job_id]

    def _limit_jobs(self, max_count: int, max_time: float = math.inf) -> None:
        """Of the jobs without a report since `max_time`, keep those with the latest reports."""
        if len(self.measured) <= max_count:
            return
        report_times = {
            job_id: max((item.seen_at for item in sample.values.values()), default=-math.inf)
            for job_id, sample in self.measured.items()
        }
        old_jobs = sorted(
            ((time, key) for key, time in report_times.items() if time < max_time), reverse=True
        )
        for _, job_id in old_jobs[max_count:]:
            del self.measured[job_id]
            self.failures.pop(job_id, None)
