// Browses a repository's files, and chooses which of them this device keeps.

import { runAction, useQuery } from "./api.js";
import { ActionButton, askConfirmation, Field, Form, getListParameters, Pager, Placeholder, Row } from "./controls.js";
import {
  escapeText,
  formatCause,
  formatCount,
  formatName,
  formatRoute,
  formatScreenRoute,
  formatSize,
  formatTime,
} from "./format.js";
import { restoreFiles } from "./history.js";
import { PreviewGrid } from "./previews.js";
import { FetchButton } from "./transfers.js";
import { Fragment, h } from "./vendor/preact.js";

/** @type {Record<string, string>} By a file's `checkout_problem`, or else by its state. */
const STATE_LABELS = {
  complete: "On this device",
  not_selected: "Not kept on this device",
  waiting: "Waiting to download",
  waiting_for_space: "Does not fit on this disk",
  over_budget: "Stopped by today's data budget",
  not_updated: "Cannot be written to the directory; see Status",
  outdated: "Not in the directory yet",
};

/** @param {ScreenProperties & {status: DeviceStatus}} properties */
export function Files({ repository, route, status }) {
  const showsPreviews = Boolean(route.get("previews"));
  const parameters = { ...getListParameters({ repository, route }), search: route.get("search") ?? "" };
  const { value, error } = useQuery("files", parameters, repository.revision);
  const names = parameters.path ? parameters.path.split("/") : [];
  const getName = (/** @type {string} */ path) =>
    path.slice(parameters.path && !parameters.search ? parameters.path.length + 1 : 0);
  const createLink = (/** @type {string} */ path, /** @type {string} */ name) =>
    h("a", { href: formatScreenRoute(repository, "files", path) }, escapeText(name));
  const searchFiles = async (/** @type {Record<string, string>} */ { search }) => {
    location.hash = formatRoute({ ...Object.fromEntries(route), search, offset: "" });
  };
  return h(
    "section",
    null,
    h(
      "div",
      { class: "row" },
      h(
        "nav",
        { "aria-label": "Path" },
        createLink("", formatName(repository)),
        names.map((name, index) => [" / ", createLink(names.slice(0, index + 1).join("/"), name)]),
      ),
      !parameters.search &&
        h(
          "div",
          { class: "actions" },
          (showsPreviews || value?.files.some((file) => file.may_have_preview)) &&
            h(
              "a",
              { href: formatRoute({ ...Object.fromEntries(route), previews: showsPreviews ? "" : "true" }) },
              showsPreviews ? "List" : "Previews",
            ),
          h("a", { href: formatRoute({ ...Object.fromEntries(route), deleted: "true", offset: "" }) }, "Deleted files"),
          h(PathControls, { repository, path: parameters.path }),
        ),
    ),
    h(
      "div",
      { class: "search", role: "search" },
      h(
        Form,
        { label: "Search", task: searchFiles },
        h(Field, { label: "Search file names", type: "search", name: "search", defaultValue: parameters.search }),
      ),
    ),
    route.get("deleted") && !parameters.search
      ? null
      : value
        ? [
            h("small", null, formatCount(value.entry_count, "entry", "entries")),
            h(
              "ul",
              null,
              value.directories.map(({ path, file_count, size, not_selected_count }) =>
                h(
                  Row,
                  {
                    key: path,
                    title: createLink(path, `${getName(path)}/`),
                    detail: `${formatCount(file_count, "file")}, ${formatSize(size)}${not_selected_count > 0 ? ` · ${not_selected_count.toLocaleString("en")} not kept on this device` : ""}`,
                  },
                  h(PathControls, { repository, path }),
                ),
              ),
              (showsPreviews ? [] : value.files).map((file) =>
                h(
                  Row,
                  { key: file.path, title: getName(file.path), detail: describeFile(file) },
                  h(PathControls, { repository, path: file.path, state: file.state }),
                ),
              ),
            ),
            showsPreviews && h(PreviewGrid, { repository, path: parameters.path, files: value.files, status }),
            h(Pager, { route, list: value }),
          ]
        : h(Placeholder, { error }),
    (parameters.search || route.get("deleted")) && h(DeletedFiles, { repository, route, parameters }),
  );
}

/** @param {ScreenProperties & {parameters: CallParameters}} properties */
function DeletedFiles({ repository, route, parameters }) {
  const { value, error } = useQuery("deleted", parameters, repository.revision);
  if (!value) return h(Placeholder, { error });
  return h(
    Fragment,
    null,
    h("h2", null, value.entry_count > 0 ? "Deleted or renamed" : "No deleted files"),
    h(
      "ul",
      null,
      value.entries.map(({ path, is_directory, is_absent, file_count }) =>
        h(
          Row,
          {
            key: path + is_directory,
            title: is_directory ? `${path}/` : path,
            detail: is_directory ? formatCount(file_count, "file") : "",
          },
          h(
            "a",
            { href: formatScreenRoute(repository, "history", path), "aria-label": `Versions: ${escapeText(path)}` },
            "Versions",
          ),
          h(ActionButton, {
            label: "Restore deleted files",
            subject: path,
            question: `Bring back ${path} (${is_directory && is_absent ? "as it was before its deletion" : formatCount(file_count, "file")}) on every device?`,
            task: () => restoreFiles(repository, { path, all_deleted: true }),
          }),
        ),
      ),
    ),
    value.entries.length > 0 && h(Pager, { route, list: value }),
  );
}

/** @param {{repository: Repository, path: string, state?: ListedFile["state"]}} properties */
function PathControls({ repository, path, state }) {
  const [subject, parameters] = [path || "all files", { repository: repository.repository_id, path }];
  const keepFiles = () => runAction("pin", parameters).then(() => `This device keeps ${subject}.`);
  const freeSpace = async () => {
    const plan = await runAction("evict", { ...parameters, dry_run: true });
    if (plan.file_count === 0 && plan.blocked_count > 0)
      return `Nothing can be freed now.${describeBlockedFiles(plan)}`;
    const remark =
      plan.trust_relay || plan.relay_only_count > 0
        ? "The relay may then have the only copy: if its disk is lost, so is the content."
        : "They stay in the repository, and “Keep here” brings them back.";
    if (
      !(await askConfirmation(
        `Remove ${subject} (${formatCount(plan.file_count, "file")}) from this device? ${remark}${describeBlockedFiles(plan)}`,
        "Free space",
      ))
    )
      return;
    const report = await runAction("evict", { ...parameters, trust_relay: plan.trust_relay });
    return `Freed ${formatSize(report.freed_bytes)}.${describeBlockedFiles(report)}`;
  };
  return h(
    Fragment,
    null,
    path &&
      h(
        "a",
        { href: formatScreenRoute(repository, "history", path), "aria-label": `Versions: ${escapeText(subject)}` },
        "Versions",
      ),
    state && state !== "complete" && h(FetchButton, { repository, path }),
    (!state || state === "not_selected") && h(ActionButton, { label: "Keep here", subject, task: keepFiles }),
    state !== "not_selected" && h(ActionButton, { label: "Free space", subject, task: freeSpace }),
  );
}

/** @param {ListedFile} file */
function describeFile(file) {
  const { size, author, modified, state } = file;
  if (file.is_uncommitted)
    return `Changed here, and that change is only on this device · Others have the version by ${author}, ${formatTime(modified)}`;
  return [
    formatSize(size),
    `${author}, ${formatTime(modified)}`,
    STATE_LABELS[file.checkout_problem ?? state] ?? STATE_LABELS[state],
    describeCopies(file),
  ].join(" · ");
}

/** @param {ListedFile} file */
function describeCopies({ author, author_device, is_here, is_with_author, is_unasked, holders, state }) {
  const authorDevice = `${author}'s ${author_device ?? "device"}`;
  const names = holders.map((holder) => (holder.is_relay ? `relay ${holder.name} (as it reports)` : holder.name));
  if (names.length > 0) return `Held by ${[...names, ...(is_with_author ? [authorDevice] : [])].join(", ")}`;
  // A file of up to 4 KiB is inside its operation, which stays when the file is freed.
  if (!is_with_author && is_here && state === "not_selected") return "Not sent yet; “Keep here” brings it back";
  if (!is_with_author && is_unasked) return "No device is known to have it; no relay was asked";
  if (!is_with_author) return is_here ? "Only on this device" : "No copy is known";
  if (is_here) return `Also on ${authorDevice}`;
  return is_unasked ? `On ${authorDevice}; no relay was asked` : `Only on ${authorDevice}`;
}

/** @param {Eviction} eviction */
function describeBlockedFiles({ blocked_count, blocked_files }) {
  const files = blocked_files.map(({ path, reason }) => `${path} (${formatCause(reason)})`);
  if (blocked_count > files.length) files.push("and others");
  return blocked_count > 0 ? ` ${formatCount(blocked_count, "file stays", "files stay")}: ${files.join(", ")}.` : "";
}
