"""The parts of a self-contained page with the dashboard's style and charts."""

import html
from collections.abc import Iterable, Sequence
from importlib.resources import files

import msgspec

from fedlap.coordinator.dashboard.page_files import read_page_file

_DRAWING_SCRIPT = """
for (const chart of document.querySelectorAll(".chart")) {
  ({ drawChart, drawTimeline })[chart.dataset.function](chart, ...JSON.parse(chart.dataset.arguments));
}
"""


def render_page(title: str, sections: Iterable[str]) -> str:
    style = read_page_file("style.css") + files(__package__).joinpath("report.css").read_text(
        encoding="utf-8"
    )
    return (
        '<!doctype html><html lang="en"><meta charset="utf-8">'
        f"<title>{title}</title>"
        f'<meta name="viewport" content="width=device-width, initial-scale=1"><style>{style}</style>'
        f"<main>{''.join(sections)}</main>"
        f'<script type="module">{read_page_file("charts.js")}{_DRAWING_SCRIPT}</script></html>\n'
    )


def render_section(title: str, note: str, body_html: str, element_id: str = "") -> str:
    id_attribute = element_id and f' id="{element_id}"'
    return (
        f'<section class="card"{id_attribute}><h2>{title}</h2><p class="note">{note}</p>{body_html}</section>'
    )


def render_chart(function_name: str, *arguments: object) -> str:
    """Return an element that the page's script fills by calling a function of the dashboard's charts.js."""
    encoded_arguments = html.escape(msgspec.json.encode(arguments).decode())
    return f'<div class="chart" data-function="{function_name}" data-arguments="{encoded_arguments}"></div>'


def render_table(html_rows: Iterable[Sequence[str]], header: Sequence[str] = ()) -> str:
    lines = ["".join(f"<th>{html.escape(name)}</th>" for name in header)] if header else []
    lines += ["".join(f"<td>{cell}</td>" for cell in row) for row in html_rows]
    return "<table>" + "".join(f"<tr>{line}</tr>" for line in lines) + "</table>"
