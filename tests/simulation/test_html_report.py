"""report.html in Chromium."""

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect, sync_playwright

from fedlap.simulation.history import AssignmentReceived, ManifestAccepted, RoundTrained
from fedlap.simulation.history_files import History
from fedlap.simulation.report.html_report import render_report
from fedlap.simulation.results import FaultObserved, FaultStarted, UsageSampled
from tests.simulation.test_report import create_report_from
from tests.simulation.test_time_use import create_summary
from tests.support.pages import CHROMIUM_OPTIONS, LAYOUT_CHECK_SCRIPT
from tests.support.scenarios import create_plan, format_fault

CLIENT_ID = '"></div><b>'
USAGE_ROLES = ("coordinator", "aggregator", "key_holder", "fleet")


@pytest.fixture(scope="module")
def page():
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(**CHROMIUM_OPTIONS).new_page()


@pytest.fixture
def show_report(page, tmp_path):
    """Return a function that shows, with changed figures, a run of 60 rounds of 2 s and one of 7 s."""
    faults = [format_fault(number, "seal", "pause", "leader", 5) for number in (3, 5, 6, 50)]
    plan = create_plan(tmp_path, "".join(faults), ["rounds=61"])
    records = [
        AssignmentReceived(1, CLIENT_ID, 1),
        RoundTrained(3, CLIENT_ID, 1, 1, 4, (), ""),
        *(ManifestAccepted(2 * version + 5 * (version > 2), CLIENT_ID, version, "") for version in range(62)),
        *(FaultStarted(time, index, "seal.started", ("<i>",)) for index, time in enumerate([5, 14, 16])),
        *(FaultObserved(30, index, 1) for index in range(3)),
        create_summary(1, 2.0),
        *(UsageSampled(9, role, role, 99.0, *[10**11] * 5) for role in USAGE_ROLES),
    ]
    report = create_report_from(plan, tmp_path, records)

    def show_changed_report(**changes):
        changed_report = replace(report, **{"errors": [], "effective_ratio": 1.234} | changes)
        page.set_content(render_report(changed_report, plan, History(tmp_path / "history")))

    return show_changed_report


def test_page_opens_with_its_verdict(page, show_report):
    show_report()
    assert page.inner_text("body").startswith("Passed")
    expect(page.locator(".answers")).to_contain_text("1.234")

    show_report(errors=["<b>a host failed"], rounds_committed=4)
    assert page.inner_text("body").startswith("Failed")
    expect(page.locator(".banner")).to_contain_text("<b>a host failed")
    expect(page.locator("body")).to_contain_text("stopped after 4 of 61 rounds")
    expect(page.locator("body")).not_to_contain_text("1.234")


def test_page_says_what_each_fault_cost(page, show_report):
    show_report()
    expect(page.locator("#faults td:last-child")).to_contain_text(
        ["5.0 s, or 2.50 periods", "No net delay", "No net delay", "Did not fire"]
    )
    expect(page.locator("#faults")).to_contain_text("<i>")


def test_page_defines_every_figure(page, show_report):
    show_report()
    rows = page.locator(".figures td:first-child").all_inner_texts()
    assert len(rows) > 30
    assert [row for row in rows if len(row.strip().splitlines()) < 2] == []


@pytest.mark.parametrize("width", [1200, 390])
def test_charts_fit_the_screen_and_keep_names_as_text(page, show_report, width):
    page.set_viewport_size({"width": width, "height": 800})
    show_report()
    expect(page.locator("svg")).to_have_count(2)
    expect(page.locator("svg").last).to_contain_text(CLIENT_ID)
    expect(page.locator(".time-table").last).to_contain_text("key_holder")
    assert page.evaluate(LAYOUT_CHECK_SCRIPT) == []
