// Who changed what and when, with the controls that bring a version or a deleted directory back.

import { runFetchingAction } from "./actions.js";
import { useQuery } from "./api.js";
import { ActionButton, getListParameters, Pager, Placeholder, Row } from "./controls.js";
import { escapeText, formatCause, formatCount, formatSize, formatTime } from "./format.js";
import { ChangedRows } from "./rows.js";
import { States } from "./states.js";
import { Fragment, h } from "./vendor/preact.js";

const KEPT_VERSION_REMARK = "The current version stays in the history.";

/** @param {ScreenProperties} properties */
export function HistoryScreen({ repository, route }) {
  const parameters = getListParameters({ repository, route });
  const { value, error } = useQuery("history", parameters, repository.revision);
  if (!value) return h(Placeholder, { error });
  return h(
    Fragment,
    null,
    h("h2", null, parameters.path ? `History of ${escapeText(parameters.path)}` : "All changes, newest first"),
    h(States, { repository, path: parameters.path }),
    value.operations.length === 0 && h("p", null, "No file changes on this page."),
    value.operations.map((operation) => h(OperationCard, { key: operation.id, repository, operation })),
    h(Pager, { route, list: value }),
  );
}

/**
 * Restores files, and returns the message for the user.
 * @param {Repository} repository @param {CallParameters} parameters
 */
export async function restoreFiles(repository, parameters) {
  const { file_count, remarks, remark_count, earlier_count } = await runFetchingAction(
    "restore",
    repository,
    parameters,
  );
  if (file_count === 0 && remark_count === 0)
    return "Nothing changed: that content is already in the repository, perhaps under another name.";
  if (remark_count > remarks.length)
    remarks.push(`${formatCount(remark_count - remarks.length, "more file is", "more files are")} not restored either`);
  if (earlier_count > 0)
    remarks.push(`${formatCount(earlier_count, "file was", "files were")} deleted earlier: see “Deleted files”`);
  return `${[`Restored ${formatCount(file_count, "file")}`, ...remarks.map(formatCause)].join(". ")}.`;
}

/** @param {{repository: Repository, operation: Operation}} properties */
function OperationCard({ repository, operation }) {
  const { id, changes, change_count, deleted_path, is_path_absent } = operation;
  const time = formatTime(operation.time);
  return h(
    "article",
    null,
    h(
      "div",
      { class: "row" },
      h(
        "div",
        null,
        h("h3", null, `${escapeText(operation.author)}, ${time}`),
        h(
          "small",
          null,
          operation.is_revoked
            ? "Has no effect, because its device was removed or its role was lowered."
            : escapeText(operation.message),
        ),
      ),
      operation.deleted_count > 0 &&
        !operation.is_revoked &&
        h(ActionButton, {
          label: "Restore deleted files",
          subject: deleted_path || "all directories",
          question: `Bring back what was deleted ${deleted_path ? `at ${deleted_path}` : "anywhere"}${is_path_absent ? "" : ` since ${time}`}, on every device?`,
          task: () => restoreFiles(repository, { path: deleted_path, deleted_since: id, all_deleted: is_path_absent }),
        }),
    ),
    h(
      "ul",
      null,
      changes.map(({ path, size, has_rows, is_concurrent, is_erased, replaces_merge }) => [
        h(
          Row,
          { key: path, title: path, detail: describeVersion(size, is_concurrent, is_erased) },
          size !== null &&
            !is_erased &&
            h(ActionButton, {
              label: "Restore this version",
              subject: path,
              question: `Make ${path} as it was on ${time}, on every device? ${is_concurrent ? "This version lacks the edits that others made at the same time. " : ""}${KEPT_VERSION_REMARK}`,
              task: () => restoreFiles(repository, { path, at: id }),
            }),
        ),
        has_rows && !is_erased && h(ChangedRows, { key: `${path}/rows`, repository, path, operation: id }),
        replaces_merge &&
          h(
            Row,
            { key: `${path}/merge`, title: path, detail: "Before this change: the concurrent versions together" },
            h(ActionButton, {
              label: "Restore the merged version",
              subject: path,
              question: `Make ${path} as it was before the change of ${time}, with everyone's edits, on every device? ${KEPT_VERSION_REMARK}`,
              task: () => restoreFiles(repository, { path, at: `${id}^` }),
            }),
          ),
      ]),
      change_count > changes.length &&
        h(Row, { title: `and ${formatCount(change_count - changes.length, "more file")}` }),
    ),
  );
}

/** @param {number | null} size @param {boolean} isConcurrent @param {boolean} isErased */
function describeVersion(size, isConcurrent, isErased) {
  if (size === null) return "Deleted";
  const remarks = [isConcurrent && "without the concurrent edits of others", isErased && "its content was erased"];
  return [formatSize(size), ...remarks.filter(Boolean)].join(" · ");
}
