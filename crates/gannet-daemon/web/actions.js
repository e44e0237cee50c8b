// Actions that take several requests.

import { QUESTION_STATUS, runAction } from "./api.js";
import { askConfirmation, showMessage } from "./controls.js";
import { formatCause } from "./format.js";

const CONTENT_PENDING_STATUS = 503;
const MAX_ATTEMPT_COUNT = 15;
const RETRY_INTERVAL_MS = 2000;

/**
 * Runs an action on `repository`, and repeats it while the daemon fetches the content that it needs.
 * @template {keyof Actions} Name
 * @param {Name} name @param {Repository} repository @param {CallParameters} parameters
 */
export async function runFetchingAction(name, repository, parameters) {
  for (let attempt = 1; ; attempt++) {
    try {
      return await runAction(name, { repository: repository.repository_id, ...parameters });
    } catch (error) {
      const isFetching =
        /** @type {Error} */ (error).cause === CONTENT_PENDING_STATUS &&
        repository.connections.some((connection) => connection.is_connected);
      if (!isFetching || attempt === MAX_ATTEMPT_COUNT) throw error;
      showMessage("Downloading the content first…");
      await new Promise((resolve) => setTimeout(resolve, RETRY_INTERVAL_MS));
    }
  }
}

/**
 * Runs an action, and repeats it after each question of the daemon that the user confirms. Returns null if it did not run.
 * @template {keyof Actions} Name
 * @param {Name} name @param {CallParameters} parameters @returns {Promise<{result: Actions[Name]} | null>}
 */
export async function runConfirmedAction(name, parameters) {
  try {
    return { result: await runAction(name, parameters) };
  } catch (error) {
    const { cause, message } = /** @type {Error} */ (error);
    if (cause !== QUESTION_STATUS) throw error;
    const { text, label, flag } = JSON.parse(message);
    const isConfirmed = await askConfirmation(formatCause(text), label);
    return isConfirmed ? runConfirmedAction(name, { ...parameters, [flag]: true }) : null;
  }
}
