"""The order in which a plain round's updates are gathered at its aggregators."""

from fedlap.coordinator.commit.gathering import Gathering
from fedlap.protocol.seal_messages import Redirection


def test_draining_aggregator_is_tried_after_the_others():
    held_ids = {"draining": {"a", "b"}, "live": {"c"}}
    gathering, target_ids = Gathering("job", 1, 3, 0.0), []
    for now in (0, 100, 200, 300):
        redirections = gathering.plan_redirections(held_ids, {"draining"}, False, now, 1.0)
        target_ids += [node_id for node_id, item in redirections.items() if not item.client_ids]
    assert target_ids == ["live", "draining", "live", "draining"]


def test_min_updates_at_one_aggregator_suffice_after_the_due_time():
    held_ids = {"one": {"a", "b"}, "two": {"a", "departed"}}
    gathering = Gathering("job", 1, 2, 10.0)
    assert gathering.plan_redirections(held_ids, set(), False, 0.0, 1.0) == {}
    redirections = gathering.plan_redirections(held_ids, set(), False, 10.0, 1.0)
    assert redirections == {"two": Redirection(("a", "b"), drops_updates=True)}
