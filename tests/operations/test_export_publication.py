"""A GGUF export or `apply` publishes its file and its provenance together, and replaces no model."""

from pathlib import Path

import pytest

from fedlap.model.provenance import get_sidecar_path
from fedlap.operations.exports import gguf_export
from fedlap.protocol.errors import ConflictError
from fedlap.storage.locks import wait_for_directory_lock


def write_output(path, content):
    path.write_bytes(content)
    get_sidecar_path(path).write_bytes(content)


def export_file(output_path, content):
    with gguf_export._stage_file(output_path) as path:
        write_output(path, content)


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def test_export_fails_if_another_has_published_the_name_meanwhile(tmp_path):
    with pytest.raises(ConflictError, match="exists"), gguf_export._stage_file(tmp_path / "a.gguf") as path:
        write_output(path, b"slow")
        export_file(tmp_path / "a.gguf", b"fast")

    assert read_files(tmp_path) == {"a.gguf": b"fast", "a.gguf.provenance.json": b"fast"}


def test_export_that_was_interrupted_between_its_two_renames_can_be_repeated(tmp_path, monkeypatch):
    def replace_or_interrupt(path, target):
        if target.suffix == ".gguf":
            raise KeyboardInterrupt
        return replace_file(path, target)

    replace_file = Path.replace
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(Path, "replace", replace_or_interrupt)
        export_file(tmp_path / "a.gguf", b"first")
    assert read_files(tmp_path) == {"a.gguf.provenance.json": b"first"}

    export_file(tmp_path / "a.gguf", b"second")

    assert read_files(tmp_path) == {"a.gguf": b"second", "a.gguf.provenance.json": b"second"}


@pytest.mark.timeout(30)
def test_export_ends_although_another_program_holds_a_lock_of_the_directory(tmp_path):
    with wait_for_directory_lock(tmp_path):
        export_file(tmp_path / "a.gguf", b"first")
    assert (tmp_path / "a.gguf").read_bytes() == b"first"
