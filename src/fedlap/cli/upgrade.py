"""`fedlap upgrade`: convert a directory of an earlier release."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedlap.cli.options import JsonOption, print_result

if TYPE_CHECKING:
    from fedlap.operations.cluster.upgrade import UpgradeReport

_CURRENT_VERDICT = (
    "is ready for this release, whose nodes convert their data when they start. Releases cannot be mixed, "
    "and there is no downgrade: if the nodes ran an earlier one, follow the upgrade steps in CHANGELOG.md"
)


def upgrade_directory(
    directory: Annotated[
        Path, typer.Argument(help="The directory of a cluster, of key holders or of a node.")
    ],
    is_check: Annotated[bool, typer.Option("--check", help="Only list the changes. Nodes may run.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Convert a directory of any earlier release. Exits with status 1 if it still needs an upgrade."""
    from fedlap.operations.cluster import upgrade

    def format_report(report: "UpgradeReport") -> str:
        verdict = f"{directory} {_CURRENT_VERDICT if report.is_current else 'needs an upgrade'}."
        steps = (f"{number}. {step}" for number, step in enumerate(report.next_steps, start=1))
        return "\n".join([*report.changes, *report.notices, verdict, *steps])

    report = upgrade.upgrade_directory(directory, is_check=is_check)
    print_result(report, format_report, as_json)
    raise typer.Exit(0 if report.is_current else 1)
