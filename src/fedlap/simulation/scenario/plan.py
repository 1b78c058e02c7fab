"""What a run fixes before it starts: phone profiles and the placement of processes."""

import functools
import ipaddress
import itertools
import math
import random
from collections.abc import Collection, Sequence
from statistics import NormalDist
from typing import Literal

import msgspec

from fedlap.aggregation.planning import BLANK_KEY, add_masking
from fedlap.protocol.errors import NotFoundError
from fedlap.protocol.job import JobDescriptor, create_descriptor
from fedlap.protocol.operator_messages import ImportedModel
from fedlap.simulation.network.shaping import compute_max_segment_count
from fedlap.simulation.network.sites import SiteAddresses
from fedlap.simulation.scenario import Scenario

JOB_ID = "simulation"
_EXAMPLE_SIGMA = 1.0

ServerRole = Literal["coordinator", "aggregator", "key_holder"]

# Reserved addresses, which no real host has. Each worker has a part of every site's subnet.
PHONE_NETWORK = ipaddress.IPv4Network("240.0.0.0/5")
SITE_NETWORKS = tuple(PHONE_NETWORK.subnets(new_prefix=8))
_WORKER_PREFIX_LENGTH = 20
MAX_PHONES_PER_WORKER = 2 ** (32 - _WORKER_PREFIX_LENGTH) - 2
MAX_WORKERS = 2 ** (_WORKER_PREFIX_LENGTH - SITE_NETWORKS[0].prefixlen)


class PhoneProfile(msgspec.Struct, frozen=True, kw_only=True):
    client_id: str
    worker_index: int
    source_address: str | None
    """The address that every socket of the phone binds. None if links are not shaped."""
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

    def create_job_descriptor(self) -> JobDescriptor:
        return create_job_descriptor(self.scenario, self.model)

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
        phones = self.create_phone_profiles() if host_indices else []
        return {
            item.client_id for item in phones if self.worker_host_indices[item.worker_index] in host_indices
        }

    def needs_router(self, host_index: int) -> bool:
        """Return whether the host's processes run in private network namespaces."""
        return self.is_isolated or (self.shaping == "tc" and host_index in self.worker_host_indices)

    def create_phone_profiles(self) -> list[PhoneProfile]:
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
        median_rate = self._compute_median_downlink_rate()
        slots = self._assign_workers([median_rate * factor for factor in link_factors])
        return [
            PhoneProfile(
                client_id=get_client_id(index),
                worker_index=slots[index][0],
                source_address=self._get_source_address(index, *slots[index]),
                link_factor=link_factors[index],
                downlink_bytes_per_second=median_rate * link_factors[index],
                uplink_bytes_per_second=median_rate * link_factors[index] * fleet.uplink_factor,
                speed=speeds[index],
                example_count=min(2**31, math.ceil(example_counts[index])),
            )
            for index in range(phone_count)
        ]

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

    def _assign_workers(self, rates: Sequence[float]) -> dict[int, tuple[int, int]]:
        """Return each phone's worker and its position there.

        A worker's slowest link sets the size of its GSO packets, so similar links go together.
        """
        indices = sorted(range(len(rates)), key=lambda index: compute_max_segment_count(rates[index]))
        bounds = [len(rates) * worker // self.worker_count for worker in range(self.worker_count + 1)]
        return {
            index: (worker, position)
            for worker, (start, stop) in enumerate(itertools.pairwise(bounds))
            for position, index in enumerate(indices[start:stop])
        }

    def _get_source_address(self, phone_index: int, worker_index: int, position: int) -> str | None:
        if self.shaping == "none" and not self.is_isolated:
            return None
        return str(get_worker_network(worker_index, phone_index % self.scenario.cluster.sites)[position + 1])


def create_job_descriptor(scenario: Scenario, model: ImportedModel) -> JobDescriptor:
    """Return the job as the service will plan it, apart from its key and its grid."""
    job = create_descriptor(JOB_ID, scenario.create_job_spec(), model.layout)
    return add_masking(job, scenario.create_policy(), BLANK_KEY) if job.spec.secure_aggregation else job


def get_client_id(phone_index: int) -> str:
    return f"phone-{phone_index}"


@functools.cache
def get_worker_network(worker_index: int, site_index: int = 0) -> ipaddress.IPv4Network:
    """Return the subnet of the source addresses of one worker's phones at one site."""
    address = SITE_NETWORKS[site_index][worker_index << (32 - _WORKER_PREFIX_LENGTH)]
    return ipaddress.IPv4Network((address, _WORKER_PREFIX_LENGTH))


def _compute_quantile(index: int, count: int, sigma: float) -> float:
    return math.exp(sigma * NormalDist().inv_cdf((index + 0.5) / count))


def _draw_log_normal(generator: random.Random, count: int, sigma: float) -> Sequence[float]:
    """Return the distribution's quantiles in random order, so that the median is 1 in a small fleet too."""
    quantiles = [_compute_quantile(index, count, sigma) for index in range(count)]
    generator.shuffle(quantiles)
    return quantiles
