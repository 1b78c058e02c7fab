"""The cluster's diagnosis for operators, and its text. The dashboard shows the same diagnosis."""

from fedlap.coordinator.diagnosis import ClusterReport, Problem, diagnose_cluster, list_node_rows

__all__ = ["ClusterReport", "Problem", "diagnose_cluster", "format_report", "list_node_rows"]


def format_report(report: ClusterReport) -> str:
    lines = [f"Leader: {report.leader_id or 'none'}"]
    if report.unsafe_restart_ids:
        lines.append(f"Restart: not safe for {', '.join(report.unsafe_restart_ids)}")
    elif report.leader_id is not None:
        lines.append("Restart: safe, one node at a time")
    lines.append("")
    width = max((len(site) + 2 for site in report.sites.values()), default=0)
    lines += [
        f"{row.node_id:<15} {row.site.ljust(width)}{row.state:<12} {row.url}  {row.detail}".rstrip()
        for row in list_node_rows(report)
    ]
    lines += [f"\nProblem: {problem.message}\n    Fix: {problem.fix}" for problem in report.problems]
    lines += [f"\nNotice: {notice.message}\n    Fix: {notice.fix}" for notice in report.notices]
    return "\n".join(lines if report.problems or report.notices else [*lines, "\nNo problems."])
