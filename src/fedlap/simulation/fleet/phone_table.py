"""The specifications of a worker's phones, each created from its row of the plan when its client starts."""

import ipaddress
from pathlib import Path

import numpy as np

from fedlap.operations.cluster.provisioning import ProfileIssuer
from fedlap.simulation.fleet.spec import PhoneSpec
from fedlap.simulation.network.shaping import Link
from fedlap.simulation.run_directory import RunDirectory
from fedlap.simulation.scenario.plan import get_client_id, get_phone_index

_TOKEN_LIFETIME_SECONDS = 30 * 86_400


class PhoneTable:
    def __init__(self, run: RunDirectory, path: Path) -> None:
        """`path` has rows of RunPlan.create_phone_table."""
        self._run, self.plan, self._rows = run, run.load_plan(), np.load(path)
        self._issuer = ProfileIssuer(run.cluster_directory, records_enrolments=False)
        self._tokens: list[str | None] = [None] * len(self._rows)

    def __len__(self) -> int:
        return len(self._rows)

    def __getitem__(self, position: int) -> PhoneSpec:
        """The token stays the same. The enrolment is new: no server has seen that of an uninvited phone."""
        row, plan, fleet = self._rows[position], self.plan, self.plan.scenario.fleet
        client_id, speed = get_client_id(row["index"]), float(row["speed"])
        profile = self._issuer.create_profile("device", client_id, _TOKEN_LIFETIME_SECONDS)
        token = self._tokens[position] = self._tokens[position] or profile.token
        address = str(ipaddress.IPv4Address(int(row["address"])))
        rate, is_synthetic = float(row["downlink_bytes_per_second"]), plan.scenario.is_synthetic
        return PhoneSpec(
            client_id=client_id,
            token=token,
            privacy=profile.privacy,
            link=Link(address, rate * fleet.uplink_factor, rate) if row["address"] else None,
            # A real trainer cannot be made faster, so only phones below the median speed get a duration.
            train_seconds=plan.train_seconds / speed if is_synthetic or speed < 1 else 0.0,
            example_count=int(row["example_count"]),
            chat_path=None if is_synthetic else str(self._run.get_chat_path(client_id)),
            attributes=fleet.get_attributes(row["group_index"]),
        )

    def find_positions(self, client_ids: tuple[str, ...]) -> list[int]:
        is_listed = np.isin(self._rows["index"], [get_phone_index(name) for name in client_ids])
        return [int(position) for position in np.flatnonzero(is_listed)]
