// Controls that several screens share.

import { useQuery } from "./api.js";
import { escapeText, formatRoute } from "./format.js";
import { useLayoutEffect, useRef, useState } from "./vendor/hooks.js";
import { Fragment, h } from "./vendor/preact.js";

/** @typedef {{text: string, label: string, resolve: (isConfirmed: boolean) => void}} Question */

const QR_MARGIN = 4;

/** The state setters of the one `Overlays` component. */
const overlays = {
  setQuestion: (/** @type {Question | null} */ _) => {},
  setMessage: (/** @type {{text: string, isError: boolean}} */ _) => {},
};

/**
 * Returns whether the user chooses the button `label`.
 * @param {string} text @param {string} label @returns {Promise<boolean>}
 */
export function askConfirmation(text, label) {
  return new Promise((resolve) => overlays.setQuestion({ text, label, resolve }));
}

/** @param {string} text */
export function showMessage(text, isError = false) {
  overlays.setMessage({ text, isError });
}

/** The confirmation dialog, and the outcome of the last action. */
export function Overlays() {
  const [question, setQuestion] = useState(/** @type {Question | null} */ (null));
  const [message, setMessage] = useState({ text: "", isError: false });
  const dialog = useRef(/** @type {HTMLDialogElement | null} */ (null));
  Object.assign(overlays, { setQuestion, setMessage });
  useLayoutEffect(() => dialog.current?.showModal(), [question]);
  const answerQuestion = (/** @type {boolean} */ isConfirmed) => {
    dialog.current?.close();
    question?.resolve(isConfirmed);
    setQuestion(null);
  };
  return h(
    Fragment,
    null,
    question &&
      h(
        "dialog",
        { ref: dialog, "aria-labelledby": "question", onCancel: () => answerQuestion(false) },
        h("p", { id: "question" }, escapeText(question.text)),
        h(
          "div",
          { class: "actions" },
          h("button", { onClick: () => answerQuestion(false) }, "Cancel"),
          h("button", { class: "primary", onClick: () => answerQuestion(true) }, question.label),
        ),
      ),
    h(
      "div",
      { role: "alert" },
      message.text &&
        h(
          "div",
          { class: `message row ${message.isError ? "needs_attention" : ""}` },
          h("p", null, escapeText(message.text)),
          h("button", { onClick: () => showMessage("") }, "Dismiss"),
        ),
    ),
  );
}

/**
 * Returns whether `event` is a later click of a double click. The task of the first may have ended already.
 * @param {MouseEvent} event
 */
function isRepeatedClick(event) {
  return event.detail > 1;
}

/** Returns whether a task is running, and a function that runs one and shows its message or error. */
function useTask() {
  const [isBusy, setIsBusy] = useState(false);
  const runTask = async (/** @type {() => Promise<unknown>} */ task) => {
    if (isBusy) return;
    setIsBusy(true);
    showMessage("");
    await task().then(
      (result) => typeof result === "string" && showMessage(result),
      (error) => showMessage(error.message, true),
    );
    setIsBusy(false);
  };
  return { isBusy, runTask };
}

/**
 * A button that runs `task`, after a confirmation if there is a `question`. A screen reader also names its `subject`.
 * @param {{label: string, subject?: string, question?: string, task: () => Promise<unknown>}} properties
 */
export function ActionButton({ label, subject, question, task }) {
  const { isBusy, runTask } = useTask();
  const onClick = (/** @type {MouseEvent} */ event) =>
    !isRepeatedClick(event) && runTask(async () => (!question || (await askConfirmation(question, label))) && task());
  return h(
    "button",
    {
      type: "button",
      "aria-disabled": isBusy,
      "aria-label": subject ? `${label}: ${escapeText(subject)}` : undefined,
      onClick,
    },
    label,
  );
}

/** @param {{label: string, task: (fields: Record<string, string>) => Promise<unknown>, children?: Children}} properties */
export function Form({ label, task, children }) {
  const { isBusy, runTask } = useTask();
  const onSubmit = (/** @type {Event} */ event) => {
    event.preventDefault();
    const fields = [...new FormData(/** @type {HTMLFormElement} */ (event.target))];
    runTask(() => task(Object.fromEntries(fields.map(([name, value]) => [name, String(value).trim()]))));
  };
  return h(
    "form",
    { onSubmit },
    children,
    h(
      "button",
      {
        class: "primary",
        "aria-disabled": isBusy,
        onClick: (/** @type {MouseEvent} */ event) => isRepeatedClick(event) && event.preventDefault(),
      },
      isBusy ? "Working…" : label,
    ),
  );
}

/** @param {{label: string, hint?: string} & import("preact").InputHTMLAttributes<HTMLInputElement>} properties */
export function Field({ label, hint, ...attributes }) {
  return h(
    "label",
    null,
    label,
    h("input", { autocomplete: "off", spellcheck: false, ...attributes }),
    hint && h("small", null, hint),
  );
}

/** @param {{label: string} & import("preact").InputHTMLAttributes<HTMLInputElement>} properties */
export function Checkbox({ label, ...attributes }) {
  return h("label", { class: "checkbox" }, h("input", { type: "checkbox", ...attributes }), label);
}

/**
 * A field for a directory of this machine, which is typed or chosen.
 * @param {{label: string, start: string, name?: string, hint?: string}} properties
 */
export function DirectoryField({ label, start, name = "directory", hint }) {
  const [directory, setDirectory] = useState(start);
  const { value } = useQuery("directories", { directory });
  const group = useRef(/** @type {HTMLDivElement | null} */ (null));
  const choices = [
    ...(value?.parent ? [{ name: "↑ Parent directory", path: value.parent }] : []),
    ...(value?.children ?? []),
  ];
  const chooseDirectory = (/** @type {string} */ path) => {
    group.current?.focus();
    setDirectory(path);
  };
  return h(
    Fragment,
    null,
    h(Field, {
      label,
      name,
      hint,
      required: true,
      value: directory,
      onInput: (event) => setDirectory(event.currentTarget.value),
    }),
    h(
      "div",
      { class: "choices", role: "group", "aria-label": "Subdirectories", tabIndex: -1, ref: group },
      choices.map(({ name, path }) =>
        h("button", { key: path, type: "button", onClick: () => chooseDirectory(path) }, escapeText(name)),
      ),
    ),
  );
}

/**
 * A list item with a title, a detail and controls.
 * @param {{title: Children, detail?: string, children?: Children}} properties
 */
export function Row({ title, detail, children }) {
  return h(
    "li",
    { class: "row" },
    h(
      "div",
      null,
      typeof title === "string" ? escapeText(title) : title,
      detail && h("small", null, escapeText(detail)),
    ),
    children && h("div", { class: "actions" }, children),
  );
}

/** @param {{modules: number[]}} properties The rows of a link's code, with 1 for dark. It may be empty. */
export function QrCode({ modules }) {
  const width = Math.sqrt(modules.length);
  const squares = modules.map((isDark, index) =>
    isDark ? `M${(index % width) + QR_MARGIN} ${Math.floor(index / width) + QR_MARGIN}h1v1h-1z` : "",
  );
  if (width === 0) return null;
  return h(
    "svg",
    {
      class: "qr-code",
      role: "img",
      "aria-label": "The link as a QR code",
      viewBox: `0 0 ${width + 2 * QR_MARGIN} ${width + 2 * QR_MARGIN}`,
    },
    h("path", { d: squares.join("") }),
  );
}

/** @param {{error?: string}} properties */
export function Placeholder({ error }) {
  return error
    ? h("p", { class: "banner needs_attention", role: "alert" }, escapeText(error))
    : h("p", { "aria-busy": true }, "Loading…");
}

/** @param {{route: URLSearchParams, list: Paged}} properties */
export function Pager({ route, list }) {
  const offset = Number(route.get("offset"));
  const createLink = (/** @type {string} */ label, /** @type {number} */ target) =>
    h("a", { href: formatRoute({ ...Object.fromEntries(route), offset: String(Math.max(0, target)) }) }, label);
  return h(
    "div",
    { class: "actions" },
    offset > 0 && createLink("Previous page", offset - list.page_length),
    offset + list.page_length < list.entry_count && createLink("Next page", offset + list.page_length),
  );
}

/**
 * Returns the parameters of the query of a repository's screen.
 * @param {ScreenProperties} properties
 */
export function getListParameters({ repository, route }) {
  return { repository: repository.repository_id, path: route.get("path") ?? "", offset: route.get("offset") ?? "" };
}
