// Text for the user. Names come from other devices, so they only ever become text nodes.

const INVISIBLE_CHARACTERS = /(?!\t)[\p{Cc}\u2028-\u202e\u2066-\u2069]/gu;
/** @type {Record<string, string>} The letters and apostrophes that have no decomposition. */
const ASCII_FORMS = { ø: "o", ł: "l", ß: "ss", æ: "ae", œ: "oe", đ: "d", ð: "d", þ: "th", ı: "i", "’": "'", "‘": "'" };
const TIME_FORMAT = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

/**
 * Spells out the characters that could hide or reorder a part of `text`.
 * @param {string} text
 */
export function escapeText(text) {
  return text.replace(INVISIBLE_CHARACTERS, (character) => `\\u{${character.charCodeAt(0).toString(16)}}`);
}

/**
 * Returns the library's text for a cause without its error numbers, full identifiers and commands.
 * @param {string} text
 */
export function formatCause(text) {
  return text
    .replace(/ \(os error \d+\)|[;,][^;,]*`gannet [^;]*?(?=;|\. [A-Z]|$)/g, "")
    .replace(/\b([0-9a-f]{12})[0-9a-f]{52}\b/g, "$1")
    .replace(/\b(the|a) remote\b/g, "$1 relay");
}

/**
 * Returns whether `text` has each word of `search`, without regard to case or accents.
 * @param {string} text @param {string} search
 */
export function matchesSearch(text, search) {
  const [folded, words] = [text, search].map((part) =>
    part
      .normalize("NFKD")
      .replace(/\p{M}/gu, "")
      .toLowerCase()
      .replace(/[^ -~]/g, (character) => ASCII_FORMS[character] ?? character),
  );
  return words.split(/\s+/).every((word) => folded.includes(word));
}

/** @param {number} count @param {string} noun */
export function formatCount(count, noun, plural = `${noun}s`) {
  return `${count.toLocaleString("en")} ${count === 1 ? noun : plural}`;
}

/**
 * Returns a sentence, after a space, that lists `items`, or nothing if there are none.
 * @param {string} introduction @param {string[]} items
 */
export function formatList(introduction, items) {
  return items.length > 0 ? ` ${introduction}: ${items.join(", ")}.` : "";
}

/** @param {number} byteCount */
export function formatSize(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log10(Math.max(1, byteCount)) / 3));
  return `${(byteCount / 1000 ** exponent).toFixed(exponent && 1)} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  if (seconds <= 90) return `${Math.max(1, Math.ceil(seconds))} s`;
  const rounded = Math.ceil(seconds / 10) * 10;
  if (seconds < 600) return `${Math.floor(rounded / 60)} min${rounded % 60 ? ` ${rounded % 60} s` : ""}`;
  return seconds < 5400 ? `${Math.ceil(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/** @param {number} unixSeconds */
export function formatTime(unixSeconds) {
  const date = new Date(unixSeconds * 1000);
  return Number.isNaN(date.getTime()) ? "an unknown time" : TIME_FORMAT.format(date);
}

/** @param {{file_count: number, byte_count: number, operation_count: number}} amounts */
export function formatAmounts({ file_count, byte_count, operation_count }) {
  if (file_count > 0) return formatCount(file_count, "file") + (byte_count > 0 ? `, ${formatSize(byte_count)}` : "");
  return operation_count > 0 ? formatCount(operation_count, "change") : "";
}

/** @param {Repository} repository */
export function formatName(repository) {
  return escapeText(repository.name) || repository.repository_id.slice(0, 12);
}

/**
 * Returns the address of a screen.
 * @param {Record<string, string>} route
 */
export function formatRoute(route) {
  return `#${new URLSearchParams(route)}`;
}

/** @param {Repository} repository @param {string} screen */
export function formatScreenRoute(repository, screen, path = "") {
  return formatRoute({ repository: repository.repository_id, screen, ...(path && { path }) });
}
