import json
import os
from pathlib import Path

import numpy as np
import pytest
import torch
from safetensors.torch import load_file, save_file

from fedlap import operations
from fedlap.aggregation.sizing.planning import describe_privacy
from fedlap.model.exporter import list_export_blobs, stage_export, write_export
from fedlap.model.history import SNAPSHOT_INTERVAL, list_version_blobs, rebuild_revision
from fedlap.model.importer import import_checkpoint
from fedlap.model.provenance import HISTORY_DIRECTORY_NAME, PROVENANCE_FILE_NAME, verify_export
from fedlap.protocol.encoding import compute_chunks_digest
from fedlap.protocol.errors import ConflictError, IntegrityError, NotFoundError
from tests.support.checkpoints import create_checkpoint
from tests.support.imported_job import ImportedJob
from tests.support.syncs import record_synced_inodes


@pytest.fixture
def job(tmp_path):
    job = ImportedJob(create_checkpoint(tmp_path / "source", layer_count=11), tmp_path)
    for _ in range(14):
        job.append_version(0.01)
    return job


def test_every_revision_is_rebuilt(tmp_path):
    job = ImportedJob(create_checkpoint(tmp_path / "source"), tmp_path)
    versions = [list(job.blocks)]
    for _ in range(7):
        job.append_version(0.01)
        versions.append(list(job.blocks))

    for version, blocks in enumerate(versions):
        for block, bits in enumerate(blocks):
            np.testing.assert_array_equal(
                rebuild_revision(job.chain, block, version, job.store.read_blob), bits
            )
    with pytest.raises(NotFoundError, match="versions 0 to 7, not 8"):
        rebuild_revision(job.chain, 0, 8, job.store.read_blob)


def test_export_names_its_origin_without_the_provenance_file(job, tmp_path):
    (directory := job.export_version(5, tmp_path / "export")).joinpath(PROVENANCE_FILE_NAME).unlink()
    assert import_checkpoint(directory, compute_chunks_digest).layout.origin == "job@5"


def test_exports_verify_with_and_without_history(job, tmp_path):
    plain = verify_export(job.export_version(5, tmp_path / "plain"))
    complete = verify_export(job.export_version(14, tmp_path / "complete", include_history=True))

    assert (plain.version, plain.manifest_digest, plain.replayed_patch_count) == (
        5,
        job.chain.digests[5],
        None,
    )
    assert (complete.manifest_digest, complete.replayed_patch_count) == (job.chain.digests[14], 14)


@pytest.mark.parametrize(
    ("name", "change_tensor", "message"),
    [
        ("model.layers.10.mlp.up_proj.weight", torch.neg, "block model.layers.10"),
        ("model.layers.1.mlp.up_proj.weight", torch.flatten, "another shape"),
        ("model.embed_tokens.weight", torch.neg, "frozen tensors"),
    ],
)
def test_verification_detects_an_altered_tensor(job, tmp_path, name, change_tensor, message):
    path = job.export_version(14, tmp_path / "export") / "model.safetensors"
    tensors = load_file(path)
    save_file(tensors | {name: change_tensor(tensors[name])}, tmp_path / "altered")
    (tmp_path / "altered").replace(path)

    with pytest.raises(IntegrityError, match=message):
        verify_export(path.parent)


def test_verification_detects_an_altered_asset_patch_or_chain(job, tmp_path):
    directory = job.export_version(14, tmp_path / "export", include_history=True)
    (directory / HISTORY_DIRECTORY_NAME / job.chain.manifests[3].change.patch).write_bytes(b"altered")
    with pytest.raises(IntegrityError, match="patch of version 3"):
        verify_export(directory)

    (directory / "chat_template.jinja").write_text("altered")
    with pytest.raises(IntegrityError, match=r"chat_template\.jinja"):
        verify_export(directory)

    provenance = json.loads((directory / PROVENANCE_FILE_NAME).read_text())
    provenance["manifests"][2] += " "
    (directory / PROVENANCE_FILE_NAME).write_text(json.dumps(provenance))
    with pytest.raises(IntegrityError, match="manifest 3 has parent"):
        verify_export(directory)


def test_verification_detects_an_added_file_that_transformers_would_load(job, tmp_path):
    directory = job.export_version(1, tmp_path / "export")
    (directory / "README.md").write_text("A model card is harmless.")
    verify_export(directory)

    (directory / "added_tokens.json").write_text("{}")
    with pytest.raises(IntegrityError, match=r"added_tokens\.json"):
        verify_export(directory)


def test_a_failed_export_leaves_nothing_and_an_existing_one_is_kept(job, tmp_path):
    with pytest.raises(ConflictError, match="not empty"):
        job.export_version(1, tmp_path / "source")

    job.store.get_path(job.chain.manifests[2].change.patch).write_bytes(b"corrupt")
    with pytest.raises(IntegrityError, match="patch of version 2"):
        job.export_version(2, tmp_path / "parent" / "export")
    assert not list((tmp_path / "parent").iterdir())


@pytest.mark.parametrize("precision", ["grid", "full"])
def test_an_export_reads_a_bounded_number_of_blobs_however_long_the_job(tmp_path, precision):
    job = ImportedJob(
        create_checkpoint(tmp_path / "source", layer_count=2),
        tmp_path,
        rounds=60,
        revision_precision=precision,
    )
    for _ in range(60):
        job.append_version(0.001)
    assert sum(bool(manifest.change.snapshot) for manifest in job.chain.manifests[1:]) == 2 * (
        30 // SNAPSHOT_INTERVAL
    )
    assert max(len(list_version_blobs(job.chain, version)) for version in range(61)) == 2 * SNAPSHOT_INTERVAL
    complete = verify_export(job.export_version(60, tmp_path / "complete", include_history=True))
    assert complete.replayed_patch_count == 60

    for digest in job.store.list_digests() - set(list_export_blobs(job.chain, 59)):
        job.store.delete_blob(digest)
    assert not any(map(job.store.has_blob, job.chain.manifests[0].blocks))
    assert verify_export(job.export_version(59, tmp_path / "export")).version == 59


def test_an_existing_directory_is_filled_in_place_and_its_parent_is_not_written(job, tmp_path, monkeypatch):
    (directory := tmp_path / "parent" / "mount").mkdir(parents=True)
    monkeypatch.chdir(directory)
    with pytest.raises(NotFoundError):
        job.export_version(99, Path())
    assert not os.listdir()

    with stage_export(Path()) as staged_directory:
        write_export(job.chain, 3, job.store.get_path, staged_directory)
        assert os.listdir(directory.parent) == ["mount"]
    assert verify_export(Path()).version == 3
    assert not [name for name in os.listdir() if name.startswith(".")]


@pytest.mark.parametrize(
    "name",
    [
        "model-00001-of-00001.safetensors",
        "model.safetensors.index.json",
        "pytorch_model.bin",
        "custom_generate/generate.py",
        "LICENSE.safetensors",
        ".hidden.safetensors",
        f"{HISTORY_DIRECTORY_NAME}/{'0' * 64}",
    ],
)
def test_verification_detects_any_added_file_but_documents(job, tmp_path, name):
    directory = job.export_version(1, tmp_path / "export", include_history=True)
    for document_name in ("README.md", "licence.txt", ".gitattributes", "loss.png"):
        (directory / document_name).write_text("")
    verify_export(directory)

    (directory / name).parent.mkdir(exist_ok=True)
    (directory / name).write_text("{}")
    with pytest.raises(IntegrityError, match="is not part of job"):
        verify_export(directory)


def test_verification_names_a_missing_file(job, tmp_path):
    directory = job.export_version(1, tmp_path / "export")
    (directory / "tokenizer.json").unlink()
    with pytest.raises(IntegrityError, match=r"lacks tokenizer\.json"):
        verify_export(directory)


def test_verification_detects_an_edited_privacy_statement(job, tmp_path):
    statement = describe_privacy(job.descriptor)
    directory = job.export_version(1, tmp_path / "export", privacy=statement)
    assert operations.verify_export(directory).privacy == statement

    provenance = json.loads((directory / PROVENANCE_FILE_NAME).read_text())
    provenance["privacy"] = "Differential privacy per client: epsilon 1, delta 1e-06."
    (directory / PROVENANCE_FILE_NAME).write_text(json.dumps(provenance))
    with pytest.raises(IntegrityError, match="`privacy`"):
        operations.verify_export(directory)


def test_a_damaged_blob_of_the_history_fails_the_export(tmp_path):
    job = ImportedJob(create_checkpoint(tmp_path / "source", layer_count=2), tmp_path)
    for _ in range(2 * SNAPSHOT_INTERVAL + 2):
        job.append_version(0.001)
    digest = job.chain.manifests[1].change.patch
    assert digest not in list_export_blobs(job.chain, job.chain.latest_version)
    job.store.get_path(digest).write_bytes(b"corrupt")

    with pytest.raises(IntegrityError, match=digest):
        job.export_version(job.chain.latest_version, tmp_path / "export", include_history=True)


@pytest.mark.parametrize("is_existing", [False, True])
def test_every_file_and_directory_of_an_export_is_synced(job, tmp_path, is_existing):
    if is_existing:
        (tmp_path / "export").mkdir()
    with record_synced_inodes() as inodes:
        directory = job.export_version(3, tmp_path / "export", include_history=True)

    expected_paths = [*directory.rglob("*"), directory, *([] if is_existing else [tmp_path])]
    assert [path for path in expected_paths if path.stat().st_ino not in inodes] == []


def test_the_remains_of_a_killed_export_do_not_block_the_next_but_a_running_one_does(job, tmp_path):
    directory = tmp_path / "mount"
    (directory / ".fedlap-export-killed" / "model").mkdir(parents=True)
    (directory / "lost+found").mkdir()

    with stage_export(directory) as staged_directory:
        with pytest.raises(ConflictError, match="another export"):
            job.export_version(1, directory)
        write_export(job.chain, 2, job.store.get_path, staged_directory)

    assert verify_export(directory).version == 2


def test_file_that_appears_during_an_export_is_not_overwritten(job, tmp_path):
    (directory := tmp_path / "mount").mkdir()

    with pytest.raises(ConflictError, match="not empty"), stage_export(directory) as staged_directory:
        write_export(job.chain, 2, job.store.get_path, staged_directory)
        (directory / "model.safetensors").write_bytes(b"copied")

    assert {path.name: path.read_bytes() for path in directory.iterdir()} == {"model.safetensors": b"copied"}
