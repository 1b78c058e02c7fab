// Stands in for a training runtime: sign descent on the squared norm of the block. It needs no data.

import { setImmediate as yieldToEventLoop } from "node:timers/promises";

export const weightDecayTrainer = {
  exampleCount: 3,

  /** Change the float32 `weights` in place. The context's `blocks` are the bytes of the whole base version. */
  async trainStep(weights, { descriptor }) {
    weights.forEach((value, index) => (weights[index] = value - descriptor.learning_rate * Math.sign(value)));
    await yieldToEventLoop();
  },
};
