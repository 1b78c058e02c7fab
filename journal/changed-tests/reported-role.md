# `find_leader` in `tests/replication/test_service.py`

It waits until every voter names one leader, and took a replica for a voter unless its role was `recovering`. A recovered replica now keeps that role until a heartbeat confirms it, although it can already campaign.
`find_leader` therefore reads `is_recovered`. That selects every replica that it selected before.

A model tester that did not write the change found it as strict as before.
