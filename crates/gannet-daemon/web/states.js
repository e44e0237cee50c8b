// Names the current state, and restores or exports the files of a tag or a time.

import { runAction, useQuery } from "./api.js";
import { ActionButton, DirectoryField, Field, Form, Row } from "./controls.js";
import { formatCount, formatSize, formatTime } from "./format.js";
import { restoreFiles } from "./history.js";
import { useState } from "./vendor/hooks.js";
import { h } from "./vendor/preact.js";

/** @typedef {{at: string, label: string}} State */

/** @param {{repository: Repository, path: string}} properties `path` limits what is restored. */
export function States({ repository, path }) {
  const id = repository.repository_id;
  const { value: tags = [] } = useQuery("tags", { repository: id }, repository.revision);
  const [time, setTime] = useState("");
  const [exported, setExported] = useState(/** @type {State | null} */ (null));
  const createControls = (/** @type {State} */ state) => [
    h(ActionButton, {
      label: "Restore",
      subject: state.label,
      question: `Make ${path || "all files"} as in ${state.label}, on every device? Files that were added since stay, and the current versions stay in the history.`,
      task: () => restoreFiles(repository, { path, at: state.at }),
    }),
    h(ActionButton, { label: "Export", subject: state.label, task: async () => setExported(state) }),
  ];
  const createTag = (/** @type {Record<string, string>} */ { name }) =>
    runAction("tag", { repository: id, name }).then(() => `The current state has the name ${name}.`);
  const exportState = async (/** @type {Record<string, string>} */ { directory }) => {
    const report = await runAction("export", { repository: id, at: exported?.at ?? "", directory });
    setExported(null);
    return `Exported ${formatCount(report.file_count, "file")} (${formatSize(report.byte_count)}) into ${directory}.`;
  };
  return h(
    "details",
    null,
    h("summary", null, "Named and earlier states"),
    h(
      "section",
      null,
      h(
        Form,
        { label: "Name the current state", task: createTag },
        h(Field, { label: "Name, such as paper-v2", name: "name", required: true }),
      ),
      h(
        "ul",
        null,
        tags.map((tag) =>
          h(
            Row,
            { key: tag.id, title: tag.name, detail: `${tag.author}, ${formatTime(tag.time)}` },
            createControls({ at: tag.id, label: tag.name }),
          ),
        ),
      ),
      h(Field, {
        label: "All that had been saved by this time, on any device",
        type: "datetime-local",
        name: "time",
        onInput: (event) => setTime(event.currentTarget.value),
      }),
      time && h("div", { class: "actions" }, createControls(createTimeState(new Date(time)))),
      exported &&
        h(
          Form,
          { key: exported.at, label: "Export all its files", task: exportState },
          h(DirectoryField, { label: `A new directory for ${exported.label}`, start: "" }),
        ),
    ),
  );
}

/** @param {Date} date The start of a minute, all of which the state includes. @returns {State} */
function createTimeState(date) {
  const at = new Date(date.getTime() + 59_000).toISOString();
  return { at, label: `the state of ${formatTime(date.getTime() / 1000)}` };
}
