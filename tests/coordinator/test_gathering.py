"""The order in which a plain round's updates are gathered at its aggregators."""

from fedlap.coordinator.commit.gathering import Gathering
from fedlap.protocol.manifest import Contribution
from fedlap.protocol.seal_messages import FreezeReply


def create_reply(*client_ids):
    contributions = [
        Contribution(client_id=client_id, digest="0" * 64, weight=1, step_count=1, bits=8)
        for client_id in client_ids
    ]
    return FreezeReply("incarnation", tuple(contributions))


def test_draining_aggregator_is_tried_after_the_others():
    replies = {"draining": create_reply("a", "b"), "live": create_reply("c")}
    gathering, target_ids = Gathering("job", 1, 0.0), []
    for now in (0, 100, 200, 300):
        redirections = gathering.plan_redirections(replies, {"draining"}, False, now, 1.0)
        target_ids += [node_id for node_id, item in redirections.items() if not item.client_ids]
    assert target_ids == ["live", "draining", "live", "draining"]
