// The rows of databases and CSV files: choices between contradictory edits, and what a version changed.

import { useQuery } from "./api.js";
import { Form, Placeholder } from "./controls.js";
import { escapeText, formatCount } from "./format.js";
import { useState } from "./vendor/hooks.js";
import { h } from "./vendor/preact.js";

const CONFLICT_TEXTS = {
  cell: "differs between the versions that changed this row",
  ambiguous: "choose how to merge",
  deleted_row: "both changed and deleted",
  replaced_row: "removed or replaced in several versions",
  equal_rows: "added in several versions",
  possible_reference: "may refer to a row whose key changes. This choice also holds for later merges",
};
const CHANGE_TEXTS = { inserted: "Added", updated: "Changed", deleted: "Deleted" };

/** @param {{table: string, row: string, column?: string | null}} location */
function formatLocation({ table, row, column }) {
  return escapeText([table, row, column && `column ${column}`].filter(Boolean).join(", "));
}

/** @param {{conflicts: RowConflict[], mergeVersions: (choices: Record<string, string>) => Promise<string>}} properties */
export function RowChoices({ conflicts, mergeVersions }) {
  return h(
    Form,
    { label: "Apply these choices", task: mergeVersions },
    h("p", null, "Choose for each of these rows. Every other edit of every version is kept."),
    conflicts.map((conflict) =>
      h(
        "fieldset",
        { key: conflict.id },
        h("legend", null, `${formatLocation(conflict)}: ${CONFLICT_TEXTS[conflict.kind]}`),
        conflict.alternatives.map(({ author, description }, index) =>
          h(
            "label",
            { class: "checkbox" },
            h("input", { type: "radio", name: conflict.id, value: index, required: true }),
            escapeText(author ? `${description} by ${author}` : description),
          ),
        ),
      ),
    ),
  );
}

/**
 * A list item that compares the versions only on request, since that reads both.
 * @param {{repository: Repository, path: string, operation: string}} properties
 */
export function ChangedRows(properties) {
  const [isShown, setIsShown] = useState(false);
  const label = `${isShown ? "Hide" : "Show"} changed rows`;
  return h(
    "li",
    { class: "continuation" },
    h(
      "button",
      { "aria-label": `${label}: ${escapeText(properties.path)}`, onClick: () => setIsShown(!isShown) },
      label,
    ),
    isShown && h(RowTable, properties),
  );
}

/** @param {{repository: Repository, path: string, operation: string}} properties @returns {Children} */
function RowTable({ repository, path, operation }) {
  const [isLoaded, setIsLoaded] = useState(false);
  // The query is repeated only while the content is being fetched.
  const parameters = { repository: repository.repository_id, path, operation };
  const { value, error } = useQuery("changed-rows", parameters, isLoaded ? "" : repository.revision);
  if (value === undefined) return h(Placeholder, { error });
  if (!isLoaded) setIsLoaded(true);
  if (!value) return h("p", null, "There is no earlier version to compare with.");
  const { inserted_count, updated_count, deleted_count, rows } = value;
  const isTruncated = rows.length < inserted_count + updated_count + deleted_count;
  /** @param {RowDifference["rows"][0]["cells"]} cells @param {"old" | "new"} side */
  const listCells = (cells, side) =>
    cells.map((cell) => cell[side] !== null && h("div", null, escapeText(`${cell.column}: ${cell[side]}`)));
  return h(
    "table",
    null,
    h(
      "caption",
      null,
      `${formatCount(inserted_count, "row")} added, ${updated_count} changed, ${deleted_count} deleted`,
      isTruncated && `. The first ${rows.length} follow`,
    ),
    h(
      "thead",
      null,
      h(
        "tr",
        null,
        ["Row", "Before", "After"].map((text) => h("th", { scope: "col" }, text)),
      ),
    ),
    h(
      "tbody",
      null,
      rows.map((row) =>
        h(
          "tr",
          null,
          h("td", null, `${CHANGE_TEXTS[row.change]}: ${formatLocation(row)}`),
          h("td", null, listCells(row.cells, "old")),
          h("td", null, listCells(row.cells, "new")),
        ),
      ),
    ),
  );
}
