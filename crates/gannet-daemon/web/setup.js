// Creates a repository, or joins one from an invitation.

import { runConfirmedAction } from "./actions.js";
import { useQuery } from "./api.js";
import { showContentChoice } from "./contents.js";
import { Checkbox, DirectoryField, Field, Form, Placeholder, showMessage } from "./controls.js";
import { RelayField } from "./settings.js";
import { useState } from "./vendor/hooks.js";
import { h } from "./vendor/preact.js";

export function CreateRepository() {
  const { value, error } = useQuery("setup", {});
  const [usesOtherRelay, setUsesOtherRelay] = useState(false);
  const [hasRecoveryKey, setHasRecoveryKey] = useState(true);
  if (!value) return h(Placeholder, { error });
  const onChange = (/** @type {Event} */ event) =>
    setUsesOtherRelay(/** @type {HTMLSelectElement} */ (event.target).value === "");
  return h(
    "section",
    null,
    h("h1", null, "Create a repository"),
    h(
      "p",
      null,
      "Everything in the directory is shared with the people whom you invite. The relay stores it encrypted.",
    ),
    h(
      Form,
      {
        label: "Create",
        task: (fields) => runConfirmedAction("create", fields).then((isCreated) => isCreated && showOverview()),
      },
      h(DirectoryField, { label: "Directory to sync", start: value.directory ?? "" }),
      h(Field, {
        label: "Your name, as members see it",
        name: "member_name",
        required: true,
        defaultValue: value.member_name,
      }),
      h(DeviceNameField, { name: value.device_name }),
      value.relays.length > 0 &&
        h(
          "label",
          null,
          "Relay",
          h(
            "select",
            { name: "known_relay", onChange },
            value.relays.map((relay) => h("option", null, relay)),
            h("option", { value: "" }, "Another relay, or none"),
          ),
        ),
      (usesOtherRelay || value.relays.length === 0) && h(RelayField, { isRequired: false }),
      h(Checkbox, {
        label:
          "Create a recovery key. Only that key can remove this device if it is lost, and it cannot be added later.",
        name: "has_recovery_key",
        checked: hasRecoveryKey,
        onChange: () => setHasRecoveryKey(!hasRecoveryKey),
      }),
      hasRecoveryKey &&
        h(DirectoryField, {
          label: "Directory for the recovery key",
          name: "recovery_directory",
          start: "",
          hint: "A new directory on a removable drive, or one with your earlier key. Keep it apart from this device.",
        }),
    ),
  );
}

export function JoinRepository() {
  const { value, error } = useQuery("setup", {});
  const [isRecovery, setIsRecovery] = useState(false);
  if (!value) return h(Placeholder, { error });
  return h(
    "section",
    null,
    h("h1", null, isRecovery ? "Join with a recovery key" : "Join with an invitation"),
    h(
      Form,
      { label: "Join", task: (fields) => joinRepositories(isRecovery ? "recover" : "join", fields) },
      isRecovery
        ? [
            h(DirectoryField, { label: "Directory of the recovery key", name: "recovery_directory", start: "" }),
            h(RelayField, { isRequired: true }),
          ]
        : h(Field, { label: "Invitation link", name: "invitation", required: true, placeholder: "gannet://join/…" }),
      h(Field, {
        label: "Your name, as members see it",
        hint: isRecovery ? "" : "If the invitation already names you, that name is used.",
        name: "member_name",
        defaultValue: value.member_name,
      }),
      h(DeviceNameField, { name: value.device_name }),
      h(DirectoryField, { label: "Put each repository's directory in", start: value.directory ?? "" }),
      h(Checkbox, { label: "Show the sizes first, and let me choose what to download", name: "chooses_content" }),
      h(Checkbox, { label: "Use the copy of a repository's files that is already there", name: "adopts_files" }),
    ),
    h(
      "div",
      null,
      h(
        "button",
        { onClick: () => setIsRecovery(!isRecovery) },
        isRecovery ? "Use an invitation instead" : "Use a recovery key instead",
      ),
    ),
  );
}

/** @param {{name: string}} properties */
function DeviceNameField({ name }) {
  return h(Field, { label: "This device's name, such as laptop", name: "device_name", defaultValue: name });
}

/** @param {"join" | "recover"} action @param {Record<string, string>} fields */
async function joinRepositories(action, fields) {
  const outcome = await runConfirmedAction(action, fields);
  if (!outcome) return;
  const { member_name, repository_ids } = outcome.result;
  // A change of screen clears the message.
  if (member_name && member_name !== fields.member_name)
    addEventListener(
      "hashchange",
      () => showMessage(`Members see you as ${member_name}, the name in the invitation.`),
      { once: true },
    );
  showContentChoice(fields.chooses_content ? repository_ids : []);
}

function showOverview() {
  location.hash = "";
}
