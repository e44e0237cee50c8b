// A repository's relays, limits, pause and working directory.

import { runConfirmedAction } from "./actions.js";
import { runAction, useQuery } from "./api.js";
import { ActionButton, DirectoryField, Field, Form, Placeholder } from "./controls.js";
import { escapeText } from "./format.js";
import { LeaveRepository } from "./leave.js";
import { useState } from "./vendor/hooks.js";
import { Fragment, h } from "./vendor/preact.js";
import { hasProblem } from "./verdict.js";

const LIMITS = /** @type {const} */ ([
  { name: "upload_limit", label: "Upload limit in kB/s", unitBytes: 1e3 },
  { name: "download_limit", label: "Download limit in kB/s", unitBytes: 1e3 },
  { name: "daily_budget", label: "Data per day in MB", unitBytes: 1e6 },
]);
const UNITS = ["B", "KB", "MB", "GB", "TB"];

/** @param {ScreenProperties & {status: DeviceStatus}} properties */
export function Settings({ repository, status }) {
  const parameters = { repository: repository.repository_id };
  const { value, error } = useQuery("remotes", parameters, repository.revision);
  const isPaused = hasProblem(repository, "paused");
  return h(
    Fragment,
    null,
    hasProblem(repository, "working_directory_missing") &&
      h(
        "section",
        null,
        h("h2", null, "Locate the working directory"),
        h(
          Form,
          { label: "Use this directory", task: (fields) => runAction("relocate", { ...parameters, ...fields }) },
          h(DirectoryField, { label: "Where it is now", start: repository.working_directory ?? "" }),
        ),
      ),
    (hasProblem(repository, "working_directory_missing") || !repository.working_directory) &&
      h(
        "section",
        null,
        h("h2", null, "Restore the directory"),
        h("p", null, "If it was deleted, Gannet writes the recorded files again. Nothing is deleted elsewhere."),
        h(
          Form,
          {
            label: "Restore the directory",
            task: ({ new_directory }) =>
              runConfirmedAction("recreate-directory", { ...parameters, directory: new_directory }),
          },
          h(Field, {
            label: "A new or empty directory",
            name: "new_directory",
            required: true,
            defaultValue: repository.working_directory ?? "",
          }),
        ),
      ),
    h(
      "section",
      null,
      h(
        "div",
        { class: "row" },
        h(
          "div",
          null,
          h("h2", null, isPaused ? "Sync is paused" : "Sync is on"),
          h(
            "small",
            null,
            "A pause stops traffic with the relays. Changes are still recorded, and shared on the local network.",
          ),
        ),
        h(ActionButton, {
          label: isPaused ? "Resume" : "Pause",
          task: () => runAction("pause", { ...parameters, is_paused: !isPaused }),
        }),
      ),
    ),
    value
      ? value.map((remote) => h(RemoteSettings, { key: remote.name, repository, remote }))
      : h(Placeholder, { error }),
    h(
      "section",
      null,
      h("h2", null, "Add a relay"),
      h(
        Form,
        {
          label: "Add the relay",
          task: (fields) => runAction("add-remote", { ...parameters, ...fields }).then(() => "Added the relay."),
        },
        h(RelayField, { isRequired: true }),
      ),
    ),
    h(LeaveRepository, { repository, status }),
  );
}

/** @param {{isRequired: boolean}} properties */
export function RelayField({ isRequired }) {
  return h(Field, {
    label: "Relay address",
    name: "relay_address",
    required: isRequired,
    placeholder: "gannet://…",
    hint: "The relay's operator gives you this.",
  });
}

/**
 * Returns the bytes that `text` means for `limit`, or "" for no limit. It throws if the text is invalid or ambiguous.
 * @param {string} text @param {{label: string, unitBytes: number}} limit
 */
function parseLimit(text, { label, unitBytes }) {
  if (text.trim() === "") return "";
  // A lowercase "b" means bits, and the separator of "1,500" or "1.500" may be a decimal mark or not.
  const [, number = "", unit] =
    /^(?![1-9]\d{0,2}[.,]\d{3}(?!\d))(\d*[.,]?\d+)\s*(?:([kKMGT]?B)(?:\/s)?)?$/.exec(text.trim()) ?? [];
  const factor = unit ? 1000 ** UNITS.indexOf(unit.toUpperCase()) : unitBytes;
  const byteCount = Math.round(Number(number.replace(",", ".")) * factor);
  if (byteCount > 0 && Number.isSafeInteger(byteCount)) return byteCount;
  throw new Error(
    `Nothing was saved: “${text}” is not valid for “${label}”. Type a positive number such as 1.5 or 1500, optionally with kB, MB or GB, or nothing for no limit.`,
  );
}

/**
 * Returns text that `parseLimit` reads as `byteCount`. It adds a digit to three decimals, which would be ambiguous.
 * @param {number | null} byteCount @param {number} unitBytes
 */
function formatLimit(byteCount, unitBytes) {
  return byteCount ? String(byteCount / unitBytes).replace(/\.\d{3}$/, "$&0") : "";
}

/** @param {{repository: Repository, remote: Remote}} properties */
function RemoteSettings({ repository, remote }) {
  const parameters = { repository: repository.repository_id, name: remote.name };
  // Only these are saved, since another tab or repository may have changed the others.
  const [edits, setEdits] = useState(/** @type {Record<string, string | boolean>} */ ({}));
  const addEdit = (/** @type {string} */ name, /** @type {string | boolean} */ value) =>
    setEdits((edits) => ({ ...edits, [name]: value }));
  const saveLimits = async () => {
    const limits = LIMITS.filter(({ name }) => name in edits).map((limit) => [
      limit.name,
      parseLimit(String(edits[limit.name]), limit),
    ]);
    await runAction("set-limits", { ...parameters, ...edits, ...Object.fromEntries(limits) });
    setEdits((latest) => (latest === edits ? {} : latest));
    return "Saved the limits.";
  };
  return h(
    "section",
    null,
    h(
      "div",
      { class: "row" },
      h("h2", null, escapeText(remote.name)),
      h(ActionButton, {
        label: "Remove",
        subject: remote.name,
        question: `Stop syncing this repository with ${remote.name}? Adding it again needs its address.`,
        task: () => runAction("remove-remote", parameters),
      }),
    ),
    h(
      Form,
      { label: "Save the limits", task: saveLimits },
      h(
        "div",
        { class: "columns" },
        LIMITS.map(({ name, label, unitBytes }) =>
          h(Field, {
            label,
            name,
            inputMode: "decimal",
            placeholder: "No limit",
            value: String(edits[name] ?? formatLimit(remote[name], unitBytes)),
            onInput: (event) => addEdit(name, event.currentTarget.value),
          }),
        ),
      ),
      h(
        "small",
        null,
        "The data per day is one budget for all repositories on this relay. Of their rate limits, the lowest applies.",
      ),
      h(
        "label",
        { class: "checkbox" },
        h("input", {
          type: "checkbox",
          name: "operations_only",
          checked: Boolean(edits.operations_only ?? remote.operations_only),
          onChange: () => addEdit("operations_only", !(edits.operations_only ?? remote.operations_only)),
        }),
        "Exchange only the list of changes and files up to 4 KiB",
      ),
    ),
  );
}
