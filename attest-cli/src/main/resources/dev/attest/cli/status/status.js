"use strict";

const REFRESH_INTERVAL_MS = 2000;
const ORDERS = {
  attention: (a, b) => getSeverity(b) - getSeverity(a) || a.partition - b.partition,
  lag: (a, b) => (b.input_lag ?? 0) - (a.input_lag ?? 0),
  partition: (a, b) => a.partition - b.partition,
};
const SEVERITY_CLASSES = ["running", "pending", "failed"];
const filter = document.getElementById("filter");
const order = document.getElementById("order");
let latestStatus = { tasks: [], workers: [] };
let latestTime = null;

// All text from the cluster enters the page here, as text nodes.
function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function getSeverity(task) {
  if (task.stall_cause) return ["RESTORING", "BACKLOG"].includes(task.stall_cause) ? 1 : 2;
  if (task.phase === "RUNNING") return 0;
  return task.phase === "HALTED" || task.phase === "WORKER_DOWN" ? 2 : 1;
}

function formatNumber(value) {
  return value === null ? "–" : value.toLocaleString("en-US");
}

function formatLag(tasks) {
  const known = formatNumber(tasks.reduce((sum, task) => sum + (task.input_lag ?? 0), 0));
  return tasks.some((task) => task.input_lag === null) ? `unknown (at least ${known})` : known;
}

function formatStandby(standby) {
  return standby.phase === "STANDBY" ? standby.worker : `${standby.worker} (${standby.phase})`;
}

function formatStall(task) {
  if (!task.stall_cause) return "–";
  const duration = task.stalled_ms === null ? "" : ` for ${Math.floor(task.stalled_ms / 1000)} s`;
  return `${task.stall_cause}${duration}: ${task.stall_detail}`;
}

function matchesFilter(task) {
  const query = filter.value.trim().toLowerCase();
  if (/^\d+$/.test(query)) return task.partition === Number(query);
  if (latestStatus.workers.some((worker) => worker.name.toLowerCase() === query)) {
    return task.worker?.toLowerCase() === query;
  }
  return [task.worker, task.phase, formatStall(task), task.verdict, task.reason].join(" ").toLowerCase().includes(query);
}

function createTaskRow(task) {
  const progress = task.restored_percent === null ? "" : ` ${task.restored_percent}%`;
  return createElement(
    "tr",
    "",
    createElement("td", "number", task.partition),
    createElement("td", SEVERITY_CLASSES[getSeverity(task)], task.phase + progress),
    createElement("td", "", task.worker ?? "–"),
    createElement("td", "number", formatNumber(task.input_lag)),
    createElement("td", "", formatStall(task)),
    createElement("td", "", task.standbys.map(formatStandby).join(", ") || "–"),
    createElement("td", "", task.verdict ?? "–"),
    createElement("td", "", task.reason ?? ""),
  );
}

function renderTasks() {
  const tasks = latestStatus.tasks.filter(matchesFilter).sort(ORDERS[order.value]);
  document.getElementById("tasks").replaceChildren(...tasks.map(createTaskRow));
  document.getElementById("count").textContent = `${tasks.length} of ${latestStatus.tasks.length} tasks`;
}

function createWorkerCard({ name, worker, tasks }) {
  const notes = worker ? [worker.zone, worker.coordinator && "coordinator", worker.leaving && "leaving"] : ["down"];
  const marks = tasks.map((task) => {
    const mark = createElement("span", `task ${SEVERITY_CLASSES[getSeverity(task)]}`);
    mark.title = `Task ${task.partition}: ${task.phase}`;
    return mark;
  });
  const details = [`lag ${formatLag(tasks)}`, ...(name === null ? [] : notes)].filter(Boolean).join(" · ");
  const heading = createElement("b", "", name ?? "Unassigned");
  const card = createElement("button", "worker", heading, createElement("small", "", details), ...marks);
  card.addEventListener("click", () => {
    filter.value = name ?? "UNASSIGNED";
    renderTasks();
  });
  return card;
}

function renderWorkers() {
  const groups = new Map(latestStatus.workers.map((worker) => [worker.name, { name: worker.name, worker, tasks: [] }]));
  for (const task of latestStatus.tasks) {
    if (!groups.has(task.worker)) groups.set(task.worker, { name: task.worker, tasks: [] });
    groups.get(task.worker).tasks.push(task);
  }
  const getWorstSeverity = (group) => Math.max(0, ...group.tasks.map(getSeverity));
  const sorted = [...groups.values()].sort((a, b) => getWorstSeverity(b) - getWorstSeverity(a));
  document.getElementById("workers").replaceChildren(...sorted.map(createWorkerCard));
}

function renderSummary() {
  const { tasks, workers } = latestStatus;
  const runningCount = tasks.filter((task) => task.phase === "RUNNING").length;
  document.getElementById("application").textContent = latestStatus.application_id;
  document.getElementById("summary").textContent =
    `${formatNumber(runningCount)} of ${formatNumber(tasks.length)} tasks running on ${workers.length} workers · ` +
    `input lag ${formatLag(tasks)} · ${formatNumber(latestStatus.stalled_tasks)} stalled · ` +
    `${formatNumber(latestStatus.tasks_without_standby)} without a caught-up standby · ` +
    `${formatNumber(latestStatus.tasks_without_partitioner)} check no partitioner · ` +
    [`feature level ${latestStatus.feature_level}`, ...latestStatus.pending_changes, `read at ${latestTime}`].join(" · ");
}

async function refreshStatus() {
  const error = document.getElementById("error");
  try {
    const response = await fetch("status.json");
    if (!response.ok) throw new Error(await response.text());
    latestStatus = await response.json();
    latestTime = new Date().toLocaleTimeString();
    error.hidden = true;
    renderSummary();
    renderWorkers();
    renderTasks();
  } catch (failure) {
    error.textContent = `The status cannot be read, so this page is out of date: ${failure.message}`;
    error.hidden = false;
  }
  setTimeout(refreshStatus, REFRESH_INTERVAL_MS);
}

filter.addEventListener("input", renderTasks);
order.addEventListener("change", renderTasks);
refreshStatus();
