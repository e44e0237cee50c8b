// The gateway, through which tablets and file managers use a repository, and its clients.

import { runAction, useQuery } from "./api.js";
import { ActionButton, Checkbox, Field, Form, Placeholder, QrCode, Row } from "./controls.js";
import { escapeText, formatTime } from "./format.js";
import { useState } from "./vendor/hooks.js";
import { Fragment, h } from "./vendor/preact.js";

/** @param {ScreenProperties} properties */
export function Tablets({ repository }) {
  const parameters = { repository: repository.repository_id };
  const { value, error } = useQuery("gateway", parameters, repository.revision);
  const [pairing, setPairing] = useState(/** @type {Actions["pair-client"] | null} */ (null));
  if (!value) return h(Placeholder, { error });
  const removeClient = async (/** @type {string} */ name) => {
    await runAction("remove-client", { name });
    setPairing(null);
    return `Removed ${name}.`;
  };
  return h(
    Fragment,
    null,
    h(GatewaySettings, { endpoints: value.endpoints }),
    value.endpoints.length > 0 &&
      h(
        "section",
        null,
        h("h2", null, "Pair a tablet"),
        h(
          Form,
          { label: "Pair", task: (fields) => runAction("pair-client", { ...parameters, ...fields }).then(setPairing) },
          h(Field, {
            label: "Its name in the history",
            name: "name",
            required: true,
            placeholder: "tablet-1",
            hint: "Pair each tablet by itself, so that their edits are merged.",
          }),
          h(Checkbox, { label: "It may only read", name: "is_read_only" }),
        ),
        pairing && h(PairingCard, pairing),
      ),
    value.clients.length > 0 &&
      h(
        "section",
        null,
        h("h2", null, "Paired tablets"),
        h(
          "ul",
          null,
          value.clients.map(({ name, read_only, time, repositories, notices }) => [
            h(
              Row,
              {
                key: name,
                title: name,
                detail: `${read_only ? "Reads" : "Edits"} ${repositories.join(", ")}. Paired ${formatTime(time)}`,
              },
              h(ActionButton, {
                label: "Remove",
                subject: name,
                question: `End the access of ${name} to ${repositories.join(", ")}? The files that it has downloaded stay on it, and its edits that are not uploaded can no longer be merged.`,
                task: () => removeClient(name),
              }),
            ),
            notices.map((notice) =>
              h("li", { class: "banner needs_attention" }, escapeText(`${formatTime(notice.time)}: ${notice.text}.`)),
            ),
          ]),
        ),
      ),
  );
}

/** @param {{endpoints: Queries["gateway"]["endpoints"]}} properties */
function GatewaySettings({ endpoints }) {
  if (endpoints.length > 0)
    return h(
      "section",
      null,
      h(
        "div",
        { class: "row" },
        h(
          "div",
          null,
          h("h2", null, "The gateway is on"),
          h("small", null, endpoints.map((endpoint) => endpoint.url).join(", ")),
        ),
        h(ActionButton, {
          label: "Turn off",
          question: "Stop serving all repositories to tablets? They stay paired.",
          task: () => runAction("set-gateway"),
        }),
      ),
    );
  return h(
    "section",
    null,
    h("h2", null, "The gateway is off"),
    h("p", null, "Through it, paired tablets on this laptop's network use QField, a file manager or a browser."),
    h(
      Form,
      { label: "Turn on", task: (fields) => runAction("set-gateway", fields) },
      h(Field, {
        label: "Address and port",
        name: "address",
        required: true,
        defaultValue: "0.0.0.0:8443",
        hint: "0.0.0.0 is every network of this laptop. QField needs 0.0.0.0:80, without encryption.",
      }),
      h(Checkbox, {
        label: "Without encryption: anyone on the network can read the passwords and the files",
        name: "is_plain_http",
      }),
    ),
  );
}

/** @param {Actions["pair-client"]} properties */
function PairingCard({ user, password, addresses }) {
  const createField = (/** @type {string} */ label, /** @type {string} */ name, /** @type {string} */ value) =>
    h(Field, { label, name, value, readOnly: true, onFocus: (event) => event.currentTarget.select() });
  return h(
    Fragment,
    null,
    h(
      "p",
      { role: "status" },
      "Scan the code to use the tablet's browser, or type these into a WebDAV app. The password is shown only now.",
    ),
    createField("User name", "user", user),
    createField("Password", "password", password),
    addresses.map(({ url, link, modules, fingerprint }) => [
      createField("WebDAV address", "url", url),
      createField("Link for a browser", "link", link),
      h(QrCode, { modules }),
      fingerprint &&
        h(
          "small",
          null,
          `The tablet warns of an unknown certificate. Accept it if its SHA-256 fingerprint is ${fingerprint}`,
        ),
    ]),
  );
}
