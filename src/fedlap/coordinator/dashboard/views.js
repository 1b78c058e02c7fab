// Renders a connection's data. Text from the service is only ever inserted as text.

import { createElement, drawChart, drawTimeline } from "./charts.js";
import { createFunnelRows } from "./funnel.js";

const CHART_OPTIONS = {
  gain: { startsAtZero: false },
  // Different clients report a held-out loss in each round, so a line between the values would mislead.
  loss: { startsAtZero: false, scatterLabel: "held out" },
  updates: { smallestStep: 1 },
  cohort: { smallestStep: 1 },
};
const renderedInputs = new Map();

export const getElement = (id) => document.getElementById(id);
const createJobLink = (jobId, text) => createElement("a", { href: `#${new URLSearchParams({ job: jobId })}` }, text);

// Calls `render` only if `input` has changed, so that a refresh keeps the focus and selected text.
function renderOnChange(id, input, render) {
  const encodedInput = JSON.stringify(input);
  if (renderedInputs.get(id) !== encodedInput) render(getElement(id));
  renderedInputs.set(id, encodedInput);
}

function renderChildren(id, children) {
  const markup = children.map((child) => child.outerHTML ?? child);
  renderOnChange(id, markup, (element) => element.replaceChildren(...children));
}

function formatTime(milliseconds) {
  const date = new Date(milliseconds);
  const isToday = date.toDateString() === new Date().toDateString();
  return date.toLocaleString([], isToday ? { timeStyle: "medium" } : { dateStyle: "medium", timeStyle: "short" });
}

const formatCode = (text) => text.split("`").map((part, index) => (index % 2 ? createElement("code", {}, part) : part));

// Returns the level, the title and the paragraphs of the banner.
function describeCluster({ overview, isLive, hasLiveJobs, hasSourceFailed }) {
  if (!overview && !hasSourceFailed) return ["neutral", "Connecting…", []];
  if (!isLive) {
    const links = Object.entries(overview?.coordinator_urls ?? {}).flatMap(([nodeId, url]) => [
      " ",
      createElement("a", { href: `${url}/dashboard${location.hash}`, target: "_blank" }, nodeId),
    ]);
    const advice =
      "The page keeps trying. Check your network and `fedlap cluster status`. A browser that does not trust " +
      "the cluster's `ca.pem` reaches a coordinator only after you have opened it once.";
    const paragraphs = [createElement("p", {}, ...formatCode(advice)), createElement("p", {}, ...links)];
    return ["failed", "No coordinator answers this browser", paragraphs];
  }
  const leaderId = overview.leader_id;
  const problems = [...overview.problems, ...overview.notices];
  const count = problems.length === 1 ? "1 problem" : `${problems.length || "No"} problems`;
  const title = leaderId && !hasLiveJobs ? `Waiting for the leader ${leaderId} to confirm its state` : count;
  const paragraphs = problems.map(({ message, fix }) =>
    createElement("p", {}, createElement("b", {}, message), createElement("span", {}, "Fix: ", ...formatCode(fix))),
  );
  // A problem without a node concerns the whole cluster, and stops jobs.
  const isHalted = !hasLiveJobs || overview.problems.some((problem) => problem.node_id === null);
  const level = isHalted ? "failed" : problems.length ? "warning" : "good";
  return [level, title === count ? `${count}. Leader: ${leaderId ?? "none"}` : title, paragraphs];
}

function renderCluster(connection) {
  const { overview, isLive, overviewTime } = connection;
  const [level, title, paragraphs] = describeCluster(connection);
  document.title = `${title} · fedlap`;
  getElement("cluster").className = `banner ${level}`;
  renderChildren("cluster", [createElement("h2", {}, title), ...paragraphs]);
  getElement("freshness").className = `badge ${isLive ? "good" : overview ? "failed" : ""}`;
  renderChildren("freshness", [isLive ? `via ${overview.node_id}` : "Not connected"]);
  getElement("node-section").hidden = !overview;
  if (!overview) return;

  const rows = overview.nodes.map((node) => {
    const hasProblem = overview.problems.some((problem) => problem.node_id === node.node_id);
    const nodeLevel = hasProblem ? "failed" : node.state.startsWith("drain") ? "" : "good";
    const badge = createElement("span", { className: `badge ${isLive ? nodeLevel : ""}` }, isLive ? node.state : "unknown");
    const name = node.site ? `${node.node_id} (${node.site})` : node.node_id;
    const cells = [name, badge, isLive ? node.detail : "", node.url];
    return createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
  });
  renderChildren("nodes", rows);
  const leaderNote = overview.leader_id ? "" : "Only a leader reports the aggregators and the key holders.";
  renderChildren("node-note", [isLive ? leaderNote : `No reply since ${formatTime(overviewTime)}.`]);
}

// Options are changed in place, so that the list is current while it has the focus or is open.
function renderJobPicker(entries, selectedJobId, isLive, haltedJobIds) {
  const picker = getElement("job-picker");
  picker.hidden = !entries.length;
  renderOnChange("job-picker", [entries, selectedJobId, isLive, haltedJobIds], () => {
    picker.length = entries.length;
    entries.forEach(({ job_id: value, name, phase }, index) => {
      const text = `${name ? `${name} · ` : ""}${value}${isLive ? ` (${haltedJobIds.includes(value) ? "halted" : phase})` : ""}`;
      Object.assign(picker.options[index], { value, text });
    });
    picker.value = selectedJobId;
  });
}

function listJobNotices({ overview, jobs, jobId, answeredJobId, hasLiveJobs, jobsTime }, isShown) {
  if (!hasLiveJobs && !isShown) return ["No job data is available until a leader answers."];
  if (!hasLiveJobs) return [`Not live. The job is shown as it was at ${formatTime(jobsTime)}.`];
  if (!jobs.entries.length) return ["No job has been submitted. Submit one with ", ...formatCode("`fedlap job submit`.")];
  if (!isShown) return [answeredJobId === jobId ? `No job has the id ${jobId}. It may have expired.` : "Loading…"];
  const others = jobs.entries.filter((entry) => ["running", "paused"].includes(entry.phase) && entry.job_id !== jobId);
  const getPhase = (entry) => (overview.halted_job_ids.includes(entry.job_id) ? "halted" : entry.phase);
  const createLink = (entry) => createJobLink(entry.job_id, entry.name || entry.job_id);
  if (others.length === 1) return [`Another job is ${getPhase(others[0])}: `, createLink(others[0])];
  return others.flatMap((entry, index) => [
    index ? ", " : "Other jobs: ",
    createLink(entry),
    ` (${getPhase(entry)}, ${entry.latest_version}/${entry.round_count})`,
  ]);
}

function renderJob(job, isLive) {
  getElement("job").classList.toggle("stale", !isLive);
  const usualLevel = job.needs_attention ? "warning" : ["running", "finished"].includes(job.phase) ? "good" : "";
  const [phase, phaseLevel] = job.is_halted ? ["halted", "failed"] : [job.phase, usualLevel];
  renderChildren("job-title", [
    createElement("h2", {}, job.name || job.job_id),
    createElement("span", { className: `badge ${isLive ? phaseLevel : ""}` }, isLive ? phase : `was ${phase}`),
    createElement("span", { className: "note" }, job.job_id + (job.submitter ? `, submitted by ${job.submitter}` : "")),
  ]);
  Object.assign(getElement("progress-bar"), { max: job.round_count, value: job.latest_version });
  renderChildren("reason", isLive ? formatCode(job.reason) : []);
  renderChildren("settings", job.settings ? [job.settings] : []);
  renderChildren("refusals", job.refusals.map((text) => createElement("p", { className: "banner warning" }, text)));
  renderChildren("plan-reasons", job.plan_reasons.map((text) => createElement("li", {}, text)));
  renderChildren("loss-note", [job.loss_note]);
  getElement("plan").hidden = !job.plan_reasons.length;

  const answers = { ...job.answers };
  if (!isLive && job.phase === "running") answers.end = { headline: "Unknown", detail: "No current data.", level: "neutral" };
  for (const [name, { headline, detail, level, unix_seconds: unixSeconds }] of Object.entries(answers)) {
    const text = unixSeconds ? detail.replace("{time}", formatTime(1000 * unixSeconds)) : detail;
    const paragraph = createElement("p", {}, text.replace(/(\d) (?=(s|min|h|d)\b)/g, "$1\u00a0"));
    renderChildren(`${name}-answer`, [createElement("b", { className: level }, headline), paragraph]);
  }
  renderTimeline(job.timeline);
  getElement("charts").hidden = !Object.keys(job.charts).length;
  for (const [name, series] of Object.entries(job.charts)) {
    const xLabel = job.rounds_per_point > 1 ? `round (means of ${job.rounds_per_point})` : "round";
    renderOnChange(`${name}-chart`, [series, job.latest_version], (container) =>
      drawChart(container, series, job.latest_version, { ...CHART_OPTIONS[name], xLabel }),
    );
  }
}

function renderTimeline({ spans, rows: [header, ...rows] }) {
  getElement("timeline-section").hidden = !rows.length;
  if (!rows.length) return;
  const lastSecond = Math.max(...Object.values(spans).flat(3), 1);
  renderOnChange("timeline-chart", spans, (container) =>
    drawTimeline(container, spans, ["training", "upload", "commit", "install"], lastSecond, { hasTails: true }),
  );
  const createCell = (text, index) => createElement("td", {}, createElement("span", { className: "note" }, header[index]), text);
  renderChildren("timeline", [
    createElement("tr", {}, ...header.map((text) => createElement("th", {}, text))),
    ...rows.map((cells) => createElement("tr", {}, ...cells.map(createCell))),
  ]);
}

function renderFunnel(funnel, selectedName) {
  const names = new Set([...funnel.attribute_names, selectedName]);
  renderChildren("funnel-attribute", [...names].map((name) => createElement("option", {}, name)));
  if (getElement("funnel-attribute").value !== selectedName) getElement("funnel-attribute").value = selectedName;
  renderChildren("funnel", createFunnelRows(funnel));
  renderChildren("funnel-note", [funnel.note]);
}

function renderBudgets(budgets) {
  getElement("budget-section").hidden = !budgets;
  if (!budgets) return;
  renderChildren("budget-summary", [budgets.summary]);
  const createRow = (cells, index) => createElement("tr", {}, ...cells.map((text) => createElement(index ? "td" : "th", {}, text)));
  renderChildren("budgets", budgets.rows.map(createRow));
}

export function clearPage() {
  for (const id of renderedInputs.keys()) getElement(id).replaceChildren();
  renderedInputs.clear();
  document.title = "fedlap";
}

export function renderPage(connection) {
  const { jobs, jobId, hasLiveJobs } = connection;
  const isShown = Boolean(jobs?.selected) && jobs.selected.job_id === jobId;
  renderCluster(connection);
  renderJobPicker(jobs?.entries ?? [], jobId, hasLiveJobs, connection.overview?.halted_job_ids ?? []);
  const notices = connection.overview ? listJobNotices(connection, isShown) : [];
  getElement("job-notice").hidden = !notices.length;
  renderChildren("job-notice", [createElement("p", {}, ...notices)]);
  renderBudgets(hasLiveJobs ? jobs?.budgets : null);
  getElement("job").hidden = !isShown;
  if (isShown) renderJob(jobs.selected, hasLiveJobs);
  if (isShown && jobs.funnel) renderFunnel(jobs.funnel, connection.funnelAttribute);
}
