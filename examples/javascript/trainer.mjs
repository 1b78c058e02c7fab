// Stands in for a training runtime: sign descent on the norm of the block. It needs no data.

import { setImmediate as yieldToEventLoop } from "node:timers/promises";

export const weightDecayTrainer = {
  /**
   * Change the float32 `weights` in place, and return the loss, if any. A job uses only the changes of its
   * trained values. The context's `blocks` are the bytes of the whole base version.
   */
  async trainStep(weights, { descriptor }) {
    const loss = Math.sqrt(weights.reduce((sum, value) => sum + value * value, 0));
    weights.forEach((value, index) => (weights[index] = value - descriptor.learning_rate * Math.sign(value)));
    await yieldToEventLoop();
    return loss;
  },
};
