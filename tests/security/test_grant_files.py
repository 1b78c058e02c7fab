"""A grant is checked when the cluster's operator adds it."""

import pytest
from msgspec.structs import replace

from fedlap.operations.cluster.provisioning import ProfileIssuer, load_grant
from fedlap.operations.custody import key_holders
from fedlap.protocol.errors import InvalidInputError
from fedlap.storage.toml_files import write_toml_file
from tests.support.cluster import provision_cluster


@pytest.mark.parametrize("field", ["coordinator_token", "aggregator_token"])
def test_grant_without_the_token_of_a_role_is_refused(tmp_path, field):
    provision_cluster(cluster := tmp_path / "cluster", key_holder_count=0)
    key_holders.create_separate_key_holders(tmp_path / "holders", "1", key_holders.PolicyOptions())
    grant, path = ProfileIssuer(tmp_path / "holders").create_grant(), tmp_path / "grant.toml"
    for token in {"", "${TOKEN}", grant.coordinator_token, grant.aggregator_token} - {getattr(grant, field)}:
        write_toml_file(path, replace(grant, **{field: token}))
        with pytest.raises(InvalidInputError, match=field):
            key_holders.connect_key_holders(cluster, path)
    assert load_grant(cluster) is None
