"""A continuation gets the compiled chat template that its origin lacks, as do jobs of release 0.4.0."""

import json
from pathlib import Path

from fedlap.model.history import create_comparison
from fedlap.operations.job_control.evaluations import evaluate_on_clients
from fedlap.operations.job_control.jobs import download_chain, ignore_progress
from fedlap.protocol.manifest import ManifestChain
from fedlap.storage.blobs import BlobStore
from fedlap.training.continued_template import compile_origin_template
from fedlap.training.encoding.compiled_template import TABLE_FILE_NAME
from tests.support.checkpoints import create_checkpoint
from tests.training import test_job_commands
from tests.training.test_job_commands import JOB_TEXT, run_command

cluster = test_job_commands.cluster


async def submit_and_cancel(*options):
    job_id = (await run_command("job", "submit", "job.toml", *options)).strip()
    await run_command("job", "cancel", job_id)
    return job_id


async def submit_job_without_table(monkeypatch):
    create_checkpoint(Path("model"))
    Path("job.toml").write_text(JOB_TEXT)
    with monkeypatch.context() as patch:
        patch.setattr("fedlap.training.inspection._compile_template_asset", lambda *_: {})
        return await submit_and_cancel()


async def fetch_chain(cluster, job_id):
    status, store = await cluster.operator.get_job(job_id), BlobStore(Path("blobs"), is_durable=False)
    return await download_chain(cluster.operator, status, 0, store, lambda *_: [], ignore_progress)


async def has_table(cluster, job_id):
    store = BlobStore(Path("blobs"), is_durable=False)
    await cluster.operator.download_blob(
        digest := (await cluster.operator.get_job(job_id)).descriptor_digest, store
    )
    assets = ManifestChain(store.read_blob(digest)).descriptor.layout.assets
    [table_digest] = [asset.digest for asset in assets if asset.file_name == TABLE_FILE_NAME]
    await cluster.operator.download_blob(table_digest, store)
    return bool(json.loads(store.read_blob(table_digest)))


async def read_table(job_id):
    await run_command("job", "export", job_id, job_id)
    return path.read_bytes() if (path := Path(job_id, TABLE_FILE_NAME)).exists() else None


async def test_continuation_has_the_table_of_an_import_and_stays_comparable(cluster, monkeypatch):
    origin_id = await submit_job_without_table(monkeypatch)
    options = ("--from", origin_id, "--idempotency-key", "next")

    job_id = await submit_and_cancel(*options)

    assert await read_table(origin_id) is None
    assert (table := await read_table(job_id)) is not None
    assert table == await read_table(await submit_and_cancel())
    assert table == await read_table(await submit_and_cancel("--from", job_id))
    assert (await run_command("job", "submit", "job.toml", *options)).strip() == job_id
    create_comparison(await fetch_chain(cluster, origin_id), 0, await fetch_chain(cluster, job_id), 0)


async def test_continuation_for_a_custom_trainer_gets_no_table(cluster, monkeypatch):
    origin_id = await submit_job_without_table(monkeypatch)
    Path("job.toml").write_text(JOB_TEXT + 'trainer = "custom"')

    assert await read_table(await submit_and_cancel("--from", origin_id)) is None


async def test_evaluation_of_a_candidate_without_a_table_has_one(cluster, monkeypatch):
    job_id = await submit_job_without_table(monkeypatch)
    Path("job.toml").write_text(
        f'kind = "evaluation"\nbaseline = "{job_id}@0"\ncandidate = "{job_id}@0"\nclients_per_round = 2\n'
    )

    assert TABLE_FILE_NAME in await run_command("job", "validate", "job.toml", "--json")
    assert await has_table(cluster, await submit_and_cancel())


async def test_federated_evaluation_of_a_candidate_without_a_table_has_one(cluster, monkeypatch):
    version = f"{await submit_job_without_table(monkeypatch)}@0"

    async def plan_one_group(client, spec, *_):
        return {None: spec}, []

    monkeypatch.setattr("fedlap.operations.job_control.evaluations._plan_groups", plan_one_group)
    [group] = await evaluate_on_clients(
        *(cluster.operator, version, version),
        clients_per_round=2,
        timeout_seconds=0,
        compile_template=compile_origin_template,
    )

    assert await has_table(cluster, group.job_id)
