// Leaves a repository, after listing what is at stake.

import { runConfirmedAction } from "./actions.js";
import { runAction, useQuery } from "./api.js";
import { ActionButton, Placeholder, Row } from "./controls.js";
import { formatAmounts, formatCount, formatName, formatScreenRoute } from "./format.js";
import { h } from "./vendor/preact.js";
import { findBlocker, hasProblem, isRemoved, isUnsent } from "./verdict.js";

const MAX_NAMED_FILE_COUNT = 5;
/** @type {Record<string, string>} By kind of problem, the work that no sync sends. */
const UNSYNCED_WORK = {
  failed: "Gannet cannot check this repository, so nobody else gets any work here that is not sent",
  working_directory_missing: "Gannet cannot check the missing directory, so nobody else gets any new work in it",
  unmounted: "Gannet cannot check the drives that are not connected, so nobody else gets any new work on them",
  unreadable: "Nobody else gets the files that cannot be read",
  skipped: "Nobody else gets the files that are skipped",
};

/** @param {{repository: Repository, status: DeviceStatus}} properties */
export function LeaveRepository({ repository, status }) {
  const parameters = { repository: repository.repository_id };
  const { value, error } = useQuery("departure", parameters, repository.revision);
  if (!value && !error) return h(Placeholder, null);
  const risks = listRisks(status, repository, value);
  const leaveRepository = async () => {
    // A repository that cannot be read cannot be checked either. A forced departure deletes no content.
    const is_forced = !value || isRemoved(repository) || repository.problems.some(isUnsent);
    if (await runConfirmedAction("leave", { ...parameters, is_forced })) location.hash = "";
  };
  const warning =
    risks.map((risk) => risk.text).join(" ") || "The relay may then have the only synced copy of your work.";
  return h(
    "section",
    null,
    h(
      "div",
      { class: "row" },
      h(
        "div",
        null,
        h("h2", null, "Leave"),
        h("small", null, "This device stops syncing the repository. The files in its directory stay."),
      ),
      h(ActionButton, {
        label: risks.length > 0 ? "Leave anyway" : "Leave",
        question: `Stop syncing ${formatName(repository)} on this device? ${warning}`,
        task: leaveRepository,
      }),
    ),
    risks.length > 0 &&
      h(
        "ul",
        null,
        risks.map(({ text, control }) => h(Row, { title: text }, control)),
      ),
  );
}

/**
 * Returns what leaving would lose, each with the control that prevents it.
 * @param {DeviceStatus} status @param {Repository} repository @param {Queries["departure"] | undefined} departure
 */
function listRisks(status, repository, departure) {
  const isMember = !isRemoved(repository);
  const sendWork = async () => {
    if (hasProblem(repository, "paused"))
      await runAction("pause", { repository: repository.repository_id, is_paused: false });
    await runAction("sync");
    return findBlocker(status, {
      ...repository,
      problems: repository.problems.filter(({ kind }) => kind !== "paused"),
    });
  };
  /** @type {{text: string, control: Children}[]} */
  const risks = repository.problems.filter(isUnsent).map((problem) => ({
    text: `Nobody else gets the work that is not sent: ${formatAmounts(problem) || "earlier versions"}${formatPaths(problem)}.`,
    control: isMember && h(ActionButton, { label: "Send it first", task: sendWork }),
  }));
  for (const problem of repository.problems.filter(({ kind }) => kind in UNSYNCED_WORK)) {
    risks.push({
      text: `${UNSYNCED_WORK[problem.kind]}${formatPaths(problem)}.`,
      control: h("a", { class: "button", href: formatScreenRoute(repository, "status") }, "See the cause"),
    });
  }
  if (!departure || !isMember) return risks;
  if (departure.absent_count > 0) {
    const files = formatCount(departure.absent_count, "file");
    const needsDownload = repository.files_not_selected + repository.files_pending > 0;
    const hasDirectory = repository.working_directory && !hasProblem(repository, "working_directory_missing");
    risks.unshift(
      hasDirectory && needsDownload
        ? {
            text: `This device is the only member, so nobody can read the ${files} that only the relay has.`,
            control: h(ActionButton, {
              label: "Download everything first",
              task: () => runAction("pin", { repository: repository.repository_id }),
            }),
          }
        : {
            text: `This device is the only member, so you lose ${hasDirectory ? `the ${files} missing from its directory` : `all its files (${files}) unless you restore its directory first`}.`,
            control:
              hasDirectory &&
              h("a", { class: "button", href: formatScreenRoute(repository, "status") }, "See the cause"),
          },
    );
  }
  if (departure.has_other_member && !departure.has_other_admin && repository.role === "admin") {
    risks.push({
      text: "This device is the only admin, so nobody can invite or remove members.",
      control: h("a", { class: "button", href: formatScreenRoute(repository, "members") }, "Choose another admin"),
    });
  }
  return risks;
}

/** @param {Problem} problem */
function formatPaths({ files, file_count }) {
  const paths = files.slice(0, MAX_NAMED_FILE_COUNT).map((file) => file.path);
  return paths.length > 0 ? ` (${paths.join(", ")}${file_count > paths.length ? ", …" : ""})` : "";
}
