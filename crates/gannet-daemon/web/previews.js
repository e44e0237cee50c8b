// The previews of a directory's photographs, which arrive before the files.

import { runAction } from "./api.js";
import { ActionButton } from "./controls.js";
import { escapeText, formatCount, formatSize } from "./format.js";
import { FetchButton } from "./transfers.js";
import { useState } from "./vendor/hooks.js";
import { Fragment, h } from "./vendor/preact.js";

/** @param {{repository: Repository, path: string, files: ListedFile[], status: DeviceStatus}} properties */
export function PreviewGrid({ repository, path, files, status }) {
  const [fetchCount, setFetchCount] = useState(0);
  const fetchPreviews = async () => {
    const request = runAction("fetch-previews", { repository: repository.repository_id, path });
    const { present_count } = await request.finally(() => setFetchCount(fetchCount + 1));
    return `This device has ${formatCount(present_count, "preview")} of ${path || "this repository"}.`;
  };
  const revision = `${status.bytes_today}/${fetchCount}`;
  return h(
    Fragment,
    null,
    h("small", null, "Each preview was made by the file's author, and may differ from the file."),
    files.some((file) => file.may_have_preview && file.state === "not_selected") &&
      h(ActionButton, { label: "Get the previews", task: fetchPreviews }),
    h(
      "ul",
      { class: "previews" },
      files.map((file) => h(Preview, { key: `${file.path}/${file.modified}`, repository, file, revision })),
    ),
  );
}

/**
 * A missing preview is requested again when `revision` changes.
 * @param {{repository: Repository, file: ListedFile, revision: string}} properties
 */
function Preview({ repository, file, revision }) {
  const { path, modified, size, state } = file;
  const [failedRevision, setFailedRevision] = useState(/** @type {string | null} */ (null));
  const [isLoaded, setIsLoaded] = useState(false);
  const isRequested = file.may_have_preview && (isLoaded || failedRevision !== revision);
  const isMissing = !file.may_have_preview || (failedRevision !== null && !isLoaded);
  const parameters = { repository: repository.repository_id, path, modified: String(modified) };
  return h(
    "li",
    null,
    h(
      "div",
      null,
      isMissing && h("small", null, "No preview"),
      isRequested &&
        h("img", {
          key: failedRevision,
          alt: `Preview of ${escapeText(path)}`,
          hidden: isMissing,
          src: `preview?${new URLSearchParams(parameters)}`,
          onLoad: () => setIsLoaded(true),
          onError: () => setFailedRevision(revision),
        }),
    ),
    h("small", null, `${escapeText(path.split("/").at(-1) ?? "")} · ${formatSize(size)}`),
    state !== "complete" && h(FetchButton, { repository, path }),
  );
}
