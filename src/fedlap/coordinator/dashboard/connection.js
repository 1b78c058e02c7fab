// Polls one coordinator for the overview, and all of them while that one has no confirmed job data.

const POLL_MILLISECONDS = 2000;
const REQUEST_TIMEOUT_MILLISECONDS = 6000;
// One poll interval, plus the time that a coordinator waits for a peer that does not answer.
const MAX_LIVE_AGE_MILLISECONDS = 6000;

export class Connection {
  overview = null; // The latest reply that was accepted.
  overviewTime = 0;
  jobs = null; // The latest job data, which outlasts a missing leader.
  jobsTime = 0;
  answeredJobId = null; // The job id in the request that returned `jobs`.
  funnelAttribute = "release";
  sourceUrl = location.origin;
  hasSourceFailed = false;
  #acceptedNumber = 0;
  #requestCount = 0;
  #pendingUrls = new Set();
  #closing = new AbortController();

  constructor(token, jobId, { onChange, onRefusal }) {
    Object.assign(this, { token, jobId, onChange, onRefusal });
    const timer = setInterval(() => this.#pollCoordinators(), POLL_MILLISECONDS);
    this.#closing.signal.addEventListener("abort", () => clearInterval(timer));
    this.#pollCoordinators();
  }

  get isLive() {
    return !this.hasSourceFailed && Date.now() - this.overviewTime < MAX_LIVE_AGE_MILLISECONDS;
  }

  get hasLiveJobs() {
    return this.isLive && this.overview.jobs !== null;
  }

  close() {
    this.#closing.abort();
  }

  selectJob(jobId) {
    this.jobId = jobId;
    this.#pendingUrls.delete(this.sourceUrl);
    this.#pollCoordinators();
  }

  selectFunnelAttribute(name) {
    this.funnelAttribute = name;
    this.selectJob(this.jobId);
  }

  #pollCoordinators() {
    const otherUrls = this.hasLiveJobs ? [] : [location.origin, ...Object.values(this.overview?.coordinator_urls ?? {})];
    for (const url of [this.sourceUrl, ...otherUrls]) if (!this.#pendingUrls.has(url)) this.#pollCoordinator(url);
  }

  async #pollCoordinator(url) {
    const [number, jobId] = [++this.#requestCount, this.jobId];
    this.#pendingUrls.add(url);
    const { status, message } = await this.#fetchOverview(url, jobId);
    this.#pendingUrls.delete(url);
    if (this.#closing.signal.aborted || jobId !== this.jobId) return;
    const isPreferred = url === this.sourceUrl || !this.isLive;
    if ([401, 403].includes(status) && isPreferred) return this.onRefusal(message.message);
    if (status !== 200) {
      if (url !== this.sourceUrl || this.hasSourceFailed) return;
      this.hasSourceFailed = true;
      this.#pollCoordinators();
    } else if (isPreferred ? number > this.#acceptedNumber || !this.isLive : message.jobs && !this.hasLiveJobs) {
      this.#acceptedNumber = number;
      Object.assign(this, { overview: message, overviewTime: Date.now(), sourceUrl: url, hasSourceFailed: false });
      if (message.jobs) Object.assign(this, { jobs: message.jobs, jobsTime: Date.now(), answeredJobId: jobId });
    }
    this.onChange();
  }

  async #fetchOverview(url, jobId) {
    try {
      const query = new URLSearchParams({ job: jobId, by: this.funnelAttribute, fallback: "health" });
      const response = await fetch(`${url}/dashboard/overview?${query}`, {
        headers: { Authorization: `Bearer ${this.token}` },
        signal: AbortSignal.any([this.#closing.signal, AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS)]),
      });
      return { status: response.status, message: await response.json() };
    } catch {
      return { status: null };
    }
  }
}
