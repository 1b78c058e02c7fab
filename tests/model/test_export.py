import json

import numpy as np
import pytest
import torch
from safetensors.torch import load_file, save_file

from fedlap.model.history import rebuild_revision
from fedlap.model.provenance import HISTORY_DIRECTORY_NAME, PROVENANCE_FILE_NAME, verify_export
from fedlap.protocol.errors import ConflictError, IntegrityError, NotFoundError
from tests.support.checkpoints import create_checkpoint
from tests.support.imported_job import ImportedJob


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
