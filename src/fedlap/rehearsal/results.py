"""The figures of a rehearsed job, and the page that shows them."""

import html
from collections.abc import Sequence
from typing import Any

import msgspec

from fedlap.simulation.report.html_page import render_chart, render_page, render_section, render_table

_FIGURE_FORMATS = {
    "initial_loss": ".4f",
    "final_loss": ".4f",
    "drift": ".3f",
    "hours": ",.2f",
    "phone_hours": ",.2f",
    "phone_count": ",",
    "upload_bytes_per_phone": ",",
    "download_bytes_per_phone": ",",
}


class CurvePoint(msgspec.Struct, frozen=True):
    round: int
    hours: float
    loss: float


class Rehearsal(msgspec.Struct, frozen=True, kw_only=True):
    settings: dict[str, Any]
    """This run's values of the swept keys."""
    initial_loss: float
    final_loss: float
    """Cross-entropy per assistant token of the held-out chats, in nats."""
    drift: float
    """KL divergence per token from version 0 on general prompts, in nats."""
    hours: float
    phone_hours: float
    """The time for which phones are invited, summed over the phones."""
    phone_count: int
    """The phones with a counted update."""
    upload_bytes_per_phone: int
    download_bytes_per_phone: int
    """Over the whole job, without the base model."""
    privacy: str
    curve: list[CurvePoint]

    @property
    def label(self) -> str:
        return " ".join(f"{key}={value}" for key, value in self.settings.items()) or "job"


def list_table_rows(results: Sequence[Rehearsal]) -> list[list[str]]:
    """Return a header, and one row per figure with a column per run."""
    return [
        ["", *(result.label for result in results)],
        *(
            [key, *(format(getattr(result, key), format_spec) for result in results)]
            for key, format_spec in _FIGURE_FORMATS.items()
        ),
    ]


def render_results(results: Sequence[Rehearsal]) -> str:
    header, *rows = list_table_rows(results)
    series = {item.label: [(point.round, point.loss) for point in item.curve] for item in results}
    chart = render_chart(
        "drawChart", series, max(item.curve[-1].round for item in results), {"startsAtZero": False}
    )
    statements = "".join(
        f"<dt>{html.escape(item.label)}</dt><dd>{html.escape(item.privacy)}</dd>" for item in results
    )
    note = "Losses and drift are in nats per token. Times and bytes are those of a modelled fleet."
    sections = [
        render_section("Held-out loss", "Lower is better. A private job's last pass cancels noise.", chart),
        render_section("Figures", note, f'<div class="figures">{render_table(rows, header)}</div>'),
        render_section("Privacy", "", f"<dl>{statements}</dl>"),
    ]
    return render_page("fedlap rehearsal", sections)
