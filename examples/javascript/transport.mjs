// HTTPS with the device's token, and the error classes of docs/protocol.md, "Conventions".

import https from "node:https";
import { buffer } from "node:stream/consumers";
import { rootCertificates } from "node:tls";

const STALL_MEMORY_SECONDS = 600;
const MIN_BYTES_PER_SECOND = 32_000;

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
  /** For one request of an upload. A proxy's status 413 lowers it. */
  maxBodyBytes = Infinity;
  #agent;
  #cdnAgent;
  /** By base URL, the time at which the latest download failed. For one timeout that server is tried last. */
  #failureTimes = new Map();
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
   * A slow response of the CDN or of one of `cacheUrls` counts as stalled. `reportProgress` gets the bytes held.
   */
  async downloadFile(baseUrls, path, maxBytes, timeoutSeconds, decodeBody, cdn, { cacheUrls, reportProgress } = {}) {
    let chunks = [];
    let size = 0;
    const slowUrls = new Set();
    const appendBody = async (baseUrl, response) => {
      if (response.statusCode !== 206) [chunks, size] = [[], 0];
      const isCache = baseUrl === cdn?.url || cacheUrls?.includes(baseUrl);
      const totalBytes = size + Number(response.headers["content-length"] ?? Infinity);
      let [sampleTime, sampleSize] = [performance.now(), size];
      for await (const chunk of response) {
        if (size + chunk.length > maxBytes) throw new Error(`the body exceeds ${maxBytes} bytes`);
        chunks.push(chunk);
        size += chunk.length;
        reportProgress?.(size);
        const seconds = (performance.now() - sampleTime) / 1000;
        if (!isCache || seconds < timeoutSeconds / 2) continue;
        if (size - sampleSize < Math.min(MIN_BYTES_PER_SECOND * seconds, totalBytes - size)) {
          slowUrls.add(baseUrl);
          this.#stallTimes.set(new URL(baseUrl).origin, performance.now());
          throw new Error(`only ${size - sampleSize} bytes arrived in ${seconds.toFixed(1)} s`);
        }
        [sampleTime, sampleSize] = [performance.now(), size];
      }
      return Buffer.concat(chunks);
    };
    let lastError = new RequestError("no download server is known");
    const minFailureTime = performance.now() - 1000 * timeoutSeconds;
    const hasFailed = (url) => this.#failureTimes.get(url) > minFailureTime || this.hasStalled(url);
    const allUrls = cdn ? [cdn.url, ...baseUrls] : baseUrls;
    const orderedUrls = allUrls.toSorted((first, second) => hasFailed(first) - hasFailed(second));
    for (const baseUrl of orderedUrls.flatMap((url) => [url, url])) {
      if (slowUrls.has(baseUrl)) continue;
      const isCdn = baseUrl === cdn?.url;
      const url = isCdn ? formatCdnUrl(cdn, path) : baseUrl + path;
      const options = { headers: size ? { Range: `bytes=${size}-` } : {}, timeoutSeconds, isCdn };
      try {
        const readBody = (response) => appendBody(baseUrl, response);
        const result = decodeBody(await this.#readResponse("GET", url, options, readBody));
        if (result) {
          this.#failureTimes.delete(baseUrl);
          return result;
        }
        [chunks, size, lastError] = [[], 0, new RequestError(`${url} has the wrong digest`)];
      } catch (error) {
        if (!error.isRetryable && !isCdn) throw error;
        if (error.status === 416) [chunks, size] = [[], 0];
        lastError = error;
      }
      this.#failureTimes.set(baseUrl, performance.now());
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
