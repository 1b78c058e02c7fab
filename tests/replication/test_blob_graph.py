import random

from fedlap.replication.storage.blob_graph import BlobGraph, Links


def list_reachable(root, indexes):
    children = (list_reachable(indexes[digest], indexes) for digest in root.indexes if digest in indexes)
    return {*root.blobs, *root.indexes}.union(*children)


def test_graph_equals_the_reachable_set_while_roots_change_and_indexes_arrive_late():
    generator, indexes, graph, live_blobs = random.Random(0), {}, BlobGraph(), set()

    def draw_links():
        children = generator.choices(list(indexes)[-6:], k=generator.randrange(3)) if indexes else []
        return Links(tuple(children), tuple(f"blob-{generator.randrange(60)}" for _ in range(3)))

    for number in range(400):
        indexes[f"index-{number}"] = draw_links()
        root = draw_links()
        readable = {
            key: links for key, links in indexes.items() if graph.has_links(key) or generator.random() < 0.8
        }
        change = graph.plan_change(root, readable)
        assert set(graph) == live_blobs
        graph.apply_change(change)
        expected = list_reachable(root, readable)
        assert (set(graph), change.added) == (expected, expected - live_blobs)
        assert change.released & live_blobs == live_blobs - expected
        assert graph.unread_indexes == (expected & indexes.keys()) - readable.keys()
        live_blobs = expected
