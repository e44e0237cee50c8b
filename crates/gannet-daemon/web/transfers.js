// The files that wait to be sent or fetched, in their order, with the controls that change it.

import { runAction, useQuery } from "./api.js";
import { ActionButton, getListParameters, Pager, Placeholder, Row } from "./controls.js";
import { formatCount, formatDuration, formatSize, formatTime } from "./format.js";
import { Fragment, h } from "./vendor/preact.js";

const MARK_LABELS = { first: "Goes first", normal: "Normal order", last: "Goes last", hold: "On hold: not sent" };
/** The class of the files that are marked first or requested. Those of class 0 go before them. */
const REQUESTED_CLASS = 1;

/** @param {ScreenProperties & {status: DeviceStatus}} properties */
export function Transfers({ repository, route, status }) {
  const { value, error } = useQuery("transfers", getListParameters({ repository, route }), repository.revision);
  if (!value) return h(Placeholder, { error });
  const rules = value.rules.filter(({ priority }) => priority !== "normal");
  return h(
    Fragment,
    null,
    h(Queue, {
      repository,
      title: "To send",
      queue: value.upload,
      bytesPerSecond: status.upload.bytes_per_second || status.last_upload_rate,
    }),
    h(Queue, {
      repository,
      title: "To fetch",
      queue: value.download,
      bytesPerSecond: status.download.bytes_per_second,
    }),
    h(Pager, { route, list: value }),
    h(TransferredFiles, { repository }),
    rules.length > 0 &&
      h(
        "section",
        null,
        h("h2", null, "Your rules on this device"),
        h(
          "ul",
          null,
          rules.map(({ pattern, priority }) =>
            h(
              Row,
              { key: pattern, title: pattern, detail: MARK_LABELS[priority] },
              h(ActionButton, {
                label: priority === "hold" ? "End the hold" : "Use the normal order",
                subject: pattern,
                task: () => setPriority(repository, { pattern }, "normal"),
              }),
            ),
          ),
        ),
      ),
  );
}

/**
 * A button that has the file `path` fetched before others.
 * @param {{repository: Repository, path: string}} properties
 */
export function FetchButton({ repository, path }) {
  const fetchFile = async () => {
    const { is_requested } = await runAction("fetch", { repository: repository.repository_id, path });
    return `${path} is fetched first.${is_requested ? " If no relay has it, its author's device sends it first." : ""}`;
  };
  return h(ActionButton, { label: "Get it first", subject: path, task: fetchFile });
}

/** @param {{repository: Repository, title: string, queue: TransferQueue, bytesPerSecond: number}} properties */
function Queue({ repository, title, queue, bytesPerSecond }) {
  const { files, file_count, byte_count } = queue;
  return h(
    "section",
    null,
    h("h2", null, title),
    h(
      "small",
      null,
      file_count === 0
        ? "No file above 4 KiB waits."
        : `${formatCount(file_count, "file")}, ${formatSize(byte_count)}, in this order. Times leave out other repositories.`,
    ),
    h(
      "ul",
      null,
      files.map((file) =>
        h(
          Row,
          { key: file.path, title: file.path, detail: describeQueuedFile(file, bytesPerSecond) },
          file.direction === "upload"
            ? h(UploadControls, { repository, file })
            : file.class > REQUESTED_CLASS && h(FetchButton, { repository, path: file.path }),
        ),
      ),
    ),
  );
}

/** @param {{repository: Repository}} properties */
function TransferredFiles({ repository }) {
  const { value } = useQuery("transferred", { repository: repository.repository_id }, repository.revision);
  if (!value?.start_time) return null;
  const formatTotal = (/** @type {TransferTotal} */ { file_count, byte_count }) =>
    `${formatCount(file_count, "file")}${file_count > 0 ? ` (${formatSize(byte_count)})` : ""}`;
  return h(
    "section",
    null,
    h("h2", null, "Sent and received"),
    h(
      "small",
      null,
      `The last connection, from ${formatTime(value.start_time)}, sent ${formatTotal(value.upload)} and received ${formatTotal(value.download)}. The smallest files travel with the list of changes, and are not counted.`,
    ),
    h(
      "ul",
      null,
      value.files.map(({ path, direction, size, time }) =>
        h(Row, {
          key: path,
          title: path,
          detail: `${direction === "upload" ? "Sent" : "Received"} ${formatTime(time)} · ${formatSize(size)}`,
        }),
      ),
    ),
  );
}

/** @param {{repository: Repository, file: QueuedFile}} properties */
function UploadControls({ repository, file }) {
  const { path, is_on_hold } = file;
  const directory = path.split("/").slice(0, -1).join("/");
  const heldPath = directory || path;
  return h(
    Fragment,
    null,
    (is_on_hold || file.class > REQUESTED_CLASS) &&
      h(ActionButton, { label: "Send first", subject: path, task: () => setPriority(repository, { path }, "first") }),
    !is_on_hold &&
      h(ActionButton, {
        label: directory ? "Hold its directory" : "Hold",
        subject: path,
        question: `Send no content of ${heldPath} until you end the hold? It then exists only on this device.`,
        task: () => setPriority(repository, { path: heldPath }, "hold"),
      }),
  );
}

/** @param {Repository} repository @param {CallParameters} target @param {keyof MARK_LABELS} priority */
function setPriority(repository, target, priority) {
  return runAction("set-priority", { repository: repository.repository_id, ...target, priority });
}

/** @param {QueuedFile} file @param {number} bytesPerSecond */
function describeQueuedFile(file, bytesPerSecond) {
  const time = bytesPerSecond > 0 && `after about ${formatDuration(file.end_bytes / bytesPerSecond)} online`;
  return [
    formatSize(file.remaining_bytes),
    file.is_requested && "requested",
    file.is_on_hold ? "on hold" : file.exceeds_budget ? "it will not fit today's data budget" : time,
  ]
    .filter(Boolean)
    .join(" · ");
}
