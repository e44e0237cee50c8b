// The page's words and next step for each kind of problem.

import { hasProblem, isRemoved, isUnsent } from "./verdict.js";

/** @typedef {{title?: string, advice?: string, link?: [screen: string, label: string], canRetry?: boolean}} Remedy */

/** @type {Record<string, Remedy>} */
const REMEDIES = {
  failed: {
    title: "Gannet cannot finish its work here",
    advice: "It keeps trying.",
    canRetry: true,
  },
  working_directory_missing: {
    advice: "Connect its drive, say where it is now, or restore it. Nothing was deleted elsewhere.",
    link: ["settings", "Locate or leave"],
  },
  removed: {
    advice: "It keeps its files, but sends and receives nothing. Ask an admin for a new invitation.",
    link: ["members", "See the admins"],
  },
  removal_reported: {
    title: "The relay says that this device was removed",
    advice: "New work here reaches nobody. Ask an admin for a new invitation.",
    link: ["members", "See the admins"],
  },
  remote_refused: {
    title: "A relay refuses this repository's work",
    advice: "Your work stays on this device. Tell the relay's operator, or add another relay.",
    link: ["settings", "Change relays"],
    canRetry: true,
  },
  cannot_connect: {
    title: "Cannot connect to a relay",
    advice: "Your work stays on this device. Check the proxy's settings and the relay's address.",
    link: ["settings", "Change relays"],
    canRetry: true,
  },
  needs_newer_release: {
    title: "Some changes need a newer Gannet",
    advice: "Install the latest Gannet. Nothing is lost meanwhile.",
  },
  pending_purge: {
    title: "Purged by an admin, and not erased here yet",
    advice: "If the purge is intended, erase the content from this device too.",
  },
  incomplete_purge: {
    title: "A purge is incomplete",
    advice:
      "These versions may keep purged content. If they remain after everyone has synced, an admin purges them too.",
    canRetry: true,
  },
  contested_invitation: { advice: "Remove the device that was not invited.", link: ["members", "Review members"] },
  excluded_revocation: { advice: "If it was intended, repeat it.", link: ["members", "Review members"] },
  new_member: { link: ["members", "Review members"] },
  lost: {
    advice: "Such files return if another device or a relay has them. Otherwise restore an earlier version.",
    link: ["history", "Open the history"],
    canRetry: true,
  },
  invalid_version: { advice: "A sync stores such files again. Edit or delete any that remains.", canRetry: true },
  unreadable: { advice: "Such files are not synced. Check their permissions.", canRetry: true },
  unmounted: { advice: "Connect the drive. Nothing was deleted elsewhere.", canRetry: true },
  skipped: {
    advice: "Such files are not synced. Rename or remove them, or list them in a file named .gannetignore.",
    canRetry: true,
  },
  excluded_by_removal: {
    advice: "If the device was stolen, leave its work out.",
    link: ["history", "Restore from the history"],
  },
  cannot_supply: {
    advice: "A device that has them must connect to the relay. Then try again.",
    link: ["files", "See the holders"],
    canRetry: true,
  },
  conflict: { link: ["conflicts", "Compare versions"] },
  waiting_for_space: {
    title: "Not enough disk space",
    advice: "The download continues once there is room. Free files that you do not need here.",
    link: ["files", "Free space"],
  },
  not_updated: { advice: "Close the programs that use them, or move what is in their way.", canRetry: true },
  no_remote: {
    title: "There is no relay",
    advice: "Its files are only on this device.",
    link: ["settings", "Add a relay"],
  },
  read_only: {
    title: "This device is a reader, so its changes are not shared",
    advice: "Ask an admin for the role writer, or move the changed files elsewhere.",
    link: ["members", "See the admins"],
  },
  over_budget: {
    advice: "Files above 4 KiB continue at midnight UTC. Smaller ones and the list of changes are still exchanged.",
    link: ["settings", "Raise the budget"],
  },
  grant_missing: { title: "Joining is not complete", advice: "Stay online until it is." },
  outdated: { advice: "Writing them needs no connection." },
  uncommitted: { title: "Changed, not recorded yet" },
  waiting_for_key: { title: "Some changes cannot be read yet", advice: "Another member must sync first." },
  waiting_for_content: { title: "Not downloaded yet", link: ["files", "See the holders"] },
};

/** @param {Repository} repository @param {Problem} problem @returns {Remedy} */
export function findRemedy(repository, problem) {
  const remedy = REMEDIES[problem.kind] ?? {};
  if (isUnsent(problem) && problem.kind !== "carried_not_held" && isRemoved(repository))
    return { title: "Only on this device" };
  const connections = repository.connections.filter((connection) => connection.is_connected);
  if (problem.kind === "grant_missing" && connections.length === 0)
    return { ...remedy, advice: "It continues when a relay is connected." };
  if (problem.kind !== "waiting_for_content") return remedy;
  if (hasProblem(repository, "paused")) return { title: remedy.title, advice: "Resume the sync to download them." };
  if (connections.length === 0) return { ...remedy, advice: "This device is offline." };
  if (connections.every((connection) => connection.is_operations_only))
    return {
      ...remedy,
      advice: "The relay is set to exchange only the list of changes.",
      link: ["settings", "Change the limits"],
    };
  return remedy;
}
