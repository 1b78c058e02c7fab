// A device (docs/protocol.md): one loop keeps a check-in open, and another downloads, trains and uploads.

import { randomBytes, randomInt } from "node:crypto";
import { EventEmitter, once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";

import { Budget, Ledger } from "./budget.mjs";
import { computeDigest, ManifestChain } from "./chain.mjs";
import { CredentialStatus } from "./credential.mjs";
import { decodeBlock } from "./floats.mjs";
import { encodeMaskedUpdate, FORMAT_VERSION } from "./masked.mjs";
import { Model } from "./model.mjs";
import { findPolicyViolation, getTotalEpsilon } from "./policy.mjs";
import { readRecord, writeRecord } from "./record.mjs";
import { RequestError, Transport } from "./transport.mjs";
import { Upload } from "./upload.mjs";

const RELEASE = "0.5.0";
const MAX_DESCRIPTOR_BYTES = 2 ** 26;
const EXPIRED_MESSAGE = "the credential has expired: the key holders must renew it";
const MAX_BACKOFF_SECONDS = 10;
const MAX_SEAL_HOLD_SECONDS = 25;
const MAX_OTHER_JOB_COUNT = 32;

const getSeconds = () => performance.now() / 1000;

function isOutdated({ position, has_leader: hasLeader = true }, other) {
  if (!position || !other) return false;
  if (position.lineage_id !== other.lineage_id) return !hasLeader;
  if (position.cluster_id !== other.cluster_id) return false;
  return (position.epoch - other.epoch || position.sequence - other.sequence) < 0;
}

/** Events: manifest, downloaded, installed, trained, answered and retry. */
export class Client extends EventEmitter {
  #coordinatorUrls;
  #privacy;
  #ledgerPath;
  /** Read when the first job with a budget opens. */
  #ledger;
  #transport;
  #trainer;
  #abortController = new AbortController();
  #checkInUrl;
  #position = null;
  /** By URL, whether each server that has failed since the latest reply has refused the token. */
  #failures = new Map();
  #reply = {};
  #replyTime = 0;
  #aggregators = [];
  #job = null;
  /** Every job that the client has opened, by descriptor digest, the current one last. */
  #jobs = new Map();
  /** That of the last job which has finished. */
  #finalManifest = null;
  #uploadSeconds = 0;
  #credentialStatus;

  /** `trainer` has `async trainStep(weights, { blocks, assignment, descriptor })`. */
  constructor(profile, trainer, ledgerPath, transport = new Transport(profile)) {
    super();
    this.clientId = JSON.parse(Buffer.from(profile.token.split(".")[1], "base64url")).sub;
    this.#coordinatorUrls = profile.coordinator_urls;
    this.#checkInUrl = profile.coordinator_urls[0];
    this.#privacy = profile.privacy;
    this.#ledgerPath = ledgerPath;
    this.#trainer = trainer;
    this.#transport = transport;
    this.#credentialStatus = new CredentialStatus(`${ledgerPath}.credential`);
    try {
      this.#position = readRecord(`${ledgerPath}.position`).position ?? null;
    } catch {
      // A damaged position could make the client ignore every reply, so the next reply replaces it.
    }
  }

  /** Follow a renewed token of the same client. */
  updateToken(token) {
    this.#transport.token = token;
  }

  /** Follow a renewed enrolment of the same client. */
  updatePrivacy(privacy) {
    if (JSON.stringify(privacy) === JSON.stringify(this.#privacy)) return;
    this.#privacy = privacy;
    for (const job of this.#jobs.values()) this.#applyPolicy(job);
  }

  #applyPolicy(job) {
    job.violation = findPolicyViolation(job.chain.descriptor, this.#privacy);
    const hasBudget = !job.violation && job.chain.descriptor.masking.guarantee;
    const [totalEpsilon, clusterId] = [hasBudget && getTotalEpsilon(this.#privacy), this.#position?.cluster_id];
    if (hasBudget) this.#ledger ??= new Ledger(this.#ledgerPath);
    job.budget = hasBudget ? new Budget(this.#ledger, job.chain, totalEpsilon, clusterId) : null;
    job.isDeclined = Boolean(job.violation);
    if (job.violation) job.uploads.clear();
  }

  /** Return whether the client has trained an unended job besides `otherJob`, to which it can return. */
  #hasOpenJob(otherJob) {
    return [...this.#jobs.values()].some(
      (job) => job !== otherJob && job.isOpen && !job.isDeclined && job.trainedRounds.size,
    );
  }

  /** Return whether no job needs the client any more. */
  #isReleased() {
    return !this.#reply.is_invited && !this.#hasOpenJob(null) && (this.#job?.isCompleted || !this.#reply.job);
  }

  /** Return a trained job whose final version is yet to be installed, unless the service has withheld it. */
  #findEndedJob() {
    return [...this.#jobs.values()].findLast(
      (job) => !job.isOpen && job.trainedRounds.size && !(job.isDeclined || job.isCompleted || job.lacksFinalVersion),
    );
  }

  /** Take part until a job finishes and none that it has trained is open. Return the final manifest of that job. */
  async runJob() {
    try {
      return await Promise.race([
        this.#repeatStep(() => this.#checkIn()),
        this.#repeatStep(() => this.#doWork()),
      ]);
    } finally {
      this.#abortController.abort();
      this.#transport.closeConnections();
    }
  }

  /** Call `runStep` until it returns a value, with backoff after each retryable error. */
  async #repeatStep(runStep) {
    for (let failureCount = 0; !this.#abortController.signal.aborted;) {
      try {
        const result = await runStep();
        if (result) return result;
        failureCount = 0;
      } catch (error) {
        if (!error.isRetryable || this.#abortController.signal.aborted) throw error;
        this.emit("retry", error);
        const backoffSeconds = Math.min(0.05 * 2 ** failureCount++, MAX_BACKOFF_SECONDS);
        const seconds = error.leaderUrl ? 0.05 : (error.retryAfterSeconds ?? backoffSeconds);
        await this.#sleepSeconds(seconds * (1 + Math.random() / 2));
      }
    }
  }

  #sleepSeconds(seconds) {
    return sleep(1000 * seconds, undefined, { signal: this.#abortController.signal });
  }

  get #stallSeconds() {
    return this.#reply.stall_timeout_seconds ?? 10;
  }

  async #checkIn() {
    const endedJob = this.#isReleased() && this.#findEndedJob();
    if (endedJob) [this.#job, this.#reply] = [endedJob, { ...this.#reply, job: null, assignments: [] }];
    const request = this.#createCheckIn();
    let reply;
    try {
      reply = await this.#transport.requestJson("POST", `${this.#checkInUrl}/v1/check-in`, {
        headers: { "Content-Type": "application/json" },
        body: JSON.stringify(request),
        timeoutSeconds: request.wait_seconds + this.#stallSeconds,
      });
      const job = this.#job;
      const isSameJob = job && reply.job?.descriptor_digest === job.chain.descriptorDigest;
      const isBehind = isSameJob && reply.job.latest_version < job.chain.latestVersion;
      if ((isBehind && !reply.job.is_finished) || isOutdated(reply, this.#position)) {
        throw new RequestError(`${this.#checkInUrl} answered from an outdated record`);
      }
      if (isBehind) [this.#job, reply.job] = [null, null]; // A restore has ended the job.
      this.#failures.clear();
      const urls = (reply.aggregators ?? []).filter((item) => !item.is_draining).map((item) => item.url);
      // A draining aggregator may be the only one that this client reaches.
      const isListed = reply.aggregators?.some((item) => item.url === this.#checkInUrl);
      if (urls.length && !isListed) this.#checkInUrl = urls[randomInt(urls.length)];
    } catch (error) {
      const urls = [...this.#aggregators.map((item) => item.url), ...this.#coordinatorUrls];
      if (error.leaderUrl) this.#failures.clear(); // That server has accepted the token.
      else this.#failures.set(this.#checkInUrl, error.isRefusal);
      const refusalCount = [...this.#failures.values()].filter(Boolean).length;
      const hasTriedAll = urls.every((url) => this.#failures.has(url));
      if (error.isRefusal && hasTriedAll && refusalCount >= Math.min(2, urls.length)) throw new Error(error.message);
      this.#checkInUrl = error.leaderUrl ?? urls[(urls.indexOf(this.#checkInUrl) + 1) % urls.length];
      throw error;
    }
    if (reply.position && JSON.stringify(reply.position) !== JSON.stringify(this.#position)) {
      writeRecord(`${this.#ledgerPath}.position`, { position: reply.position });
      this.#position = reply.position;
    }
    if (reply.message) throw new Error(reply.message);
    for (const job of this.#jobs.values()) {
      job.isOpen = Boolean(reply.open_job_ids?.includes(job.id));
      if (request.is_invited && request.job_id === job.id) {
        job.lacksFinalVersion = !job.isOpen && reply.job?.job_id !== job.id;
      }
      if (!job.isOpen && job !== this.#job) job.model.discardRevisions();
    }
    const isDeferred = request.budget && (reply.is_invited || reply.is_refusal_deferred);
    if (this.#job && request.refusal && !isDeferred && request.refusal.message !== EXPIRED_MESSAGE) {
      this.#job.isDeclined = true;
      if (!this.#job.chain.descriptor.comparison && !this.#hasOpenJob(this.#job)) {
        throw new Error(`refused job ${request.job_id}: ${request.refusal.message}`);
      }
    }
    await this.#applyReply(reply, request);
    const isChainBehind = this.#job && reply.job?.latest_version > this.#job.chain.latestVersion;
    if (!reply.is_invited && !isChainBehind) await this.#sleepSeconds(reply.retry_after_seconds ?? 0);
  }

  #createCheckIn() {
    const [job, reply] = [this.#job, this.#reply];
    const budget = job?.budget?.createReport();
    // The last update is delivered first. Without another round, the client may see the job's end.
    const openRounds = (reply.assignments ?? []).filter((item) => !job?.trainedRounds.has(item.round));
    const isDue = !reply.job || (openRounds.length && !openRounds.some((item) => job?.budget?.canAfford(item.round)));
    const isSpent = job?.budget?.isExhausted && !job.uploads.size && (isDue || job.budget.isRefused);
    const isExpired =
      job?.budget && !reply.job?.is_finished && this.#credentialStatus.isUnusable(this.#privacy.credential);
    const message = job?.violation ?? (isSpent ? "the privacy budget is spent" : isExpired ? EXPIRED_MESSAGE : null);
    const hasEnded = job && (reply.job?.is_finished || !job.isOpen);
    const otherJobs = [...this.#jobs.values()].filter((item) => item !== job && item.isOpen).slice(-MAX_OTHER_JOB_COUNT);
    return {
      // The aggregator defers the refusal while a round that the client has paid for is open.
      ...(message && { is_available: false, refusal: { reason: "policy", message } }),
      format_version: FORMAT_VERSION,
      attributes: { release: RELEASE },
      job_id: job?.id,
      manifest_version: job?.chain.latestVersion,
      pending_bytes: job?.model.computePendingBytes(),
      loading_bytes: job?.model.computeLoadingBytes(),
      is_invited: reply.is_invited || Boolean(hasEnded && !job.isDeclined && !job.isCompleted),
      is_credential_refused: Boolean(job?.refusedCredential) && job.refusedCredential === this.#privacy?.credential,
      contributed_rounds: job?.contributedRounds.size,
      budget: message === EXPIRED_MESSAGE ? undefined : budget, // A report would defer the refusal.
      pace: job?.pace,
      declined_job_ids: otherJobs.filter((item) => item.isDeclined).map((item) => item.id),
      other_job_rounds: Object.fromEntries(otherJobs.map((item) => [item.id, item.contributedRounds.size])),
      state_tag: reply.state_tag,
      wait_seconds: (reply.next_announcement_seconds ?? this.#stallSeconds) + this.#stallSeconds / 4,
    };
  }

  async #applyReply(reply, request) {
    const replyTime = getSeconds();
    if (reply.aggregators?.length) this.#aggregators = reply.aggregators;
    if (reply.job && reply.job.descriptor_digest !== this.#job?.chain.descriptorDigest) {
      this.#job = reply.is_invited ? await this.#openJob(reply) : null;
    }
    const job = this.#job;
    if (job && reply.job) {
      // After a request about another job the manifests start at version 0.
      const firstVersion = request.job_id === job.id ? request.manifest_version + 1 : 0;
      const manifests = firstVersion === job.chain.latestVersion + 1 ? (reply.job.manifests ?? []) : [];
      for (const text of manifests) this.emit("manifest", job.chain.appendManifest(text));
      if (reply.job.latest_version === job.chain.latestVersion) {
        job.chain.requireDigest(reply.job.latest_version, reply.job.latest_digest);
      }
      for (const upload of job.uploads) {
        if (upload.assignment.round <= reply.job.latest_version) job.uploads.delete(upload);
        if (upload.incarnation && !this.#aggregators.some((item) => item.incarnation === upload.incarnation)) {
          upload.incarnation = null;
          upload.unansweredCount++; // The round may have closed without that aggregator.
        }
      }
    }
    [this.#reply, this.#replyTime] = [reply, replyTime];
    this.emit("reply");
  }

  async #openJob(reply) {
    const digest = reply.job.descriptor_digest;
    const job = this.#jobs.get(digest) ?? (await this.#createJob(reply.job.job_id, digest));
    this.#jobs.delete(digest);
    this.#jobs.set(digest, Object.assign(job, { isOpen: true, isCompleted: false }));
    this.#applyPolicy(job);
    return job;
  }

  /** `uploads` are to be delivered, and `unsettledUploads` may turn out to be stale. */
  async #createJob(id, digest) {
    const decodeBody = (body) => (computeDigest(body) === digest ? body : null);
    const chain = new ManifestChain(await this.#downloadFile(`/v1/blobs/${digest}`, MAX_DESCRIPTOR_BYTES, decodeBody));
    const model = new Model(chain, this.#downloadFile.bind(this), this);
    const [trainedRounds, contributedRounds, uploads, unsettledUploads] = [new Set(), new Set(), new Set(), new Set()];
    return { id, chain, model, trainedRounds, contributedRounds, uploads, unsettledUploads };
  }

  #downloadFile(path, maxBytes, decodeBody, reportProgress) {
    const { cdn, download_urls: cacheUrls = [] } = this.#reply;
    const baseUrls = [...cacheUrls, ...this.#aggregators.map((item) => item.url)];
    const timeoutSeconds = this.#stallSeconds + MAX_SEAL_HOLD_SECONDS;
    const options = { cacheUrls, reportProgress };
    return this.#transport.downloadFile(baseUrls, path, maxBytes, timeoutSeconds, decodeBody, cdn, options);
  }

  /** Do the most urgent task, or wait for a reply. Return the final manifest when the job has finished. */
  async #doWork() {
    const [job, reply] = [this.#job, this.#reply];
    const closedUpload = [...(job?.unsettledUploads ?? [])].find(
      (item) => item.assignment.round <= job.chain.latestVersion,
    );
    if (closedUpload) return this.#settleUpdate(job, closedUpload);
    const upload = [...(job?.uploads ?? [])].find((item) => item.incarnation === null);
    if (upload) return this.#deliverUpdate(job, upload);
    if (job && !job.violation && reply.job?.latest_version === job.chain.latestVersion) {
      // The header truncates a fractional round, for which the budget would count no overlap.
      const canTrain = ({ round }) =>
        Number.isInteger(round) && !job.trainedRounds.has(round) && (job.budget?.canAfford(round) ?? true);
      const isRefused = job.budget && this.#credentialStatus.isUnusable(this.#privacy.credential);
      const assignment = isRefused ? undefined : reply.assignments?.find(canTrain);
      if (isRefused) this.emit("retry", new Error(EXPIRED_MESSAGE));
      const isBehind = job.model.version < job.chain.latestVersion;
      if (assignment) return this.#trainRound(job, assignment);
      if (isBehind && (reply.is_invited || reply.job.is_finished)) {
        await job.model.loadVersion(job.chain.latestVersion);
        return null;
      }
      if (reply.job.is_finished) {
        this.#finalManifest = job.chain.manifests.at(-1);
        // Its model supersedes those of the other ended jobs.
        for (const item of this.#jobs.values()) item.isCompleted ||= item === job || !item.isOpen;
      }
    }
    if (this.#finalManifest && this.#isReleased() && !this.#findEndedJob()) return this.#finalManifest;
    await once(this, "reply");
  }

  async #trainRound(job, assignment) {
    const { descriptor } = job.chain;
    const { local_steps: maxStepCount = 20 } = descriptor.spec;
    job.chain.requireDigest(assignment.base_version, assignment.base_digest);
    const blocks = await job.model.loadVersion(assignment.base_version);
    const startTime = getSeconds();
    const base = decodeBlock(blocks[assignment.block], descriptor.layout.dtype);
    const weights = base.slice();
    let stepCount = 0;
    let stepSeconds = 0;
    let trainLoss;
    // The first step runs even after the deadline, which moves if the round has too few updates.
    do {
      trainLoss = await this.#trainer.trainStep(weights, { blocks, assignment, descriptor });
      stepSeconds = (getSeconds() - startTime) / ++stepCount;
      job.pace = { round: assignment.round, train_seconds: stepSeconds * maxStepCount };
    } while (
      stepCount < Math.min(assignment.step_count ?? Infinity, maxStepCount) &&
      stepSeconds + 1.15 * this.#uploadSeconds < this.#getSecondsLeft(assignment)
    );
    if (job.violation || !(job.budget?.canAfford(assignment.round) ?? true)) return; // The policy has changed.
    const delta = weights.map((value, index) => value - base[index]);
    if (!delta.every(Number.isFinite) || !Number.isFinite(trainLoss ?? 0)) {
      // Only its update can report that a round has diverged.
      delta.fill(0);
      trainLoss = Infinity;
    }
    const normFactor = job.budget?.chargeRound(assignment.round);
    job.trainedRounds.add(assignment.round); // After a failed charge the round is trained again.
    const { masking } = descriptor;
    const statistics = { trainLoss, shares: Array(3).fill(stepCount / maxStepCount) };
    const timeShare = Math.max(Math.round((16 * stepCount) / maxStepCount), 1);
    const latest = this.#reply.assignments?.find((item) => item.round === assignment.round) ?? assignment;
    const stripeCount = Math.min(Math.max(latest.max_stripes ?? Infinity, masking.min_stripes), masking.max_stripes);
    const header = { baseDigest: assignment.base_digest, round: assignment.round, stripeCount, timeShare, normFactor, statistics };
    const secret = randomBytes(32);
    const payload = encodeMaskedUpdate(delta, header, job.chain, this.#privacy.credential, secret);
    const upload = new Upload(assignment, payload, this.#privacy.credential);
    if (assignment.round > job.chain.latestVersion) job.uploads.add(upload);
    job.unsettledUploads.add(upload);
    this.emit("trained", { upload, header, secret, stepCount, delta, blocks, seconds: getSeconds() - startTime });
  }

  /** Unless an update of a committed round has counted or has had every answer, it is stale. */
  async #settleUpdate(job, upload) {
    job.unsettledUploads.delete(upload);
    if (!upload.unansweredCount) return;
    try {
      const answer = await upload.queryOutcome(this.#transport, this.clientId, this.#aggregators, this.#stallSeconds);
      this.emit("answered", { upload, answer });
      if (answer.status === "counted") return;
    } catch (error) {
      this.emit("retry", error);
    }
    job.model.discardBlock(upload.assignment.block);
  }

  #getSecondsLeft({ round }) {
    const assignment = this.#reply.assignments?.find((item) => item.round === round);
    return assignment ? this.#replyTime + (assignment.deadline_seconds ?? Infinity) - getSeconds() : 0;
  }

  async #deliverUpdate(job, upload) {
    const startTime = getSeconds();
    const timeoutSeconds = this.#stallSeconds + MAX_SEAL_HOLD_SECONDS;
    let answer;
    try {
      answer = await upload.sendUpdate(this.#transport, this.clientId, this.#aggregators, timeoutSeconds);
    } catch (error) {
      // The next attempt goes to another aggregator, for as long as the round is assigned.
      const isAssigned = this.#reply.assignments?.some((item) => item.round === upload.assignment.round);
      if (error.code !== "forbidden" || isAssigned) throw error;
      answer = { status: "forbidden" };
    }
    if (answer.status === "partial")
      throw new RequestError(`the upload stopped at offset ${answer.offset ?? 0}`, undefined, answer);
    if (answer.status === "received" && answer.retry_after_seconds)
      throw new RequestError("the key holders' verdict is pending", undefined, answer);
    const isEnvelopeRefused = answer.status === "invalid" && answer.reason === "envelope";
    if (isEnvelopeRefused && upload.credential === this.#privacy.credential) {
      this.#credentialStatus.recordRefusal(upload.credential);
      job.refusedCredential = upload.credential;
      const reply = { retry_after_seconds: this.#stallSeconds };
      throw new RequestError(`the key holders refuse the envelope: ${answer.message}`, undefined, reply);
    }
    if (answer.status === "received") {
      this.#uploadSeconds = getSeconds() - startTime;
      job.contributedRounds.add(upload.assignment.round);
      job.refusedCredential = null;
    } else {
      // "invalid" needs nothing more, because every round starts by verifying all blocks.
      job.uploads.delete(upload);
      if (isEnvelopeRefused || answer.status === "forbidden") job.trainedRounds.delete(upload.assignment.round);
      if (answer.reason === "budget" && job.budget) job.budget.isRefused = true;
      if (answer.status === "stale") job.model.discardBlock(upload.assignment.block);
    }
    this.emit("answered", { upload, answer });
  }
}
