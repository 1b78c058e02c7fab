"""The roles that a token can grant."""

from typing import Literal, get_args

NodeRole = Literal["coordinator", "aggregator", "key_holder"]
UserRole = Literal["viewer", "submitter", "operator"]
Role = Literal["device", "issuer", UserRole, NodeRole]

NODE_ROLES: tuple[NodeRole, ...] = get_args(NodeRole)
USER_ROLES: tuple[UserRole, ...] = get_args(UserRole)
ROLES: tuple[Role, ...] = get_args(Role)
