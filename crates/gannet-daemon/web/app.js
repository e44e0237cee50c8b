// The frame around every screen: routing, the verdict, and the notice that the status is stale.

import { useDeviceStatus } from "./api.js";
import { Conflicts } from "./conflicts.js";
import { ChooseContent } from "./contents.js";
import { Overlays, Placeholder, showMessage } from "./controls.js";
import { Files } from "./files.js";
import { escapeText, formatName, formatScreenRoute } from "./format.js";
import { HistoryScreen } from "./history.js";
import { LinkDevice, Members } from "./members.js";
import { Overview } from "./overview.js";
import { RepositoryStatus } from "./problems.js";
import { Settings } from "./settings.js";
import { CreateRepository, JoinRepository } from "./setup.js";
import { Tablets } from "./tablets.js";
import { Transfers } from "./transfers.js";
import { useLayoutEffect, useRef, useState } from "./vendor/hooks.js";
import { Fragment, h, render } from "./vendor/preact.js";
import { summarizeDevice } from "./verdict.js";

/** @type {[string, string, import("preact").FunctionComponent<ScreenProperties & {status: DeviceStatus}>][]} */
const REPOSITORY_SCREENS = [
  ["status", "Status", RepositoryStatus],
  ["files", "Files", Files],
  ["transfers", "Transfers", Transfers],
  ["history", "History", HistoryScreen],
  ["conflicts", "Conflicts", Conflicts],
  ["members", "Members", Members],
  ["tablets", "Tablets", Tablets],
  ["settings", "Settings", Settings],
];
/** @type {Map<string | null, import("preact").FunctionComponent<{status: DeviceStatus, route: URLSearchParams}>>} */
const DEVICE_SCREENS = new Map(
  Object.entries({ contents: ChooseContent, create: CreateRepository, join: JoinRepository, link: LinkDevice }),
);

function Application() {
  const { status, failure } = useDeviceStatus();
  const [hash, setHash] = useState(location.hash);
  const main = useRef(/** @type {HTMLElement | null} */ (null));
  useLayoutEffect(
    () =>
      addEventListener("hashchange", () => {
        setHash(location.hash);
        showMessage("");
        main.current?.focus();
        scrollTo(0, 0);
      }),
    [],
  );
  const summary =
    status && !failure
      ? summarizeDevice(status)
      : { verdict: "unknown", title: failure ? "Status unknown" : "Loading" };
  document.title = `${summary.title} · Gannet`;
  return h(
    Fragment,
    null,
    h(
      "header",
      { class: "row" },
      h("a", { href: "#", class: "brand" }, "Gannet"),
      h("a", { href: "#", class: `badge ${summary.verdict}` }, summary.title),
    ),
    // Without its numbers, so that a screen reader does not announce each second.
    h("p", { role: "status", class: "visually-hidden" }, summary.title.replace(/ for \d.*/, "")),
    failure &&
      h(
        "p",
        { class: "banner needs_attention", role: "alert" },
        `${escapeText(failure)} Your work may not be syncing. If Gannet has stopped, start it from the applications menu.`,
      ),
    h(
      "main",
      { ref: main, tabIndex: -1, hidden: Boolean(failure) },
      status
        ? h(CurrentScreen, { key: hash, status, route: new URLSearchParams(hash.slice(1)) })
        : h(Placeholder, null),
    ),
    h(Overlays, null),
  );
}

/** @param {{status: DeviceStatus, route: URLSearchParams}} properties */
function CurrentScreen({ status, route }) {
  const id = route.get("repository");
  if (!id) return h(DEVICE_SCREENS.get(route.get("screen")) ?? Overview, { status, route });
  const repository = status.repositories.find((other) => other.repository_id === id);
  if (!repository)
    return h("p", null, "That repository is not on this device. ", h("a", { href: "#" }, "All repositories"));
  const [current, , component] =
    REPOSITORY_SCREENS.find(([name]) => name === route.get("screen")) ?? REPOSITORY_SCREENS[0];
  return h(
    Fragment,
    null,
    h(
      "div",
      null,
      h("a", { href: "#" }, "← All repositories"),
      h("h1", null, formatName(repository)),
      h("small", null, escapeText(repository.working_directory ?? "No working directory")),
    ),
    h(
      "nav",
      { class: "tabs", "aria-label": "Repository" },
      REPOSITORY_SCREENS.map(([name, label]) =>
        h(
          "a",
          { href: formatScreenRoute(repository, name), "aria-current": name === current ? "page" : undefined },
          label,
        ),
      ),
    ),
    h(component, { repository, route, status }),
  );
}

render(h(Application, null), document.body);
