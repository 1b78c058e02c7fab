// One update's delivery (docs/protocol.md, "Uploads").

import { computeDigest } from "./chain.mjs";
import { hashUpdate } from "./hash.mjs";
import { RequestError } from "./transport.mjs";

export class Upload {
  /** That of the aggregator which answered "received". Null while the update has to be sent. */
  incarnation = null;
  #attemptCount = 0;

  /** `credential` is the one in the payload's envelope, if it has one. */
  constructor(assignment, payload, credential) {
    this.credential = credential;
    this.assignment = assignment;
    this.payload = payload;
    this.digest = hashUpdate(payload).digest;
  }

  /** Make one attempt, and return the answer with the aggregator's `nodeId`. Each gets two, unless it stalls. */
  async sendUpdate(transport, clientId, aggregators, timeoutSeconds) {
    const computeRank = ({ node_id: nodeId, weight = 1 }) =>
      -Math.log1p(-parseInt(computeDigest(`${clientId}/${nodeId}`).slice(0, 8), 16) / 2 ** 32) / weight;
    const candidates = aggregators.toSorted(
      (first, second) =>
        transport.hasStalled(first.url) - transport.hasStalled(second.url) ||
        Boolean(first.is_draining) - Boolean(second.is_draining) ||
        computeRank(first) - computeRank(second),
    );
    if (!candidates.length) throw new RequestError("no aggregator is known");
    const isRetry = this.#attemptCount > 0;
    const aggregator = candidates[(this.#attemptCount++ >> 1) % candidates.length];
    const url = `${aggregator.url}/v1/uploads/${this.digest}`;
    const headers = { "Fedlap-Ticket": this.assignment.ticket };
    let answer = isRetry
      ? await transport.requestJson("GET", url, { headers, timeoutSeconds })
      : { status: "partial" };
    if (answer.status === "partial") {
      const offset = answer.offset ?? 0;
      answer = await transport.requestJson("PUT", url, {
        headers: {
          ...headers,
          "Content-Type": "application/octet-stream",
          "Upload-Length": this.payload.length,
          "Upload-Offset": offset,
        },
        body: this.payload.subarray(offset),
        timeoutSeconds,
      });
    }
    // An older round has priority, or the key holders' verdict is pending. The next attempt asks the same aggregator.
    if (answer.retry_after_seconds) this.#attemptCount = (this.#attemptCount - 1) | 1;
    if (answer.status === "received" && !answer.retry_after_seconds) this.incarnation = answer.incarnation;
    return { ...answer, nodeId: aggregator.node_id };
  }
}
