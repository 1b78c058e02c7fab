// Polls the operator API and renders it. Text from the service is only ever inserted as text.

import { drawChart } from "./charts.js";

const REFRESH_MILLISECONDS = 2000;
const getElement = (id) => document.getElementById(id);
let selectedJobId = null;

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

async function fetchMessage(path) {
  const response = await fetch(`/operator/v1/${path}`, {
    headers: { Authorization: `Bearer ${sessionStorage.token}` },
    signal: AbortSignal.timeout(10_000),
  });
  const message = await response.json();
  if (!response.ok) throw Object.assign(new Error(message.message), message);
  return message;
}

function showNotice(...content) {
  getElement("notice").hidden = !content.length;
  getElement("notice").replaceChildren(...content);
}

function renderJobList(jobs, shownJob) {
  const select = getElement("job");
  select.hidden = !jobs.length;
  if (document.activeElement === select) return;
  const describeJob = (job) => `${job.spec.name} ${job.job_id} (${job.phase})`;
  select.replaceChildren(...jobs.map((job) => new Option(describeJob(job), job.job_id, false, job === shownJob)));
}

function renderJob(job) {
  const history = job.history;
  const listValues = (getValue) => history.map((summary, index) => [summary.round, getValue(summary, index)]);
  const periods = listValues((summary, index) =>
    index ? summary.committed_unix_seconds - history[index - 1].committed_unix_seconds : null,
  );
  const recent = history.slice(1).slice(-20).filter((summary) => summary.train_seconds);
  const sumValues = (summaries, getValue) => summaries.reduce((sum, summary) => sum + getValue(summary), 0);
  const ratio =
    sumValues(recent, (summary) => periods[summary.round - 1][1]) /
    sumValues(recent, (summary) => summary.train_seconds);
  const figures = {
    phase: job.phase,
    "rounds committed": `${job.latest_version} / ${job.spec.rounds}`,
    "period / training time, last 20 rounds": recent.length ? ratio.toFixed(2) : "–",
    "updates counted": sumValues(history, (summary) => summary.counted_count).toLocaleString("en"),
    "training loss": history.findLast((summary) => summary.train_loss !== null)?.train_loss.toFixed(3) ?? "–",
  };
  getElement("figures").replaceChildren(
    ...Object.entries(figures).map(([label, value]) =>
      createElement("div", {}, createElement("b", {}, value), createElement("span", {}, label)),
    ),
  );
  Object.assign(getElement("progress"), { max: job.spec.rounds, value: job.latest_version });
  getElement("reason").textContent = job.reason;

  const losses = {
    training: listValues((summary) => summary.train_loss),
    "held out": listValues((summary) => summary.held_out_loss),
  };
  const drawRounds = (id, series, options) => drawChart(getElement(id), series, job.latest_version, options);
  // Different clients report a held-out loss in each round, so a line between the values would mislead.
  drawRounds("loss", losses, { startsAtZero: false, scatterLabel: "held out" });
  drawRounds("period", {
    period: periods,
    training: listValues((summary) => summary.train_seconds),
    commit: listValues((summary) => summary.commit_seconds),
  });
  const updates = { counted: listValues((summary) => summary.counted_count) };
  for (const reason of new Set(history.flatMap((summary) => Object.keys(summary.refusal_counts)))) {
    updates[`refused: ${reason}`] = listValues((summary) => summary.refusal_counts[reason] ?? 0);
  }
  drawRounds("updates", updates);
  drawRounds("cohort", {
    assigned: listValues((summary) => summary.assigned_count),
    "catching up": listValues((summary) => summary.prefetching_count),
  });
}

function renderNodes({ replica, aggregators, peer_ids: peerIds }) {
  const createRow = (nodeId, isHealthy, state, detail) =>
    createElement(
      "tr",
      {},
      createElement("td", {}, nodeId),
      createElement("td", { className: isHealthy ? "healthy" : "failed" }, state),
      createElement("td", {}, detail),
    );
  const position = `epoch ${replica.record_epoch}, record ${replica.record_index}`;
  getElement("nodes").replaceChildren(
    createRow(replica.node_id, replica.role !== "recovering", replica.role, position),
    ...peerIds.map((peerId) => {
      const isSilent = replica.silent_peer_ids.includes(peerId);
      return createRow(peerId, !isSilent, isSilent ? "unreachable" : "follower", "");
    }),
    ...aggregators.map((node) =>
      createRow(
        node.node_id,
        node.is_live,
        node.is_live ? (node.is_draining ? "draining" : "live") : "unreachable",
        node.is_live ? `updates held: ${node.held_update_count}, ${(node.spool_bytes / 1e6).toFixed(1)} MB` : "",
      ),
    ),
  );
}

async function refreshPage() {
  try {
    if (sessionStorage.token) {
      const [{ jobs }, node] = await Promise.all([fetchMessage("jobs"), fetchMessage("node")]);
      const job =
        jobs.find((item) => item.job_id === selectedJobId) ??
        jobs.find((item) => ["running", "paused"].includes(item.phase)) ??
        jobs.at(-1);
      renderJobList(jobs, job);
      renderNodes(node);
      if (job) renderJob(await fetchMessage(`jobs/${job.job_id}`));
      showNotice(...(job ? [] : ["No job has been submitted."]));
      document.querySelector("main").hidden = false;
    }
  } catch (error) {
    if (["unauthenticated", "forbidden"].includes(error.code)) sessionStorage.removeItem("token");
    const link = error.leader_url && createElement("a", { href: `${error.leader_url}/dashboard` }, "Open the leader.");
    showNotice(`${error.message}. `, link ?? "");
  }
  getElement("sign-in").hidden = Boolean(sessionStorage.token);
  document.querySelector("main").hidden ||= !sessionStorage.token;
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.token = getElement("token").value.trim();
  refreshPage();
});
getElement("job").addEventListener("change", (event) => {
  selectedJobId = event.target.value;
  refreshPage();
});
while (true) {
  await refreshPage();
  await new Promise((resolve) => setTimeout(resolve, REFRESH_MILLISECONDS));
}
