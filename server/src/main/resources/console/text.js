/** Characters that draw nothing, pass for a plain space, or reorder their neighbours. */
const UNSEEN = /(?! )[\p{Cc}\p{Cf}\p{Z}\p{Default_Ignorable_Code_Point}]/gu;
/** In 1973. A lower time only orders events: it is in seconds, or stands for none. */
const FIRST_DATE = 1e11;

/** Spells out unseen characters, so that they cannot disguise one identifier as another. @param {string} text */
export function visible(text) {
  return text.replace(UNSEEN, (character) => {
    const hex = (character.codePointAt(0) ?? 0).toString(16).toUpperCase();
    return `‹U+${hex.padStart(4, "0")}›`;
  });
}

/** Trims as the server does. A string's own trim() also drops a byte-order mark. @param {string} text */
export function trimmed(text) {
  return text.replace(/^\p{White_Space}+|\p{White_Space}+$/gu, "");
}

/**
 * Cuts the middle, since similar identifiers tend to differ at an end.
 * @param {string} text
 * @param {number} most
 */
export function shorten(text, most) {
  const characters = [...text];
  if (characters.length <= most) {
    return text;
  }
  const tail = Math.floor((most - 1) / 2);
  return `${characters.slice(0, most - 1 - tail).join("")}…${characters.slice(-tail).join("")}`;
}

/** @param {string} identifier */
export function splitIdentifier(identifier) {
  const colon = identifier.indexOf(":");
  return { type: identifier.slice(0, Math.max(colon, 0)), value: identifier.slice(colon + 1) };
}

/**
 * A time in UTC.
 * @param {number | null} millis
 * @param {"minute" | "second"} precision
 */
export function time(millis, precision = "second") {
  if (millis === null || millis < FIRST_DATE) {
    return "no time";
  }
  const date = new Date(millis);
  if (Number.isNaN(date.getTime())) {
    return `${millis} ms`;
  }
  return date
    .toISOString()
    .replace("T", " ")
    .slice(0, precision === "minute" ? -8 : -5);
}

/** @param {number} value */
export function number(value) {
  return value.toLocaleString("en");
}

/** @param {number} value @param {string} noun */
export function count(value, noun) {
  return `${number(value)} ${noun}${value === 1 ? "" : "s"}`;
}

/** @param {number} bytes */
export function mebibytes(bytes) {
  return `${(bytes / 2 ** 20).toLocaleString("en", { minimumFractionDigits: 1, maximumFractionDigits: 1 })} MiB`;
}

/** @type {Record<string, string>} */
export const HELD_BECAUSE = {
  blocked: "One end is blocked",
  unblocked: "A block held it, and has been lifted",
  profile_size: "The profile would have too many identifiers",
  edge_limit: "The profile would have too many links",
  unconfirmed: "A second email or phone, which may be a friend's: nobody has confirmed it",
  type_limit: "The profile would have too many of one type",
  shared: "Only a weak identifier ties the two, and people share those",
  alias_taken: "The alias already names another profile",
};

/** @param {string} reason */
export function heldBecause(reason) {
  return HELD_BECAUSE[reason] ?? reason;
}
