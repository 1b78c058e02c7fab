// HTTPS with the device's token, and the error classes of docs/protocol.md, "Conventions".

import https from "node:https";
import { buffer } from "node:stream/consumers";
import { rootCertificates } from "node:tls";

const STALL_MEMORY_SECONDS = 600;

/** A failed request. `status` is undefined if no complete and correct response arrived. */
export class RequestError extends Error {
  constructor(message, status, reply = {}) {
    super(message);
    this.status = status;
    this.code = reply.code;
    this.leaderUrl = reply.leader_url;
    this.retryAfterSeconds = reply.retry_after_seconds;
  }

  /** A fedlap server, not a proxy, has refused the token. One server alone may have a wrong clock. */
  get isRefusal() {
    return ["unauthenticated", "forbidden"].includes(this.code);
  }

  get isRetryable() {
    return this.code !== "invalid_input";
  }
}

function formatCdnUrl(cdn, path) {
  return `${cdn.url}/v1/cdn/${path.slice("/v1/".length).replaceAll("/", "_")}?${cdn.query}`;
}

export class Transport {
  #agent;
  #cdnAgent;
  /** The servers whose latest download failed, which are tried last. */
  #failedUrls = new Set();
  /** By origin, the time at which the latest request timed out, unless a response has followed. */
  #stallTimes = new Map();

  constructor(profile) {
    this.#agent = new https.Agent({ ca: profile.ca_certificate || undefined, keepAlive: true });
    const authorities = profile.ca_certificate ? [profile.ca_certificate, ...rootCertificates] : undefined;
    this.#cdnAgent = new https.Agent({ ca: authorities, keepAlive: true });
    this.token = profile.token;
  }

  /** Return whether the server of `url` has been silent recently. Another attempt would cost a whole timeout. */
  hasStalled(url) {
    return performance.now() < (this.#stallTimes.get(new URL(url).origin) ?? -Infinity) + 1000 * STALL_MEMORY_SECONDS;
  }

  /** Return the response, whose body is still to be read. `timeoutSeconds` limits each pause in the traffic. */
  sendRequest(method, url, { headers, body, timeoutSeconds, isCdn }) {
    return new Promise((resolve, reject) => {
      const { origin } = new URL(url);
      const options = {
        method,
        agent: isCdn ? this.#cdnAgent : this.#agent,
        headers: isCdn ? headers : { Authorization: `Bearer ${this.token}`, ...headers },
        timeout: 1000 * timeoutSeconds,
      };
      const request = https.request(url, options, (response) => {
        // An answer can come before the body is complete, and the server then no longer reads it.
        const { socket } = response;
        response.prependOnceListener("end", () => {
          if (!request.writableFinished) socket.on("error", reject).destroy();
        });
        this.#stallTimes.delete(origin);
        resolve(response);
      });
      request.on("timeout", () => {
        this.#stallTimes.set(origin, performance.now());
        request.destroy(new Error(`no progress for ${timeoutSeconds} s`));
      });
      request.on("error", reject);
      request.end(body);
    });
  }

  requestJson(method, url, options) {
    return this.#readResponse(method, url, options, async (response) => JSON.parse(await buffer(response)));
  }

  /**
   * Download `path`, in two attempts at the reply's `cdn` and each of `baseUrls`. An attempt continues the previous one.
   * Return the result of `decodeBody`, which is null for a body that has the wrong digest.
   */
  async downloadFile(baseUrls, path, maxBytes, timeoutSeconds, decodeBody, cdn) {
    let chunks = [];
    let size = 0;
    const appendBody = async (response) => {
      if (response.statusCode !== 206) [chunks, size] = [[], 0];
      for await (const chunk of response) {
        if (size + chunk.length > maxBytes) throw new Error(`the body exceeds ${maxBytes} bytes`);
        chunks.push(chunk);
        size += chunk.length;
      }
      return Buffer.concat(chunks);
    };
    let lastError = new RequestError("no download server is known");
    const hasFailed = (url) => this.#failedUrls.has(url) || this.hasStalled(url);
    const allUrls = cdn ? [cdn.url, ...baseUrls] : baseUrls;
    const orderedUrls = allUrls.toSorted((first, second) => hasFailed(first) - hasFailed(second));
    for (const baseUrl of orderedUrls.flatMap((url) => [url, url])) {
      const isCdn = baseUrl === cdn?.url;
      const url = isCdn ? formatCdnUrl(cdn, path) : baseUrl + path;
      const options = { headers: size ? { Range: `bytes=${size}-` } : {}, timeoutSeconds, isCdn };
      try {
        const result = decodeBody(await this.#readResponse("GET", url, options, appendBody));
        if (result) {
          this.#failedUrls.delete(baseUrl);
          return result;
        }
        [chunks, size, lastError] = [[], 0, new RequestError(`${url} has the wrong digest`)];
      } catch (error) {
        if (!error.isRetryable && !isCdn) throw error;
        if (error.status === 416) [chunks, size] = [[], 0];
        lastError = error;
      }
      this.#failedUrls.add(baseUrl);
    }
    throw lastError;
  }

  closeConnections() {
    this.#agent.destroy();
    this.#cdnAgent.destroy();
  }

  async #readResponse(method, url, options, readBody) {
    let response;
    let reply;
    try {
      response = await this.sendRequest(method, url, options);
      if (response.statusCode < 300) return await readBody(response);
      const body = await buffer(response);
      reply = response.headers["content-type"]?.startsWith("application/json") ? JSON.parse(body) : {};
    } catch (error) {
      throw new RequestError(`${method} ${url}: ${error.message}`);
    }
    throw new RequestError(
      `${method} ${url}: ${response.statusCode} ${reply.message ?? ""}`,
      response.statusCode,
      reply,
    );
  }
}
