// Answers "can I disconnect now, and if not, for how long must I stay?" for the whole device.

import { formatAmounts, formatCount, formatDuration, formatSize } from "./format.js";

/** The problems that mean that work exists only on this device. */
const UNSENT_KINDS = ["uncommitted", "not_held", "carried_not_held"];
/** @type {Record<string, string>} The verdicts for the pending problems whose own title is library text. */
const PENDING_TITLES = {
  grant_missing: "Joining is not complete",
  outdated: "Received files are being written",
  waiting_for_key: "Some changes cannot be read yet",
  waiting_for_content: "Some files are not downloaded yet",
};

/**
 * @param {DeviceStatus} status
 * @returns {{verdict: Verdict | "unknown", title: string, lines: string[]}}
 */
export function summarizeDevice(status) {
  const { repositories, upload, download } = status;
  if (repositories.length === 0) return { verdict: "unknown", title: "No repositories yet", lines: [] };
  const attentionCount = repositories.filter((repository) => repository.verdict === "needs_attention").length;
  const unsent = repositories.filter((repository) => repository.problems.some(isUnsent));
  const blockers = unsent.flatMap((repository) => findBlocker(status, repository) ?? []);
  const lines = [
    ...describeUnsentWork(status, unsent, blockers.length > 0),
    ...new Set(blockers),
    ...describeDownloads(status),
  ];
  const isSending = unsent.length > blockers.length || upload.remaining_bytes > 0;
  const duration = describeUploadDuration(status, unsent);
  const sendingTitle = duration ? `Stay online for ${duration}` : "Stay online: your work is not sent yet";
  if (attentionCount > 0) {
    const title = `${formatCount(attentionCount, "repository needs", "repositories need")} your attention`;
    if (unsent.every(isRemoved)) lines.unshift("Staying online does not fix this.");
    return { verdict: "needs_attention", title: upload.remaining_bytes ? `${title}. ${sendingTitle}` : title, lines };
  }
  if (isSending) return { verdict: "pending", title: sendingTitle, lines };
  if (unsent.length > 0) return { verdict: "pending", title: "Your work has not reached a relay", lines };
  const receivingTitle = download.remaining_seconds && `Receiving for ${formatDuration(download.remaining_seconds)}`;
  // Each received file outdates the status, so this can last for a whole download.
  if (repositories.some((repository) => hasProblem(repository, "unchecked")))
    return { verdict: "pending", title: receivingTitle || "Checking", lines };
  if (!repositories.some((repository) => hasProblem(repository, "grant_missing")))
    lines.unshift("All your work is held by a relay.");
  if (repositories.some((repository) => hasProblem(repository, "over_budget")))
    lines.push("Today's data budget is used up. Downloads of files above 4 KiB continue at midnight UTC.");
  if (download.remaining_bytes > 0 || status.is_exchanging)
    return { verdict: "pending", title: receivingTitle || "Syncing", lines };
  const running = repositories.filter((repository) => !hasProblem(repository, "paused"));
  const pending = (running.length > 0 ? running : repositories).find((repository) => repository.verdict !== "safe");
  if (pending)
    return { verdict: "pending", title: PENDING_TITLES[pending.problems[0].kind] ?? pending.problems[0].title, lines };
  if (running.length < repositories.length) {
    const title = `${repositories.length - running.length} of ${repositories.length} repositories paused`;
    return { verdict: "pending", title, lines };
  }
  if (!repositories.every(isConnected)) lines.push("This device is offline, so others' latest changes may be missing.");
  return { verdict: "safe", title: "You can disconnect", lines };
}

/** @param {Repository} repository @param {string} kind */
export function hasProblem(repository, kind) {
  return repository.problems.some((problem) => problem.kind === kind);
}

/** @param {Repository} repository */
export function isRemoved(repository) {
  return hasProblem(repository, "removed") || hasProblem(repository, "removal_reported");
}

/** @param {Problem} problem */
export function isUnsent(problem) {
  return UNSENT_KINDS.includes(problem.kind);
}

/**
 * Returns whether all the unsent work of `repository` is on hold.
 * @param {Repository} repository
 */
function isOnHold(repository) {
  const unsent = repository.problems.filter(isUnsent);
  const sumField = (/** @type {"file_count" | "operation_count"} */ name) =>
    unsent.reduce((total, problem) => total + problem[name], 0);
  return (
    repository.files_on_hold > 0 && repository.files_on_hold >= sumField("file_count") && !sumField("operation_count")
  );
}

/** @param {Repository} repository */
function isConnected(repository) {
  return repository.connections.some(isUsable);
}

/** @param {Connection} connection */
function isUsable(connection) {
  return connection.is_relay && connection.is_connected && !connection.refusal;
}

/**
 * Returns the bytes that today's budgets leave for the uploads of `unsent`, or null if they cover them or are used up.
 * @param {DeviceStatus} status @param {Repository[]} unsent
 */
function findLimitingBudget(status, unsent) {
  const sending = unsent.filter((repository) => !findBlocker(status, repository));
  const keys = sending.flatMap(({ connections }) => connections.filter(isUsable).map(({ key }) => key));
  const keepsReserve = sending.every((repository) => repository.has_only_unreserved_uploads);
  const byteCount = status.traffic
    .filter(({ key }) => keys.includes(key))
    .map(({ remaining_bytes, reserve_bytes }) => (remaining_bytes ?? Infinity) - (keepsReserve ? reserve_bytes : 0))
    .reduce((total, bytes) => total + Math.max(0, bytes), 0);
  return byteCount > 0 && byteCount < status.upload.remaining_bytes ? byteCount : null;
}

/**
 * Returns the time until a relay holds all work or today's budget ends, or "" without a rate. A file that is not committed
 * yet counts with its whole size, although only its changes may be sent.
 * @param {DeviceStatus} status @param {Repository[]} unsent
 */
function describeUploadDuration(status, unsent) {
  const { remaining_seconds, bytes_per_second } = status.upload;
  if (!remaining_seconds) return "";
  const budgetBytes = findLimitingBudget(status, unsent);
  if (budgetBytes !== null) return formatDuration(budgetBytes / bytes_per_second);
  const uncommittedBytes = unsent
    .flatMap((repository) => (findBlocker(status, repository) ? [] : repository.problems))
    .reduce((total, problem) => total + (problem.kind === "uncommitted" ? problem.byte_count : 0), 0);
  const duration = formatDuration(remaining_seconds + uncommittedBytes / bytes_per_second);
  return duration === formatDuration(remaining_seconds) ? duration : `${duration} at most`;
}

/** @param {DeviceStatus} status @param {Repository[]} unsent @param {boolean} isOffline */
function describeUnsentWork(status, unsent, isOffline) {
  const [duration, { last_upload_rate }] = [describeUploadDuration(status, unsent), status];
  const problems = unsent.flatMap((repository) => repository.problems.filter(isUnsent));
  const sumField = (/** @type {"file_count" | "byte_count" | "operation_count"} */ name) =>
    problems.reduce((total, problem) => total + problem[name], 0);
  const byteCount = sumField("byte_count");
  const amounts = formatAmounts({
    file_count: sumField("file_count"),
    byte_count: byteCount,
    operation_count: sumField("operation_count"),
  });
  const lines = amounts ? [`Not held by a relay yet: ${amounts}.`] : [];
  const budgetBytes = findLimitingBudget(status, unsent);
  if (budgetBytes !== null) {
    lines.push(`Today's data budget covers another ${formatSize(budgetBytes)}. The rest continues at midnight UTC.`);
  } else if (duration) {
    lines.push(`Sending your work takes another ${duration}.`);
  } else if (isOffline && byteCount > 0 && last_upload_rate > 0) {
    lines.push(`At the last speed, sending it takes up to ${formatDuration(byteCount / last_upload_rate)}.`);
  }
  return lines;
}

/**
 * Returns why staying online does not send the work in `repository`, if it does not.
 * @param {DeviceStatus} status @param {Repository} repository
 */
export function findBlocker({ traffic }, repository) {
  if (isRemoved(repository)) return "Work in a repository that removed this device is not sent.";
  if (hasProblem(repository, "read_only")) return "The changes of a reader are not sent.";
  if (hasProblem(repository, "paused")) return "Sync is paused. Resume it to send your work.";
  if (hasProblem(repository, "mass_deletion") && !hasProblem(repository, "not_held"))
    return "A deletion of many files is sent only if you confirm it.";
  if (isOnHold(repository)) return "Files that are on hold are not sent. See the repository's Transfers.";
  if (!isConnected(repository)) return "It is sent as soon as a relay is connected and accepts it.";
  if (repository.blocks_not_held === 0) return null;
  const connections = repository.connections.filter(
    (connection) => isUsable(connection) && !connection.is_operations_only,
  );
  if (connections.length === 0)
    return "The relay is set to exchange only the list of changes. See the repository's Settings.";
  const usages = connections.map(({ key }) => traffic.find((remote) => remote.key === key));
  if (usages.every((usage) => usage?.is_over_budget))
    return "Today's data budget is used up. Files above 4 KiB continue at midnight UTC, and smaller ones are still sent.";
  return repository.has_only_unreserved_uploads && usages.every((usage) => usage?.is_in_reserve)
    ? "Today's data budget is used up for photos and large files, which continue at midnight UTC. The rest is kept for documents."
    : null;
}

/** @param {DeviceStatus} status */
function describeDownloads({ upload, download }) {
  if (!download.remaining_seconds) return [];
  if (upload.remaining_seconds === null)
    return [`Everything, with downloads, takes at least ${formatDuration(download.remaining_seconds)}.`];
  return [
    `Everything, with downloads, takes another ${formatDuration(Math.max(upload.remaining_seconds, download.remaining_seconds))}.`,
  ];
}
