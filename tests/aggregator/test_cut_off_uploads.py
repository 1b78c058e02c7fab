"""An aggregator answers "received" only once a leader has confirmed that the round is still open."""


async def test_cut_off_aggregator_does_not_answer_received_to_a_stale_update(leader):
    payload = leader.create_payload(1, 0)
    await leader.assign_clients(["late", "punctual"], leader.urls[1])
    leader.ignores_registrations = True
    cut_off_address = leader.addresses.pop("aggregator-2")
    for number in (1, 2):
        await leader.send_upload("punctual", number, leader.create_payload(number, number))
        await leader.seal_round(number)
    leader.addresses["aggregator-2"] = cut_off_address
    reply = await leader.send_upload("late", 1, payload, 1, is_confirmed=False)
    assert (reply.status, reply.offset) == ("partial", len(payload)) and reply.retry_after_seconds
    await leader.push_view()
    assert (await leader.send_upload("late", 1, payload, 1, method="GET")).status == "stale"


async def test_unconfirmed_update_is_kept_and_counts(leader):
    payload = leader.create_payload(1, 0)
    assert (await leader.send_upload("client", 1, payload, is_confirmed=False)).status == "partial"
    assert (await leader.send_upload("client", 1, payload, method="GET")).status == "received"
    await leader.seal_round(1)
    assert (await leader.send_upload("client", 1, payload, method="GET")).status == "counted"
