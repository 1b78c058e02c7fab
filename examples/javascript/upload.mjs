// One update's delivery (docs/protocol.md, "Uploads").

import { computeDigest } from "./chain.mjs";
import { hashUpdate } from "./hash.mjs";
import { RequestError } from "./transport.mjs";

const MIN_LIMITED_BODY_BYTES = 16 * 1024;

function rankAggregators(transport, clientId, aggregators) {
  if (!aggregators.length) throw new RequestError("no aggregator is known");
  const computeRank = ({ node_id: nodeId, weight = 1 }) =>
    -Math.log1p(-parseInt(computeDigest(`${clientId}/${nodeId}`).slice(0, 8), 16) / 2 ** 32) / weight;
  return aggregators.toSorted(
    (first, second) =>
      transport.hasStalled(first.url) - transport.hasStalled(second.url) ||
      Boolean(first.is_draining) - Boolean(second.is_draining) ||
      computeRank(first) - computeRank(second),
  );
}

export class Upload {
  /** That of the aggregator which answered "received". Null while the update has to be sent. */
  incarnation = null;
  /** Requests that an aggregator may refuse as stale, also long after this client has given them up. */
  unansweredCount = 0;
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
    const candidates = rankAggregators(transport, clientId, aggregators);
    const isRetry = this.#attemptCount > 0;
    const aggregator = candidates[(this.#attemptCount++ >> 1) % candidates.length];
    let answer = isRetry
      ? await this.#sendRequest(transport, "GET", aggregator, { timeoutSeconds })
      : { status: "partial" };
    if (answer.status === "partial" && !answer.retry_after_seconds) {
      answer = await this.#sendPayload(transport, aggregator, answer.offset ?? 0, timeoutSeconds);
    }
    // An older round has priority, or a verdict or confirmation is pending. The next attempt asks the same aggregator.
    if (answer.retry_after_seconds) this.#attemptCount = (this.#attemptCount - 1) | 1;
    if (answer.status === "received" && !answer.retry_after_seconds) this.incarnation = answer.incarnation;
    return answer;
  }

  /** Ask once what has become of the update, whose round is committed. */
  async queryOutcome(transport, clientId, aggregators, timeoutSeconds) {
    return this.#sendRequest(transport, "GET", rankAggregators(transport, clientId, aggregators)[0], { timeoutSeconds });
  }

  /** Send the payload from `offset`, in several requests if a proxy limits the body size. */
  async #sendPayload(transport, aggregator, offset, timeoutSeconds) {
    for (;;) {
      const body = this.payload.subarray(offset, offset + transport.maxBodyBytes);
      const headers = {
        "Content-Type": "application/octet-stream",
        "Upload-Length": this.payload.length,
        "Upload-Offset": offset,
      };
      try {
        const answer = await this.#sendRequest(transport, "PUT", aggregator, { headers, body, timeoutSeconds });
        offset += body.length;
        if (answer.status !== "partial" || answer.retry_after_seconds || offset >= this.payload.length) return answer;
      } catch (error) {
        if (error.status !== 413 || body.length <= MIN_LIMITED_BODY_BYTES) throw error;
        this.unansweredCount--;
        transport.maxBodyBytes = Math.ceil(body.length / 2);
      }
    }
  }

  async #sendRequest(transport, method, aggregator, options) {
    const headers = { "Fedlap-Ticket": this.assignment.ticket, ...options.headers };
    this.unansweredCount++;
    const url = `${aggregator.url}/v1/uploads/${this.digest}`;
    const answer = await transport.requestJson(method, url, { ...options, headers });
    // "partial" for a complete update means that the aggregator cannot confirm that the round is open.
    if (["counted", "stale"].includes(answer.status)) this.unansweredCount = 0;
    else if (answer.status !== "partial" || (answer.offset ?? 0) < this.payload.length) this.unansweredCount--;
    return { ...answer, nodeId: aggregator.node_id };
  }
}
