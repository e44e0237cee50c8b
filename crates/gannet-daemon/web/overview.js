// The first screen: the device's verdict, its transfers and its repositories.

import { runAction } from "./api.js";
import { ActionButton, Field } from "./controls.js";
import {
  escapeText,
  formatCount,
  formatDuration,
  formatName,
  formatRoute,
  formatScreenRoute,
  formatSize,
  matchesSearch,
} from "./format.js";
import { ProblemList } from "./problems.js";
import { useState } from "./vendor/hooks.js";
import { Fragment, h } from "./vendor/preact.js";
import { hasProblem, summarizeDevice } from "./verdict.js";

const REPOSITORIES_PER_PAGE = 50;
const VERDICT_LABELS = { safe: "Held by a relay", pending: "Pending", needs_attention: "Needs attention" };

/** @param {{status: DeviceStatus}} properties */
export function Overview({ status }) {
  const [search, setSearch] = useState("");
  const [shownCount, setShownCount] = useState(REPOSITORIES_PER_PAGE);
  const matches = status.repositories.filter((repository) =>
    matchesSearch(`${repository.name}\n${repository.working_directory ?? ""}`, search),
  );
  return h(
    Fragment,
    null,
    h(Summary, { status }),
    h(
      "nav",
      { id: "getting-started", class: "actions", "aria-label": "Getting started" },
      h("a", { class: "button", href: formatRoute({ screen: "join" }) }, "Join with an invitation"),
      h("a", { class: "button", href: formatRoute({ screen: "create" }) }, "Create a repository"),
      status.repositories.length > 0 &&
        h("a", { class: "button", href: formatRoute({ screen: "link" }) }, "Link another device"),
    ),
    status.repositories.length > 1 &&
      h(Field, {
        label: "Search repositories",
        type: "search",
        name: "search",
        onInput: (event) => setSearch(event.currentTarget.value),
      }),
    matches
      .slice(0, shownCount)
      .map((repository) =>
        h(
          "article",
          { key: repository.repository_id },
          h(
            "div",
            { class: "row" },
            h(
              "div",
              null,
              h("h2", null, h("a", { href: formatScreenRoute(repository, "files") }, formatName(repository))),
              h("small", null, escapeText(repository.working_directory ?? "No working directory")),
            ),
            h(
              "a",
              { class: `badge ${repository.verdict}`, href: formatScreenRoute(repository, "status") },
              VERDICT_LABELS[repository.verdict],
            ),
          ),
          h(ProblemList, { repository }),
        ),
      ),
    matches.length > shownCount &&
      h(
        "button",
        { onClick: () => setShownCount(Infinity) },
        `Show all ${formatCount(matches.length, "repository", "repositories")}`,
      ),
    search && matches.length === 0 && h("p", null, "No repository matches."),
  );
}

/** @param {{status: DeviceStatus}} properties */
function Summary({ status }) {
  const { verdict, title, lines } = summarizeDevice(status);
  if (status.repositories.length === 0) {
    return h(
      "section",
      null,
      h("h1", null, title),
      h("p", null, "A repository is a directory that Gannet keeps the same on your team's devices."),
    );
  }
  const pausedCount = status.repositories.filter((repository) => hasProblem(repository, "paused")).length;
  const isRunning = pausedCount < status.repositories.length;
  return h(
    "section",
    { id: "summary", class: verdict },
    h("h1", null, title),
    h(
      "div",
      null,
      lines.map((line) => h("p", null, line)),
    ),
    h(TransferBar, { label: "Sending", transfer: status.upload }),
    h(TransferBar, { label: "Receiving", transfer: status.download }),
    status.jobs.map((job) =>
      h(ProgressBar, { label: escapeText(job.label), done: job.done_bytes, total: job.total_bytes }),
    ),
    h(
      "div",
      { class: "row" },
      h("small", null, `Data used today: ${formatSize(status.bytes_today)}`),
      h(
        "div",
        { class: "actions" },
        isRunning && h(ActionButton, { label: "Sync now", task: () => runAction("sync") }),
        isRunning && h(ActionButton, { label: "Pause all", task: () => runAction("pause", { is_paused: true }) }),
        pausedCount > 0 &&
          h(ActionButton, { label: "Resume all", task: () => runAction("pause", { is_paused: false }) }),
      ),
    ),
  );
}

/** @param {{label: string, transfer: Transfer}} properties */
function TransferBar({ label, transfer }) {
  const seconds = transfer.remaining_seconds;
  const remark = seconds ? ` · ${formatSize(transfer.bytes_per_second)}/s · ${formatDuration(seconds)} left` : "";
  return h(ProgressBar, {
    label,
    done: transfer.done_bytes,
    total: transfer.done_bytes + transfer.remaining_bytes,
    remark,
  });
}

/** @param {{label: string, done: number, total: number, remark?: string}} properties */
function ProgressBar({ label, done, total, remark = "" }) {
  if (done >= total) return null;
  return h(
    "label",
    null,
    h("small", null, `${label} · ${formatSize(done)} of ${formatSize(total)}${remark}`),
    h("progress", { max: total, value: done }),
  );
}
