"""report.html: one self-contained page with the run's verdict, figures, faults and charts."""

import html
import random
from collections.abc import Sequence

import msgspec
from rich import filesize

from fedlap.protocol.operator_messages import RoundSummary
from fedlap.simulation.audit.ledger import find_announcements
from fedlap.simulation.history import AssignmentReceived, DownloadFinished, RoundTrained, UploadAnswered
from fedlap.simulation.history_files import History
from fedlap.simulation.report.faults import FiredFault
from fedlap.simulation.report.figures import Report, list_round_periods
from fedlap.simulation.report.glossary import FIGURES, TERMS
from fedlap.simulation.report.html_page import render_chart, render_page, render_section, render_table
from fedlap.simulation.report.jobs import list_round_summaries
from fedlap.simulation.report.time_use.tables import Table, list_tables
from fedlap.simulation.scenario import JOB_ID
from fedlap.simulation.scenario.plan import RunPlan

_TIMELINE_CLIENT_COUNT = 12
_MAX_NAMED_TARGETS = 5
_HEADLINE_KEYS = ("effective_ratio", "time_ratio", "counted_work", "training_duty", "coverage")
_RATIO_KEYS = ("effective_ratio", "time_ratio")


def render_report(report: Report, plan: RunPlan, history: History) -> str:
    figures = msgspec.to_builtins(report)
    del figures["format_version"], figures["peak_rss_bytes"], figures["time_use"]
    if caveat := _explain_invalid_ratios(report, plan):
        figures |= dict.fromkeys(_RATIO_KEYS)
    usage, jobs = figures.pop("usage"), figures.pop("jobs")
    history = history.select_records("job_id", JOB_ID)
    terms = "".join(f"<dt>{term}</dt><dd>{definition}</dd>" for term, definition in TERMS.items())
    sections = [
        _render_verdict(report),
        _render_headline(report, plan, figures, caveat),
        _render_other_jobs(jobs),
        _render_faults(report, plan),
        _render_periods(report, plan, history),
        _render_timeline(report, plan, history),
        *map(_render_time_table, list_tables(report.time_use)),
        _render_loss(report, list_round_summaries(history)),
        _render_usage(usage),
        _render_figures(figures),
        render_section("Terms", "", f"<dl>{terms}</dl>"),
    ]
    return render_page(f"{'Failed' if report.errors else 'Passed'}: fedlap simulation", sections)


def _explain_invalid_ratios(report: Report, plan: RunPlan) -> str:
    """Return why the run's ratios say nothing about its scenario, or an empty string."""
    if report.rounds_committed < (round_count := plan.scenario.rounds):
        return f"No ratio is given: the run stopped after {report.rounds_committed} of {round_count} rounds."
    return "No ratio is given: the audit found a violation." if report.violations else ""


def _render_verdict(report: Report) -> str:
    if not report.errors:
        faults = f", all {report.faults_injected} faults fired," if report.faults_injected > 1 else ""
        return (
            '<section class="banner good"><h1>Passed</h1>'
            f"<p>The job finished{faults} and the audit found no violation.</p></section>"
        )
    # `errors` quotes only the first finding of each kind.
    reasons = [
        *report.errors,
        *(f"violation of {item.promise}: {item.detail}" for item in report.violations[1:]),
        *(f"missing evidence: {detail}" for detail in report.missing_evidence[1:]),
    ]
    items = "".join(f"<li>{html.escape(reason)}</li>" for reason in reasons)
    return f'<section class="banner failed"><h1>Failed</h1><ul>{items}</ul></section>'


def _render_headline(report: Report, plan: RunPlan, figures: dict[str, object], caveat: str) -> str:
    fleet = plan.scenario.fleet
    description = (
        f"{report.rounds_committed:,} of {plan.scenario.rounds:,} rounds, "
        f"each with {fleet.clients_per_round:,} of {fleet.population:,} clients. "
        f"A client trains for T = {report.train_seconds:.3g} s a round. "
        f"Links are {'shaped' if report.shaping == 'tc' else 'not shaped'}."
    )
    answers = "".join(
        f"<div><h3>{key}</h3><b>{_format_value(key, figures[key])}</b><p>{FIGURES[key]}</p></div>"
        for key in _HEADLINE_KEYS
    )
    body = f"<p>{caveat}</p>" if caveat else f'<div class="answers">{answers}</div>'
    return render_section("fedlap simulation", description, body)


def _render_other_jobs(jobs: dict[str, dict[str, object]]) -> str:
    rows = [
        [_render_key(key), *(_format_value(key, figures[key]) for figures in jobs.values())]
        for key in next(iter(jobs.values()), ())
    ]
    note = "Until the end of the main job. CPU time and bytes elsewhere are per update of any job."
    return render_section("Other jobs", note, render_table(rows, ("", *jobs))) if jobs else ""


def _render_faults(report: Report, plan: RunPlan) -> str:
    fired_faults, rows = {fired.index: fired for fired in report.faults}, []
    for index, fault in enumerate(plan.scenario.faults):
        duration = f"for {fault.duration_seconds:g} s" if fault.duration_seconds else "permanently"
        duration = "" if fault.action == "rolling_restart" else duration
        detail, cost = f"round {fault.round}, {fault.phase}", "Did not fire"
        if (fired := fired_faults.get(index)) is not None:
            target_ids = list(dict.fromkeys(fired.target_ids))
            is_counted = len(target_ids) > _MAX_NAMED_TARGETS
            targets = f"{len(target_ids):,} targets" if is_counted else ", ".join(target_ids)
            detail = f"round {fault.round}, at {fired.step}: {targets}"
            cost = _render_cost(fired, report.rounds_committed == plan.scenario.rounds)
        rows.append([str(index), _render_annotated(f"{fault.describe_action()} {duration}", detail), cost])
    note = "The cost is the time by which a fault's rounds exceeded the median period without a fault, or T."
    return render_section("Faults", note, render_table(rows, ("", "Fault", "Cost")), "faults") if rows else ""


def _render_cost(fault: FiredFault, is_finished: bool) -> str:
    total, longest, period_seconds = (
        fault.total_delay_periods,
        fault.max_delay_periods,
        fault.baseline_seconds,
    )
    if total is None or longest is None or period_seconds is None:
        if is_finished:
            return _render_annotated("Delayed no round", "the last round had ended")
        return _render_annotated("Not measured", "no round ended after it")
    if fault.concurrent_indexes and (first_index := fault.concurrent_indexes[0]) < fault.index:
        return _render_annotated(f"Included in fault {first_index}", "they hit the same rounds")
    cost = f"{total * period_seconds:.1f} s, or {total:.2f} periods" if round(total, 2) else "No net delay"
    detail = (
        f"one round took {longest * period_seconds:.1f} s longer"
        if round(longest * period_seconds, 1)
        else ""
    )
    if fault.concurrent_indexes:
        detail = f"for faults {', '.join(map(str, (fault.index, *fault.concurrent_indexes)))} together"
    return _render_annotated(cost, detail)


def _render_periods(report: Report, plan: RunPlan, history: History) -> str:
    series = {
        "period": [(period.round, period.seconds) for period in list_round_periods(history)],
        "T": [(number, report.train_seconds) for number in (0, plan.scenario.rounds)],
    }
    options = {"markers": [(plan.scenario.faults[fired.index].round, fired.index) for fired in report.faults]}
    return render_section(
        "Round period, seconds",
        "Transfers are hidden where the period follows T."
        + " A dashed line is a fault." * bool(report.faults),
        render_chart("drawChart", series, plan.scenario.rounds, options),
    )


def _render_timeline(report: Report, plan: RunPlan, history: History) -> str:
    assignments = history.get_records(AssignmentReceived)
    if not assignments:
        return ""
    start_time = assignments[0].time
    end_time = max(assignments[-1].time, *(record.time for record in find_announcements(history).values()))
    lanes: dict[str, Sequence[RoundTrained | UploadAnswered | DownloadFinished]] = {
        "training": history.get_records(RoundTrained),
        "upload": history.get_records(UploadAnswered),
        "download": history.get_records(DownloadFinished),
    }
    # Half of the sample comes from the first round, so that the start of the chart is not empty.
    generator = random.Random(plan.scenario.seed)
    rows: dict[str, list[list[tuple[float, float]]]] = {}
    for records in ([record for record in assignments if record.round == 1], assignments):
        candidates = sorted({record.client_id for record in records} - rows.keys())
        for client_id in generator.sample(candidates, min(len(candidates), _TIMELINE_CLIENT_COUNT // 2)):
            rows[client_id] = [[] for _ in lanes]
    for lane, spans in enumerate(lanes.values()):
        for span in spans:
            if span.client_id in rows and span.time > start_time:
                start, stop = max(span.start_time - start_time, 0), span.time - start_time
                rows[span.client_id][lane].append((round(start, 3), round(stop, 3)))
    options = {"markers": [(fired.time - start_time, fired.index) for fired in report.faults]}
    last_second = end_time - start_time + report.train_seconds / 2
    return render_section(
        "A sample of clients",
        "A transfer is hidden where a training bar is above it.",
        render_chart("drawTimeline", rows, list(lanes), last_second, options),
    )


def _render_time_table(table: Table) -> str:
    labels = [f'<span class="note">{html.escape(name)}</span>' for name in table.header]
    rows = [
        [label + html.escape(cell) for label, cell in zip(labels, row, strict=True)] for row in table.rows
    ]
    body = f'<div class="time-table">{render_table(rows, table.header)}</div>'
    return render_section(html.escape(table.title), table.note, body)


def _render_loss(report: Report, summaries: Sequence[RoundSummary]) -> str:
    series: dict[str, list[tuple[int, float | None]]] = {
        "training": [(item.round, item.train_loss) for item in summaries],
        "exported models": [(0, report.eval_loss_initial), (report.rounds_committed, report.eval_loss_final)],
    }
    if all(loss is None for points in series.values() for _, loss in points):
        return ""
    options = {"startsAtZero": False, "scatterLabel": "exported models"}
    chart = render_chart("drawChart", series, max(report.rounds_committed, 1), options)
    return render_section("Loss", "As a round's clients report it. Lower is better.", chart)


def _render_usage(usage: dict[str, dict[str, object]]) -> str:
    rows = [
        [_render_key(key), *(_format_value(key, figures[key]) for figures in usage.values())]
        for key in next(iter(usage.values()), {})
    ]
    table = f'<div class="figures">{render_table(rows, ["", *usage])}</div>'
    return render_section("Resources", "", table, "resources") if rows else ""


def _render_figures(figures: dict[str, object]) -> str:
    rows = [
        [_render_key(key), _format_value(key, value)]
        for key, value in figures.items()
        if not isinstance(value, list | tuple)
    ]
    table = f'<div class="figures columns">{render_table(rows)}</div>'
    return render_section("All figures", "The names are the keys of report.json.", table)


def _render_annotated(text: str, note: str) -> str:
    return f'{html.escape(text)}<span class="note">{html.escape(note)}</span>'


def _render_key(key: str) -> str:
    return _render_annotated(key, FIGURES.get(key, ""))


def _format_value(key: str, value: object) -> str:
    if isinstance(value, dict):
        return "<br>".join(f"{name}&nbsp;{_format_value(key, item)}" for name, item in value.items())
    if isinstance(value, bool):
        return "yes" if value else "no"
    if not isinstance(value, int | float):
        return "-" if value is None else html.escape(str(value))
    if "bytes" in key:
        return filesize.decimal(round(value), separator="&nbsp;")
    return f"{value:,.0f}" if isinstance(value, int) or abs(value) >= 1000 else f"{value:.3f}"
