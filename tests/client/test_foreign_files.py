"""A client directory that also holds a user's own files."""

import shutil

import pytest

from fedlap.client.store.disk_store import DiskStore
from fedlap.protocol.errors import ConflictError
from tests.client.test_disk_store import DOWNLOAD
from tests.support.trainer import ASSET_CONTENT, ASSET_FILE_NAME, create_tiny_model


def write_user_file(path):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text('{"user": 1}')
    return path


@pytest.mark.parametrize("name", ["job.json", "record.json", "training.json"])
def test_directory_with_a_file_that_the_client_would_replace_is_refused(tmp_path, name):
    path = write_user_file(tmp_path / name)
    for _ in range(2):
        with pytest.raises(ConflictError, match="does not belong to the client"), DiskStore(tmp_path):
            pass
    assert path.read_text() == '{"user": 1}'


async def test_user_files_are_neither_deleted_nor_offered_as_assets(tmp_path):
    with DiskStore(tmp_path) as store:
        paths = [write_user_file(tmp_path / name) for name in ("download/photos/1.jpg", "assets/chats.jsonl")]
        await store.open_download(DOWNLOAD)
        assert paths[0].exists()
        for _ in range(2):
            directory = store.link_assets(create_tiny_model(store.blobs).layout.assets)
        assert [path.read_bytes() for path in directory.iterdir()] == [ASSET_CONTENT]
    assert paths[1].exists()


def test_copy_of_a_directory_without_its_links_is_accepted(tmp_path):
    with DiskStore(tmp_path / "original") as store:
        assets = create_tiny_model(store.blobs).layout.assets
        store.link_assets(assets)
    with DiskStore(shutil.copytree(tmp_path / "original", tmp_path / "copy")) as store:
        assert store.link_assets(assets) == tmp_path / "copy" / "assets"
    assert (tmp_path / "copy" / "assets" / ASSET_FILE_NAME).is_symlink()


@pytest.mark.parametrize("name", ["job.json", "record.json", "training.json"])
@pytest.mark.parametrize("has_lock_file", [False, True])
@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
@pytest.mark.parametrize("text", ['{"a": 1}\n{"a": 2}\n', '[{"text": "format_version"}]'])
def test_json_lines_and_arrays_are_not_taken_for_records(tmp_path, name, has_lock_file, encoding, text):
    if has_lock_file:
        (tmp_path / "lock").touch()
    (tmp_path / name).write_text(text, encoding)
    with pytest.raises(ConflictError, match="does not belong to the client"), DiskStore(tmp_path):
        pass


async def test_invalid_json_is_refused_in_a_new_directory_and_kept_in_a_used_one(tmp_path):
    (tmp_path / "record.json").write_text('[{"user": 1},]')
    with pytest.raises(ConflictError, match="does not belong to the client"), DiskStore(tmp_path):
        pass
    (tmp_path / "lock").touch()
    with DiskStore(tmp_path) as store:
        await store.save_record(await store.load_record())

    assert [path.read_text() for path in tmp_path.glob("record.json.unreadable-*")] == ['[{"user": 1},]']


def test_user_copy_of_an_asset_is_not_replaced_with_a_link(tmp_path):
    (path := tmp_path / "assets" / ASSET_FILE_NAME).parent.mkdir()
    path.write_bytes(ASSET_CONTENT)
    with DiskStore(tmp_path) as store:
        for _ in range(2):
            store.link_assets(create_tiny_model(store.blobs).layout.assets)

    assert not path.is_symlink() and path.read_bytes() == ASSET_CONTENT


def test_links_into_another_blob_directory_are_kept(tmp_path):
    write_user_file(tmp_path / "cache/blobs/digest")
    (link_path := tmp_path / "cache/snapshots/revision/config.json").parent.mkdir(parents=True)
    link_path.symlink_to("../../blobs/digest")
    with DiskStore(tmp_path / "client") as store:
        (tmp_path / "client/assets").symlink_to(link_path.parent)
        for _ in range(2):
            directory = store.link_assets(create_tiny_model(store.blobs).layout.assets)
        assert [path.read_bytes() for path in directory.iterdir()] == [ASSET_CONTENT]

    assert list(link_path.parent.iterdir()) == [link_path] and link_path.read_text() == '{"user": 1}'
