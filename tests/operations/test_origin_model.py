"""A continuation never ignores a `model` that differs from its origin's."""

import shutil

import pytest
import torch
from safetensors.torch import save_file

from fedlap.operations.job_control.jobs import submit_job_file, validate_continuation
from fedlap.protocol.errors import InvalidInputError, NotFoundError
from tests.support.cluster import run_cluster


def save_model(directory, seed, template="{{ messages }}"):
    directory.mkdir(exist_ok=True)
    generator = torch.manual_seed(seed)
    tensors = {f"h.{layer}.weight": torch.randn(64, 64, generator=generator) for layer in range(2)}
    save_file(tensors, directory / "model.safetensors")
    (directory / "chat_template.jinja").write_text(template)


async def test_continuation_accepts_only_the_origins_model(tmp_path):
    def write_job_file(model):
        (path := tmp_path / "job.toml").write_text(f'model = "{model}"\nrounds = 2\nclients_per_round = 2\n')
        return path

    save_model(tmp_path / "base", seed=1)
    shutil.copytree(tmp_path / "base", tmp_path / "copy")
    async with run_cluster(tmp_path / "cluster") as cluster:
        client = cluster.operator
        job_id = (await submit_job_file(client, write_job_file("base"))).job_id
        await client.control_job(job_id, "cancel")
        await validate_continuation(client, write_job_file("copy"), job_id)

        save_model(tmp_path / "base", seed=2)
        with pytest.raises(InvalidInputError, match=r"`model` .* has other weights .* omit --from"):
            await submit_job_file(client, write_job_file("base"), job_id)
        save_model(tmp_path / "base", seed=1, template="{{ messages[0] }}")
        with pytest.raises(InvalidInputError, match="has another chat template"):
            await validate_continuation(client, write_job_file("base"), f"{job_id}@0")
        with pytest.raises(NotFoundError, match="does not exist"):
            await submit_job_file(client, write_job_file("other.gguf"), job_id)

        shutil.rmtree(tmp_path / "base")
        assert (await submit_job_file(client, write_job_file("base"), job_id)).origin == f"{job_id}@0"
