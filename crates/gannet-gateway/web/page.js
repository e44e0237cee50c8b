// Lists the directory at the page's address, and uploads files into it. Names are only ever set as text.

const PAGE_LENGTH = 500;
const PROPERTIES = `<propfind xmlns="DAV:"><prop><resourcetype/><getcontentlength/><getlastmodified/></prop></propfind>`;
const OUTCOME_TEXTS = new Map([
  ["committed", "saved"],
  ["unchanged", "already here, or an unedited earlier version"],
  ["private", "stored for this tablet only, since such names are never synced"],
  ["incomplete", "waits for the other parts of its shapefile"],
]);

/** @typedef {{name: string, url: string, isDirectory: boolean, size: number, modified: Date}} Entry */

/** @param {string} id */
function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 */
function createElement(tag, properties) {
  return Object.assign(document.createElement(tag), properties);
}

/** @param {string} text */
function addMessage(text, isFailure = false) {
  const message = createElement("li", { textContent: text, className: isFailure ? "failure" : "" });
  getElement("messages").append(message);
  return message;
}

/**
 * Resolves once there is a response. `fetch` reports no progress of an upload, and parses no XML.
 * @param {string} method
 * @param {string} url
 * @param {Record<string, string>} headers
 * @param {XMLHttpRequestBodyInit | null} body
 * @param {(fraction: number) => void} [onProgress]
 * @returns {Promise<XMLHttpRequest>}
 */
function sendRequest(method, url, headers, body, onProgress) {
  return new Promise((resolve, reject) => {
    const request = new XMLHttpRequest();
    request.open(method, new URL(url, location.origin));
    for (const [name, value] of Object.entries(headers)) request.setRequestHeader(name, value);
    request.upload.onprogress = (event) => onProgress?.(event.loaded / event.total);
    request.onload = () => resolve(request);
    request.onerror = () => reject(new Error("The laptop does not answer."));
    request.send(body);
  });
}

/** @returns {Promise<Entry[]>} */
async function listEntries() {
  const response = await sendRequest("PROPFIND", location.pathname, { Depth: "1" }, PROPERTIES);
  if (response.status !== 207 || !response.responseXML) throw new Error(response.responseText);
  const elements = [...response.responseXML.getElementsByTagNameNS("DAV:", "response")];
  const entries = elements.slice(1).map((element) => {
    const getText = (/** @type {string} */ name) => element.getElementsByTagNameNS("DAV:", name)[0]?.textContent ?? "";
    const url = getText("href");
    return {
      name: decodeURIComponent(url.split("/").filter(Boolean).at(-1) ?? ""),
      url,
      isDirectory: url.endsWith("/"),
      size: Number(getText("getcontentlength")),
      modified: new Date(getText("getlastmodified")),
    };
  });
  const collator = new Intl.Collator(undefined, { numeric: true });
  return entries.sort(
    (left, right) => +right.isDirectory - +left.isDirectory || collator.compare(left.name, right.name),
  );
}

/** @param {number} size */
function formatSize(size) {
  const exponent = Math.min(Math.floor(Math.log10(Math.max(size, 1)) / 3), 3);
  return `${(size / 1000 ** exponent).toFixed(exponent > 0 ? 1 : 0)} ${["B", "kB", "MB", "GB"][exponent]}`;
}

/** @param {Entry} entry */
function createRow({ name, url, isDirectory, size, modified }) {
  const row = document.createElement("li");
  if (isDirectory) {
    row.append(createElement("a", { href: url, textContent: `${name}/` }));
    return row;
  }
  const link = createElement("a", { href: url, textContent: name, download: name });
  link.onclick = (event) => {
    event.preventDefault();
    downloadFile(name, url);
  };
  row.append(link, createElement("small", { textContent: `${formatSize(size)}, ${modified.toLocaleDateString()}` }));
  return row;
}

/**
 * Has the laptop fetch the file first, since a browser shows no reason for a failed download.
 * @param {string} name
 * @param {string} url
 */
async function downloadFile(name, url) {
  const message = addMessage(`${name}: fetching`);
  try {
    const response = await sendRequest("GET", url, { Range: "bytes=0-0" }, null);
    if (response.status >= 400 && response.status !== 416) throw new Error(response.responseText);
    createElement("a", { href: url, download: name }).click();
    message.remove();
  } catch (error) {
    Object.assign(message, { textContent: `${name}: ${getMessage(error)}`, className: "failure" });
  }
}

async function showEntries() {
  const [entries, list, button] = [await listEntries(), getElement("entries"), getElement("more")];
  const showPage = () => {
    list.append(...entries.slice(list.childElementCount, list.childElementCount + PAGE_LENGTH).map(createRow));
    button.hidden = list.childElementCount >= entries.length;
  };
  list.replaceChildren();
  button.onclick = showPage;
  showPage();
}

/**
 * Uploads `file`. Cameras reuse names such as `image.jpg`, so an image never replaces another file.
 * @param {File} file
 * @param {Set<string>} usedNames
 */
async function uploadFile(file, usedNames) {
  const [isImage, message] = [file.type.startsWith("image/"), addMessage(file.name)];
  const dotIndex = file.name.lastIndexOf(".") > 0 ? file.name.lastIndexOf(".") : file.name.length;
  try {
    for (let number = 1; ; number++) {
      const name = number === 1 ? file.name : `${file.name.slice(0, dotIndex)} (${number})${file.name.slice(dotIndex)}`;
      if (isImage && usedNames.has(name)) continue;
      const response = await sendRequest(
        "PUT",
        location.pathname + encodeURIComponent(name),
        isImage ? { "If-None-Match": "*" } : {},
        file,
        (fraction) => {
          message.textContent = `${name}: ${Math.round(100 * fraction)}%`;
        },
      );
      usedNames.add(name);
      if (response.status === 412) continue;
      if (response.status >= 300) throw new Error(response.responseText || response.statusText);
      const outcome = OUTCOME_TEXTS.get(response.getResponseHeader("Gannet-Outcome") ?? "");
      message.textContent = `${name}: ${outcome ?? response.responseText}`;
      return;
    }
  } catch (error) {
    Object.assign(message, { textContent: `${file.name}: not saved. ${getMessage(error)}`, className: "failure" });
  }
}

/** @param {HTMLInputElement} input */
async function uploadFiles(input) {
  const files = [...(input.files ?? [])];
  input.value = "";
  const usedNames = new Set((await listEntries()).map((entry) => entry.name));
  for (const file of files) await uploadFile(file, usedNames);
  await showEntries();
}

/** Stores the credentials of a pairing link as a cookie, and takes them out of the browser's history. */
async function signIn() {
  const credentials = decodeURIComponent(location.hash.slice(1));
  history.replaceState(null, "", "/");
  if (credentials) {
    const headers = { Authorization: `Basic ${btoa(credentials)}` };
    const response = await fetch("/session", { method: "POST", headers });
    if (!response.ok) throw new Error("This link is no longer valid. Pair the tablet again.");
  }
  location.replace("/dav/");
}

/** @param {unknown} error */
function getMessage(error) {
  return error instanceof Error ? error.message : String(error);
}

/** @param {unknown} error */
function showFailure(error) {
  addMessage(getMessage(error), true);
}

async function showDirectory() {
  const segments = location.pathname.split("/").filter(Boolean);
  const links = segments.map((segment, index) =>
    createElement("a", {
      href: `/${segments.slice(0, index + 1).join("/")}/`,
      textContent: index === 0 ? "Gannet" : decodeURIComponent(segment),
    }),
  );
  getElement("path").append(...links);
  document.title = links.at(-1)?.textContent ?? "";
  const input = /** @type {HTMLInputElement} */ (getElement("files"));
  input.onchange = () => uploadFiles(input).catch(showFailure);
  getElement("upload").hidden = segments.length < 2;
  await showEntries();
}

(location.pathname === "/" ? signIn() : showDirectory()).catch(showFailure);
