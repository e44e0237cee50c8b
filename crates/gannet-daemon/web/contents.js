// The second step of a join: shows each repository's sizes, and fetches the chosen directories.

import { runAction, useQuery } from "./api.js";
import { Checkbox, Form, Placeholder } from "./controls.js";
import { escapeText, formatCount, formatName, formatRoute, formatSize } from "./format.js";
import { useState } from "./vendor/hooks.js";
import { h } from "./vendor/preact.js";

/** @param {string[]} ids The repositories that are left to choose for. */
export function showContentChoice(ids) {
  location.hash = ids.length > 0 ? formatRoute({ screen: "contents", repositories: ids.join() }) : "";
}

/** @param {{status: DeviceStatus, route: URLSearchParams}} properties */
export function ChooseContent({ status, route }) {
  const [id = "", ...laterIds] = (route.get("repositories") ?? "").split(",");
  const { value, error } = useQuery("contents", { repository: id });
  const [excluded, setExcluded] = useState(/** @type {string[]} */ ([]));
  const repository = status.repositories.find((other) => other.repository_id === id);
  if (!value || !repository) return h(Placeholder, { error });
  const size = value.directories.reduce(
    (total, directory) => total - (excluded.includes(directory.path) ? directory.size : 0),
    value.size,
  );
  const startDownload = async () => {
    await runAction("choose-content", { repository: id, excluded: excluded.join("/") });
    showContentChoice(laterIds);
  };
  return h(
    "section",
    null,
    h("h1", null, `What to download of ${formatName(repository)}`),
    h("p", null, `It has ${formatSize(value.size)}. You can change this choice later, under Files.`),
    h(
      Form,
      { label: `Download ${formatSize(size)}`, task: startDownload },
      value.directories.map(({ path, size, file_count }) =>
        h(Checkbox, {
          key: path,
          label: `${escapeText(path)}/ · ${formatCount(file_count, "file")}, ${formatSize(size)}`,
          name: `directory:${path}`,
          checked: !excluded.includes(path),
          onChange: () =>
            setExcluded(excluded.includes(path) ? excluded.filter((other) => other !== path) : [...excluded, path]),
        }),
      ),
    ),
  );
}
