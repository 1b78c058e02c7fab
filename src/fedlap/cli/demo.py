"""`fedlap demo`: a whole fine-tuning job on this machine."""

from pathlib import Path
from typing import Annotated

import typer

from fedlap.cli.options import require_extra, resolve_dangling_link


def run_demo(
    output_directory: Annotated[
        Path,
        typer.Option(
            "--output-dir",
            callback=resolve_dangling_link,
            help="Directory for the model, the report and the logs.",
        ),
    ] = Path("fedlap-demo"),
    model: Annotated[
        str, typer.Option(help="A hub name or a directory.")
    ] = "HuggingFaceTB/SmolLM2-135M-Instruct",
    rounds: Annotated[int, typer.Option(min=1, max=1000)] = 10,
) -> None:
    """Fine-tune a small chat model on a local cluster and emulated clients, in about three minutes."""
    require_extra("demo", "chitchat_dataset")
    require_extra("demo", "transformers")
    from fedlap.cli.display import open_progress_display
    from fedlap.simulation.demo import job as demo
    from fedlap.simulation.progress import Progress

    def show_progress(progress: Progress) -> None:
        if progress.status is None:
            display.announce_stage(progress.stage.capitalize())
        else:
            display.show_job(progress.status)

    scenario = demo.create_demo_scenario(model, rounds, output_directory)
    typer.echo(demo.describe_scenario(scenario) + "\n")
    with open_progress_display() as display:
        report = demo.run_demo(scenario, output_directory, show_progress)
    typer.echo("\n" + demo.describe_outcome(scenario, report, output_directory))
