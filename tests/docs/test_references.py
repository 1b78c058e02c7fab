"""The links, paths, test names and commands in the documentation exist."""

import re
from pathlib import Path

import pytest
import typer

from fedlap.cli.main import app
from fedlap.protocol.job import JobSpec

ROOT = Path(__file__).parents[2]
README_DIRECTORIES = [
    ".",
    "sdk",
    "examples/javascript",
    "tests",
    "benchmarks",
    "benchmarks/promise_check",
    "deploy",
]
MANUAL_PAGES = [
    *(ROOT / name / "README.md" for name in README_DIRECTORIES),
    *sorted(ROOT.glob("src/fedlap/*/README.md")),
    *sorted(ROOT.glob("docs/*.md")),
]
ALL_PAGES = [
    *MANUAL_PAGES,
    ROOT / "CHANGELOG.md",
    *ROOT.glob("journal/*.md"),
    *ROOT.glob("journal/bugs/*.md"),
]
CODE_BLOCK = re.compile(r"^```.*?^```", re.MULTILINE | re.DOTALL)


def read_prose(page: Path) -> str:
    return CODE_BLOCK.sub("", page.read_text())


def list_anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.+)", read_prose(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def has_target(page: Path, link: str) -> bool:
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or anchor in list_anchors(target))


def test_links_and_anchors_resolve():
    links = [
        (page, link) for page in ALL_PAGES for link in re.findall(r"\]\((?!http)([^) ]+)\)", read_prose(page))
    ]
    alerts = (ROOT / "deploy/alerts.yml").read_text()
    links += [(ROOT / "README.md", link) for link in re.findall(r"runbook: (\S+)", alerts)]
    assert [(page.name, link) for page, link in links if not has_target(page, link)] == []


@pytest.mark.parametrize(
    ("index", "directory"),
    [("README.md", "docs"), ("journal/README.md", "journal"), ("journal/bugs/README.md", "journal/bugs")],
)
def test_index_lists_every_page(index, directory):
    links = re.findall(r"\]\(([^)#]+)", (ROOT / index).read_text())
    listed_pages = {(ROOT / index).parent / link for link in links} | {ROOT / index}
    assert set(ROOT.glob(f"{directory}/*.md")) - listed_pages == set()


def test_repository_paths_exist():
    pattern = re.compile(r"(?<![\w/.])(?:src|tests|benchmarks|deploy|examples|journal)/[\w/.@-]*\w")
    paths = {path for page in MANUAL_PAGES for path in pattern.findall(page.read_text())}
    assert {path for path in paths if not (ROOT / path).exists()} == set()


def test_named_tests_exist():
    text = (ROOT / "tests/README.md").read_text()
    references = re.findall(r"`(\w+/test_\w+\.py)`((?:[:,] `\w+`)*)", text)
    assert references
    for path, names in references:
        source = (ROOT / "tests" / path).read_text()
        for name in re.findall(r"\w+", names):
            assert f"def test_{name}(" in source, f"{path} has no test_{name}"


def list_commands(page: Path) -> list[str]:
    """Return the arguments of each `fedlap` command in the code blocks and the inline code of `page`."""
    text = page.read_text().replace("\\\n", "")
    code = "\n".join(CODE_BLOCK.findall(text) + re.findall(r"`([^`]+)`", CODE_BLOCK.sub("", text)))
    # The excluded words begin the domain separators of an update's format.
    return re.findall(
        r"(?:^ *|\$[ (]|=1 )fedlap (?!envelope|sketch|proof)([a-z-][^#\n]*)", code, re.MULTILINE
    )


@pytest.mark.parametrize("page", [*MANUAL_PAGES, ROOT / "CHANGELOG.md"], ids=lambda page: page.name)
def test_commands_and_options_exist(page):
    for line in list_commands(page):
        command, words = typer.main.get_command(app), line.split()
        while words and not words[0].startswith("-") and getattr(command, "commands", None):
            assert words[0] in command.commands, line
            command = command.commands[words.pop(0)]
        options = {option for parameter in command.params for option in parameter.opts}
        assert {word for word in words if word.startswith("--")} <= options, line


def test_jobs_page_lists_every_key_of_a_job_file():
    text = (ROOT / "docs/jobs.md").read_text()
    assert [name for name in JobSpec.__struct_fields__ if f"| `{name}` |" not in text] == []
