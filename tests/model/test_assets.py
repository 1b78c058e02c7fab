"""Which files and tensors of a checkpoint become part of a job."""

import fnmatch
import json
import shutil

import pytest
import torch
from safetensors.torch import save_file

from fedlap.model.importer import import_checkpoint
from fedlap.protocol.encoding import compute_chunks_digest
from fedlap.protocol.errors import InvalidInputError
from tests.support.checkpoints import create_checkpoint
from tests.support.imported_job import ImportedJob

LICENCE_NAMES = [
    "LICENCE",
    "license.txt",
    "License.md",
    "MODEL_LICENSE",
    "Notice.txt",
    "COPYING.LESSER",
    "LICENSE-APACHE-2.0",
    "LICENSE_Vendor.txt",
    "THIRD_PARTY_NOTICES.md",
]


def list_asset_names(model):
    return {asset.file_name for asset in import_checkpoint(model, compute_chunks_digest).layout.assets}


def update_config(directory, **fields):
    path = directory / "config.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | fields))


@pytest.fixture
def repository(tmp_path, monkeypatch):
    """The directory of the hub repository owner/model."""

    def download_snapshot(name, revision, allow_patterns, **options):
        (snapshot := tmp_path / "0123abc").mkdir(exist_ok=True)
        for path in (tmp_path / "repository").iterdir():
            if any(fnmatch.fnmatchcase(path.name, pattern) for pattern in allow_patterns):
                shutil.copy(path, snapshot)
        return str(snapshot)

    monkeypatch.setattr("huggingface_hub.snapshot_download", download_snapshot)
    return tmp_path / "repository"


def test_only_files_that_loaders_read_and_code_that_auto_map_needs_are_assets(tmp_path):
    source = create_checkpoint(tmp_path / "source")
    expected_names = list_asset_names(source) | {"modeling_own.py", "layers.py", "kernels.py"}
    update_config(source, auto_map={"AutoModel": "modeling_own.OwnModel"})
    (source / "modeling_own.py").write_text("import train\nfrom .layers import Layer\n")
    (source / "layers.py").write_text("from . import (\n    kernels,\n)\n")
    private_names = ["train.py", "wandb_config.json", "tokenizer_corpus.jsonl", "vocabulary_of_users.csv"]
    for name in ["kernels.py", *private_names, "reward.model", "LICENSE.key", "LICENSE_TOKEN.txt"]:
        (source / name).write_text("{}")

    assert list_asset_names(source) == expected_names


def test_licence_files_are_assets_in_any_spelling_also_from_a_hub(repository):
    create_checkpoint(repository)
    for name in LICENCE_NAMES:
        (repository / name).write_text("Copies must include this notice.")

    assert list_asset_names(repository) >= set(LICENCE_NAMES)
    assert list_asset_names("owner/model") >= set(LICENCE_NAMES)


def test_a_private_file_with_a_licence_word_in_its_name_is_named_and_not_sent(tmp_path, caplog):
    source = create_checkpoint(tmp_path)
    expected_names = list_asset_names(source)
    names = [
        "breach_notice_draft.md",
        "drivers_license.pdf",
        "copying_chats.md",
        "LICENSES.CSV",
        "LICENSE.JPG",
    ]
    for name in names:
        (source / name).write_text("private")

    assert list_asset_names(source) == expected_names
    assert all(name in caplog.text for name in names)


def test_an_export_keeps_its_origin_on_a_hub(tmp_path, repository):
    job = ImportedJob(create_checkpoint(tmp_path / "source"), tmp_path)
    job.append_version(0.01)
    job.export_version(1, repository)

    assert import_checkpoint("owner/model", compute_chunks_digest).layout.origin == "job@1"


def test_the_shards_that_the_index_names_are_downloaded(repository):
    repository.mkdir()
    weight_map = {f"h.{index}.weight": f"part-{index}.safetensors" for index in range(2)}
    for name, shard_name in weight_map.items():
        save_file({name: torch.ones(2, 2)}, repository / shard_name)
    (repository / "model.safetensors.index.json").write_text(json.dumps({"weight_map": weight_map}))

    assert len(import_checkpoint("owner/model", compute_chunks_digest).layout.blocks) == 2


def test_a_configuration_that_selects_other_weights_is_refused(tmp_path):
    update_config(create_checkpoint(tmp_path), transformers_weights="ema.safetensors")

    with pytest.raises(InvalidInputError, match="`transformers_weights`"):
        import_checkpoint(tmp_path, compute_chunks_digest)


@pytest.mark.parametrize(
    "create_layer",
    [
        lambda: torch.nn.TransformerEncoderLayer(8, 2, 16),
        lambda: torch.nn.MultiheadAttention(8, 2, add_bias_kv=True, kdim=4),
        lambda: torch.nn.LSTM(8, 8, bidirectional=True),
        lambda: torch.nn.BatchNorm1d(8),
        lambda: torch.nn.utils.spectral_norm(torch.nn.Linear(8, 8)),
    ],
)
def test_a_custom_model_trains_its_layers_parameters_and_names_every_other_tensor(
    tmp_path, caplog, create_layer
):
    layers = torch.nn.ModuleList(create_layer() for _ in range(3))
    model = torch.nn.ModuleDict({"layers": layers, "heads": torch.nn.Sequential(torch.nn.Linear(2, 1))})
    save_file(model.state_dict(), tmp_path / "model.safetensors")

    blocks = import_checkpoint(tmp_path, compute_chunks_digest).layout.blocks

    trained_names = {tensor.name for block in blocks for tensor in block.tensors}
    assert trained_names == {name for name, _ in layers.named_parameters("layers")}
    assert {name for name in model.state_dict() if name not in caplog.text} == trained_names
