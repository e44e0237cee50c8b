// A repository's problems, each with its cause and the controls that fix it.

import { runConfirmedAction } from "./actions.js";
import { runAction } from "./api.js";
import { ActionButton, askConfirmation, DirectoryField, Form, Row } from "./controls.js";
import {
  escapeText,
  formatAmounts,
  formatCause,
  formatCount,
  formatList,
  formatScreenRoute,
  formatTime,
} from "./format.js";
import { restoreFiles } from "./history.js";
import { findRemedy } from "./remedies.js";
import { useState } from "./vendor/hooks.js";
import { Fragment, h } from "./vendor/preact.js";
import { isRemoved } from "./verdict.js";

/** @param {ScreenProperties} properties */
export function RepositoryStatus({ repository }) {
  return h(
    Fragment,
    null,
    repository.verdict === "safe" && h("p", { class: "banner safe" }, "All your work here is held by a relay."),
    h(ProblemList, { repository, isExpanded: true }),
    repository.connections.length > 0 &&
      h(
        "section",
        null,
        h("h2", null, "Relays and peers"),
        h(
          "ul",
          null,
          repository.connections.map((connection) =>
            h(Row, { title: connection.name, detail: formatCause(describeConnection(connection)) }),
          ),
        ),
      ),
  );
}

/** @param {{repository: Repository, isExpanded?: boolean}} properties */
export function ProblemList({ repository, isExpanded }) {
  const problems = repository.problems.filter((problem) => isExpanded || problem.kind !== "unchecked");
  return h(
    Fragment,
    null,
    problems.map((problem) =>
      h(
        "div",
        { key: `${problem.kind} ${problem.detail}`, class: `banner ${problem.verdict}` },
        h(
          "div",
          { class: "row" },
          h(
            "div",
            null,
            escapeText(describeProblem(repository, problem)),
            h("small", null, findRemedy(repository, problem).advice),
          ),
          h(Remedy, { repository, problem }),
        ),
        problem.files.length > 0 &&
          h(
            "details",
            { open: isExpanded },
            h("summary", null, "Which files"),
            h(
              "ul",
              { class: "scrolling", tabIndex: 0 },
              problem.files.map((file) => h(Row, { title: file.path, detail: formatCause(file.detail ?? "") })),
              problem.file_count > problem.files.length &&
                h(Row, { title: `and ${problem.file_count - problem.files.length} more` }),
            ),
          ),
      ),
    ),
    repository.notices.map((notice) =>
      h(
        "div",
        { key: notice.message, class: "banner row" },
        h("div", null, escapeText(notice.message)),
        notice.kind === "files_deleted" &&
          h(ActionButton, {
            label: "Undo the deletion",
            question: "Bring the deleted files back on every device?",
            task: () => restoreFiles(repository, { deleted_since: notice.operation_id ?? "" }),
          }),
        notice.path && h("a", { href: formatScreenRoute(repository, "history", notice.path) }, "Open the history"),
      ),
    ),
    repository.notices.length > 0 &&
      h(
        "div",
        { class: "actions" },
        h(ActionButton, {
          label: "Dismiss the notices",
          task: () => runAction("dismiss-notices", { repository: repository.repository_id }),
        }),
      ),
  );
}

/** @param {Repository} repository @param {Problem} problem */
function describeProblem(repository, problem) {
  const title = findRemedy(repository, problem).title ?? problem.title;
  const parts = [title, formatCause(problem.detail ?? ""), formatAmounts(problem)];
  // The cause of a failure is a sentence.
  return parts.filter(Boolean).join(problem.kind === "failed" ? ". " : ": ");
}

/** @param {{repository: Repository, problem: Problem}} properties */
function Remedy({ repository, problem }) {
  const { link, canRetry } = findRemedy(repository, problem);
  const parameters = { repository: repository.repository_id };
  return h(
    "div",
    { class: "actions" },
    link && h("a", { class: "button", href: formatScreenRoute(repository, link[0]) }, link[1]),
    canRetry && h(ActionButton, { label: "Try again", task: () => runAction("sync") }),
    problem.kind === "paused" &&
      h(ActionButton, { label: "Resume", task: () => runAction("pause", { ...parameters, is_paused: false }) }),
    problem.kind === "pending_purge" &&
      h(ActionButton, { label: "Review the purge", task: () => runConfirmedAction("approve-purges", parameters) }),
    problem.kind === "new_member" &&
      h(ActionButton, { label: "Accept new members", task: () => runAction("acknowledge-members", parameters) }),
    problem.kind === "excluded_revocation" &&
      h(ActionButton, { label: "Keep these members", task: () => runAction("acknowledge-members", parameters) }),
    problem.kind === "excluded_by_removal" &&
      repository.excluding_keys.length > 0 &&
      repository.role === "admin" &&
      h(KeepExcludedWork, { repository }),
    problem.kind === "excluded_by_removal" &&
      !isRemoved(repository) &&
      h(ActionButton, {
        label: "Leave it out",
        question: "Stop showing this work here? It stays out of the files, and the history keeps it.",
        task: () => runAction("dismiss-excluded-work", parameters),
      }),
    problem.kind === "mass_deletion" && [
      h(ActionButton, { label: "Bring them back", task: () => restoreFiles(repository, {}) }),
      h(ActionButton, {
        label: "Delete everywhere",
        question: `Delete ${formatCount(problem.file_count, "file")} on every device? They stay in the history.`,
        task: () => runAction("confirm-deletion", { ...parameters, id: repository.held_deletion_id ?? "" }),
      }),
    ],
  );
}

/** @param {{repository: Repository}} properties */
function KeepExcludedWork({ repository }) {
  const [needsRecoveryKey, setNeedsRecoveryKey] = useState(false);
  const keepWork = async (/** @type {Record<string, string>} */ fields = {}) => {
    const parameters = { ...fields, repository: repository.repository_id, keys: repository.excluding_keys.join(",") };
    const affected = await runAction("keep-excluded-work", { ...parameters, dry_run: true });
    if (!affected) {
      setNeedsRecoveryKey(true);
      return "Only the recovery key can keep this work.";
    }
    const question = `Apply these changes on every device? The device stays removed, or keeps its lower role.${formatList("They also change members", affected)} Cancel if it was stolen.`;
    if (await askConfirmation(question, "Keep this work")) await runAction("keep-excluded-work", parameters);
  };
  return needsRecoveryKey
    ? h(
        Form,
        { label: "Keep this work", task: keepWork },
        h(DirectoryField, { label: "Directory of the recovery key", name: "recovery_directory", start: "" }),
      )
    : h(ActionButton, { label: "Keep this work", task: () => keepWork() });
}

/** @param {Connection} connection */
function describeConnection({ refusal, is_connected, error, synced_at }) {
  if (refusal) return `Refuses this device's work: ${refusal}`;
  if (is_connected) return "Connected";
  return ["Not connected", error, synced_at && `last sync ${formatTime(synced_at)}`].filter(Boolean).join(" · ");
}
