"""What a run fixes before it starts: phone profiles and the placement of processes."""

import ipaddress
import itertools
import math
import random
from collections.abc import Collection, Sequence
from statistics import NormalDist
from typing import Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedlap.aggregation.sizing.planning import BLANK_KEY, add_masking
from fedlap.protocol.errors import NotFoundError
from fedlap.protocol.job import JobDescriptor, create_descriptor
from fedlap.protocol.operator_messages import ImportedModel
from fedlap.simulation.network.shaping import compute_max_segment_count
from fedlap.simulation.network.sites import SiteAddresses
from fedlap.simulation.scenario import JOB_ID, Scenario

_EXAMPLE_SIGMA = 1.0
_NORMAL = NormalDist()

ServerRole = Literal["coordinator", "aggregator", "key_holder"]

# Reserved addresses, which no real host has. Each worker has a part of every site's subnet.
PHONE_NETWORK = ipaddress.IPv4Network("240.0.0.0/5")
SITE_NETWORKS = tuple(PHONE_NETWORK.subnets(new_prefix=8))
MAX_WORKERS = 4096

PhoneRows = NDArray[np.void]
PHONE_ROW = np.dtype(
    [
        ("index", "i4"),
        ("worker_index", "i4"),
        ("group_index", "i4"),
        ("address", "u4"),  # Every socket of the phone binds it. 0 without namespaces.
        ("link_factor", "f8"),
        ("downlink_bytes_per_second", "f8"),
        ("speed", "f8"),
        ("example_count", "i8"),
    ]
)


class PhoneProfile(msgspec.Struct, frozen=True, kw_only=True):
    """A row of the phone table as an object."""

    client_id: str
    link_factor: float
    """Link rates relative to the median phone."""
    downlink_bytes_per_second: float
    """For the shaper only. 0 if links are not shaped."""
    uplink_bytes_per_second: float
    speed: float
    """local_steps steps take T / speed."""
    example_count: int
    """Synthetic phones only. An update's weight is the smaller of this and the examples of its steps."""


class ServerPlan(msgspec.Struct, frozen=True, kw_only=True):
    node_id: str
    role: ServerRole
    host_index: int
    address: str
    port: int
    url: str
    site_index: int = 0


class RunPlan(msgspec.Struct, frozen=True, kw_only=True):
    """The content of plan.json. Every host derives the same phones from it."""

    format_version: Literal[2] = 2
    scenario: Scenario
    model: ImportedModel
    block_train_seconds: tuple[float, ...]
    """T of each block: the median phone's time for local_steps steps."""
    solo_time_share: float | None
    """Real training: the time of one trainer that runs alone / T."""
    shaping: Literal["tc", "none"]
    is_isolated: bool
    """Every server has its own network namespace on the only host."""
    host_addresses: tuple[str, ...]
    """Empty if the run has one host. The first one submits the job and collects all records."""
    servers: tuple[ServerPlan, ...]
    worker_host_indices: tuple[int, ...]
    """The host of each fleet worker."""

    @property
    def train_seconds(self) -> float:
        return sum(self.block_train_seconds) / len(self.block_train_seconds)

    @property
    def worker_count(self) -> int:
        return len(self.worker_host_indices)

    def create_job_descriptor(self, job_id: str = JOB_ID) -> JobDescriptor:
        return create_job_descriptor(self.scenario, self.model, job_id)

    def get_host_index(self, address: str) -> int:
        if address not in self.host_addresses:
            raise NotFoundError(f"the plan has no host {address!r}; it has {', '.join(self.host_addresses)}")
        return self.host_addresses.index(address)

    def list_servers(self, host_index: int) -> list[ServerPlan]:
        return [server for server in self.servers if server.host_index == host_index]

    def list_site_addresses(self) -> list[SiteAddresses]:
        return [
            SiteAddresses([item.address for item in self.servers if item.site_index == index], str(network))
            for index, network in enumerate(SITE_NETWORKS[: self.scenario.cluster.sites])
        ]

    def list_urls(self, role: ServerRole) -> tuple[str, ...]:
        return tuple(server.url for server in self.servers if server.role == role)

    def list_workers(self, host_index: int) -> list[int]:
        return [index for index, host in enumerate(self.worker_host_indices) if host == host_index]

    def list_client_ids(self, host_indices: Collection[int]) -> set[str]:
        if not (worker_indices := [index for host in host_indices for index in self.list_workers(host)]):
            return set()
        rows = self.create_phone_table()
        return set(map(get_client_id, rows["index"][np.isin(rows["worker_index"], worker_indices)]))

    def needs_router(self, host_index: int) -> bool:
        """Return whether the host's processes run in private network namespaces."""
        return self.is_isolated or (self.shaping == "tc" and host_index in self.worker_host_indices)

    def create_phone_profiles(self) -> list[PhoneProfile]:
        return [
            PhoneProfile(
                client_id=get_client_id(index),
                link_factor=link_factor,
                downlink_bytes_per_second=rate,
                uplink_bytes_per_second=rate * self.scenario.fleet.uplink_factor,
                speed=speed,
                example_count=example_count,
            )
            for index, *_, link_factor, rate, speed, example_count in self.create_phone_table().tolist()
        ]

    def create_phone_table(self) -> PhoneRows:
        """Return one PHONE_ROW per phone, in the order of their indices."""
        fleet, spec = self.scenario.fleet, self.scenario.create_job_spec()
        phone_count = fleet.population
        generator = random.Random(f"{self.scenario.seed}/phones")
        link_factors = _draw_log_normal(generator, phone_count, fleet.link_sigma)
        speeds = _draw_log_normal(generator, phone_count, fleet.compute_sigma)
        ranks = generator.sample(range(1, phone_count + 1), phone_count)
        # The median phone has exactly the examples of one full round.
        example_scale = spec.local_steps * spec.batch_size * (phone_count / 2) ** fleet.examples_zipf
        example_counts = [example_scale / rank**fleet.examples_zipf for rank in ranks]
        if fleet.median_example_count:
            factors = _draw_log_normal(generator, phone_count, _EXAMPLE_SIGMA)
            example_counts = [max(round(fleet.median_example_count * factor), 1) for factor in factors]
        rows = np.zeros(phone_count, PHONE_ROW)
        rows["index"], rows["link_factor"], rows["speed"] = np.arange(phone_count), link_factors, speeds
        rows["example_count"] = np.minimum(np.ceil(example_counts), 2**31)
        rows["downlink_bytes_per_second"] = self._compute_median_downlink_rate() * rows["link_factor"]
        group_stops = np.round(phone_count * np.cumsum([group.share for group in fleet.groups]))
        order = np.random.default_rng(self.scenario.seed).permutation(phone_count)
        rows["group_index"] = group_stops.searchsorted(order, "right")
        self._assign_workers(rows)
        return rows

    def compute_slowest_link_rate(self) -> float:
        """Return the lowest rate of any phone in either direction, or 0 if links are not shaped."""
        fleet = self.scenario.fleet
        link_factor = _compute_quantile(0, fleet.population, fleet.link_sigma)
        return self._compute_median_downlink_rate() * link_factor * min(fleet.uplink_factor, 1)

    def _compute_median_downlink_rate(self) -> float:
        if self.shaping == "none":
            return 0.0
        blocks = self.model.layout.blocks
        block_size_bytes = sum(block.size_bytes for block in blocks) / len(blocks)
        return block_size_bytes / (self.scenario.fleet.transfer_ratio * self.train_seconds)

    def _assign_workers(self, rows: PhoneRows) -> None:
        """A worker's slowest link sets the size of its GSO packets, so similar links go together."""
        segment_counts = list(map(compute_max_segment_count, rows["downlink_bytes_per_second"].tolist()))
        order = np.argsort(segment_counts, kind="stable")
        bounds = [len(rows) * worker // self.worker_count for worker in range(self.worker_count + 1)]
        for worker_index, (start, stop) in enumerate(itertools.pairwise(bounds)):
            indices = order[start:stop]
            rows["worker_index"][indices] = worker_index
            if self.shaping == "tc" or self.is_isolated:
                addresses = np.array([int(item[1]) for item in self.list_worker_networks(worker_index)])
                rows["address"][indices] = addresses[indices % len(addresses)] + np.arange(stop - start)

    def list_worker_networks(self, worker_index: int) -> list[ipaddress.IPv4Network]:
        sites = range(self.scenario.cluster.sites)
        return [get_worker_network(worker_index, site, self.worker_count) for site in sites]


def create_job_descriptor(scenario: Scenario, model: ImportedModel, job_id: str = JOB_ID) -> JobDescriptor:
    """Return the job as the service will plan it, apart from its key and its grid."""
    job = create_descriptor(job_id, scenario.create_job_spec(job_id), model.layout)
    return add_masking(job, scenario.create_policy(), BLANK_KEY, scenario.fleet.population)


def get_client_id(phone_index: int) -> str:
    return f"phone-{phone_index}"


def get_phone_index(client_id: str) -> int:
    return int(client_id.removeprefix("phone-"))


def get_worker_network(
    worker_index: int, site_index: int = 0, worker_count: int = MAX_WORKERS
) -> ipaddress.IPv4Network:
    """Return the subnet of the source addresses of one worker's phones at one site."""
    network = SITE_NETWORKS[site_index]
    prefix_length = network.prefixlen + (worker_count - 1).bit_length()
    return ipaddress.IPv4Network((network[worker_index << (32 - prefix_length)], prefix_length))


def _compute_quantile(index: int, count: int, sigma: float) -> float:
    return math.exp(sigma * _NORMAL.inv_cdf((index + 0.5) / count))


def _draw_log_normal(generator: random.Random, count: int, sigma: float) -> Sequence[float]:
    """Return the distribution's quantiles in random order, so that the median is 1 in a small fleet too."""
    quantiles = [_compute_quantile(index, count, sigma) for index in range(count)]
    generator.shuffle(quantiles)
    return quantiles
