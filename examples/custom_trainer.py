"""A Trainer for a plain PyTorch model. Each numbered layer of the checkpoint is a block.

python custom_trainer.py save MODEL_DIRECTORY          # the checkpoint for a job file's `model`
python custom_trainer.py run PROFILE DEVICE_DIRECTORY  # one device, until the job ends

Its job needs only `model`, rounds = 8, clients_per_round = 2, learning_rate = 0.01 and batch_size = 8.
"""

import sys
from pathlib import Path

import torch
from safetensors.torch import save_file
from torch.nn.utils import parameters_to_vector, vector_to_parameters

from fedlap.client.runner import run_client
from fedlap.client.trainer import RoundResult
from fedlap.transport.config import load_access_profile

HELD_OUT_COUNT = 32


def create_model():
    return torch.nn.Sequential(torch.nn.Linear(16, 64), torch.nn.Tanh(), torch.nn.Linear(64, 16))


class RegressionTrainer:
    def __init__(self, inputs, targets):
        self.inputs, self.targets = inputs[HELD_OUT_COUNT:], targets[HELD_OUT_COUNT:]
        self.held_out_inputs, self.held_out_targets = inputs[:HELD_OUT_COUNT], targets[:HELD_OUT_COUNT]

    def load_model(self, job, asset_directory, read_block):
        self.job, self.model = job, create_model().requires_grad_(False)
        self.blocks = [[self.model.get_parameter(t.name) for t in b.tensors] for b in job.layout.blocks]
        for block in range(len(self.blocks)):
            self.write_block(block, read_block(block))
        return len(self.inputs)

    def write_block(self, block, bits):
        vector_to_parameters(torch.tensor(bits).view(torch.bfloat16).float(), self.blocks[block])

    def read_block(self, block):
        return (tensor.bfloat16().view(torch.uint16).flatten().numpy() for tensor in self.blocks[block])

    def start_round(self, block, seed):
        self.block, self.example_count = block, 0
        names = [tensor.name for tensor in self.job.layout.blocks[block].tensors]
        self.working_copy = {name: self.model.get_parameter(name).clone().requires_grad_() for name in names}
        self.optimiser = torch.optim.Adam(self.working_copy.values(), lr=self.job.learning_rate)
        order = torch.randperm(len(self.inputs), generator=torch.Generator().manual_seed(seed))
        self.batches = iter(order.split(self.job.spec.batch_size))

    def train_step(self):
        if (batch := next(self.batches, None)) is None:
            return False
        outputs = torch.func.functional_call(self.model, self.working_copy, self.inputs[batch])
        self.optimiser.zero_grad()
        torch.nn.functional.mse_loss(outputs, self.targets[batch]).backward()
        self.optimiser.step()
        self.example_count += len(batch)
        return True

    def finish_round(self):
        trained = parameters_to_vector(self.working_copy.values()).detach()
        delta = trained - parameters_to_vector(self.blocks[self.block])
        return RoundResult(delta.numpy(), self.example_count)

    def evaluate_held_out(self):
        return torch.nn.functional.mse_loss(self.model(self.held_out_inputs), self.held_out_targets).item()


if __name__ == "__main__":
    if sys.argv[1] == "save":
        Path(sys.argv[2]).mkdir(parents=True)
        save_file(create_model().state_dict(), Path(sys.argv[2], "model.safetensors"))
    else:
        inputs = torch.randn(256, 16)  # The device's private data.
        trainer = RegressionTrainer(inputs, inputs.flip(1))
        run_client(load_access_profile(Path(sys.argv[2])), Path(sys.argv[3]), trainer, stop_after_job=True)
