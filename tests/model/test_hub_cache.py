"""Without the hub, a cached model is usable unless it lacks a file that would change the job."""

import pytest
from huggingface_hub.errors import LocalEntryNotFoundError
from huggingface_hub.utils import filter_repo_objects

from fedlap.model.checkpoint import locate_checkpoint
from fedlap.protocol.errors import NotFoundError


@pytest.mark.parametrize(
    ("missing_name", "is_usable"),
    [
        ("LICENSE", True),
        ("sample_finetune.py", True),
        ("tokenizer.model", True),
        ("chat_template.jinja", False),
        ("fedlap_provenance.json", False),
    ],
)
def test_a_cached_snapshot_needs_only_essential_files(tmp_path, monkeypatch, missing_name, is_usable):
    def find_snapshot(name, allow_patterns, **options):
        if any(filter_repo_objects([missing_name], allow_patterns=allow_patterns)):
            raise LocalEntryNotFoundError(f"the snapshot lacks {missing_name}")
        return str(tmp_path)

    (tmp_path / "model.safetensors").touch()
    monkeypatch.setattr("huggingface_hub.snapshot_download", find_snapshot)
    if is_usable:
        assert locate_checkpoint("owner/model").directory == tmp_path
    else:
        with pytest.raises(NotFoundError, match=missing_name):
            locate_checkpoint("owner/model")
