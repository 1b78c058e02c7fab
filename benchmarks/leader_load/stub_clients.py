"""The clients of one job at one stub aggregator. They exist only as reports and as arrivals of updates."""

import collections
import math
import random
import zlib
from dataclasses import dataclass

from fedlap.protocol import node_messages as messages
from fedlap.protocol.announcements import AnnouncedJob, ClientReport
from fedlap.protocol.device_messages import CheckIn, PaceReport
from fedlap.protocol.job_clients import JobClients
from fedlap.protocol.privacy import BudgetReport

DELIVERY_SHARE = 0.92
AFFORDABLE_ROUNDS = 10
# Updates arrive evenly between these times before the deadline, in periods.
FIRST_ARRIVAL_PERIODS, LAST_ARRIVAL_PERIODS = 0.45, 0.03
LOCALES = ("en-US", "en-GB", "de-DE", "fr-FR", "es-ES", "pt-BR", "ja-JP", "hi-IN")


def draw_attributes(client_id: str) -> dict[str, str]:
    code = zlib.crc32(client_id.encode())
    return {"release": "0.5.0", "locale": LOCALES[code % 8], "ram_gb": str(6 + code // 8 % 4 * 2)}


@dataclass
class JobMirror:
    """A job's entry with its sets of clients. All stubs share it, so that it is decoded only once."""

    job: AnnouncedJob
    clients: JobClients
    deadlines: dict[int, float]


class StubClient:
    def __init__(self, client_id: str) -> None:
        self.attributes, self.speed = draw_attributes(client_id), random.lognormvariate(0, 0.25)
        self.contributed_rounds = 0


class StubClients:
    """Each client reports after every announcement, as a held check-in causes, and once per interval."""

    def __init__(self, job_id: str, train_seconds: float) -> None:
        self.job_id, self.train_seconds = job_id, train_seconds
        self.mirror = JobMirror(AnnouncedJob(), JobClients(), {})
        self.clients: dict[str, StubClient] = {}
        self.arrivals: dict[int, list[str]] = {}
        self._pending_ids: dict[int, list[str]] = {}
        self._due_times: collections.OrderedDict[str, float] = collections.OrderedDict()

    def adopt_entry(self, mirror: JobMirror) -> None:
        self.mirror = mirror
        self.clients = {key: client for key, client in self.clients.items() if mirror.clients.is_invited(key)}
        self._due_times = collections.OrderedDict.fromkeys(self.clients, 0.0)
        self.arrivals = {number: self.arrivals.get(number, []) for number in mirror.clients.member_ids}
        self._pending_ids = {
            number: [
                key
                for key in member_ids.intersection(self.clients).difference(self.arrivals[number])
                if hash((key, number)) % 100 < 100 * DELIVERY_SHARE
            ]
            for number, member_ids in mirror.clients.member_ids.items()
        }

    def invite_clients(self, client_ids: tuple[str, ...]) -> None:
        for client_id in set(client_ids).difference(self.clients):
            self.clients[client_id], self._due_times[client_id] = StubClient(client_id), 0.0
            self._due_times.move_to_end(client_id, last=False)

    def pop_reports(self, max_count: int, now: float) -> list[ClientReport]:
        reports = []
        while len(reports) < max_count and next(iter(self._due_times.values()), math.inf) <= now:
            client_id, _ = self._due_times.popitem(last=False)
            self._due_times[client_id] = now + self.mirror.job.report_interval_seconds
            reports.append(self.create_report(client_id))
        return reports

    def create_report(self, client_id: str, is_inherited: bool = False) -> ClientReport:
        client = self.clients[client_id]
        numbers = [number for number, ids in self.mirror.clients.member_ids.items() if client_id in ids]
        pace = PaceReport(numbers[0], self.train_seconds * client.speed, 0.5) if numbers else None
        check_in = CheckIn(
            job_id=self.job_id,
            manifest_version=self.mirror.job.latest_version,
            pending_bytes=0,
            is_invited=True,
            contributed_rounds=client.contributed_rounds,
            budget=BudgetReport(0.1, AFFORDABLE_ROUNDS - client.contributed_rounds, tuple(numbers[:1]), 0.0),
            pace=pace,
            finished_pace=pace,
            upload_bytes_per_second=6e5 * client.speed,
            download_bytes_per_second=1.2e6 * client.speed,
            attributes=client.attributes,
        )
        return ClientReport(client_id, check_in, True, 0.05, is_inherited, client_id[-16:])

    def create_progress(self, cursors: dict[int, int], now: float) -> messages.JobProgress:
        rounds = []
        for number, arrivals in self.arrivals.items():
            pending_ids = self._pending_ids[number]
            periods = (self.mirror.deadlines[number] - now) / self.train_seconds
            share = (FIRST_ARRIVAL_PERIODS - periods) / (FIRST_ARRIVAL_PERIODS - LAST_ARRIVAL_PERIODS)
            share = min(max(share, 0), 1)
            while len(arrivals) < share * (len(arrivals) + len(pending_ids)):
                arrivals.append(client_id := pending_ids.pop())
                self.clients[client_id].contributed_rounds += 1
            new_ids = tuple(arrivals[cursors.get(number, 0) :])
            rounds.append(messages.RoundProgress(number, new_ids, len(pending_ids) // 4 if share else 0))
        return messages.JobProgress(tuple(rounds))
