import asyncio
from unittest.mock import Mock

from fedlap.client import Client
from fedlap.client.state import operations as ops
from fedlap.protocol.device_messages import UploadReply


async def test_no_input_comes_between_an_answer_and_the_end_of_its_operation(monkeypatch):
    """Otherwise a round could start after a stale answer and before its resync."""
    inputs, has_ended = [], asyncio.Event()

    async def execute_operation(executor, operation):
        asyncio.get_running_loop().call_soon(inputs.append, "another input")
        return "the answer"

    def record_input(client, ended):
        inputs.append(ended.get_result())
        has_ended.set()

    monkeypatch.setattr("fedlap.client.executor.Executor.execute", execute_operation)
    monkeypatch.setattr(Client, "_feed_input", record_input)
    Client("client", [], Mock(), Mock(), Mock())._run_action(ops.Start(ops.LoadUpdates()))
    await has_ended.wait()
    assert inputs == ["the answer", "another input"]


async def test_stale_answer_reaches_the_machine_although_its_operation_was_cancelled(monkeypatch):
    """An upload reports its rate before it returns, and the machine may cancel it for a later update."""
    client, inputs, reply = Client("client", [], Mock(), Mock(), Mock()), [], UploadReply("stale", "i0")
    send = ops.SendUpdate(Mock(), Mock(), (), 1.0, None, 0.0, False)

    async def execute_operation(executor, operation):
        client._run_action(ops.Cancel(operation))
        return reply

    monkeypatch.setattr("fedlap.client.executor.Executor.execute", execute_operation)
    monkeypatch.setattr(client, "_feed_input", inputs.append)
    monkeypatch.setattr(client, "_machine", Mock())
    client._run_action(ops.Start(send))
    await asyncio.wait(client._tasks)
    assert inputs == [ops.UploadAnswered(send.update, reply)]
