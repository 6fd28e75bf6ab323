import { ApiError, isAboutKey } from "./api.js";
import { html, setChildren } from "./dom.js";
import { shorten, visible } from "./text.js";

/**
 * @import { Attributes, Child } from "./dom.js"
 * @typedef {"good" | "warning" | "bad" | "neutral"} Tone
 */

/** @type {Record<string, string>} */
const ERROR_TITLES = {
  malformed: "That is not valid",
  unauthorized: "The key is not valid",
  forbidden: "This key may not do that",
  unknown_tenant: "No such tenant",
  tenant_deleted: "The tenant was deleted",
  profile_changed: "The profile has changed",
  unknown_identifier: "No such identifier",
  unknown_profile: "No such profile",
  profile_ended: "This profile has ended",
  overloaded: "The tenant is overloaded",
  unavailable: "The cluster cannot answer now",
  no_answer: "This node did not answer",
};

const OF_OUTDATED_PAGES = ["unknown_tenant", "tenant_deleted", "profile_changed"];

/** @param {Tone} tone @param {string} title @param {Child[]} details */
export function notice(tone, title, ...details) {
  const attributes = { class: `notice ${tone}`, role: tone === "bad" ? "alert" : "status" };
  return html(
    "div",
    attributes,
    html("strong", {}, title),
    ...details.map((detail) => detail && html("p", {}, detail)),
  );
}

/** @param {unknown} error @param {Child} [advice] */
export function errorNotice(error, advice) {
  const title = (error instanceof ApiError && ERROR_TITLES[error.code]) || "That did not work";
  // A message may quote what the user typed.
  const message = shorten(visible(error instanceof Error ? error.message : String(error)), 400);
  return notice("bad", title, message.charAt(0).toUpperCase() + message.slice(1), advice);
}

/** @param {unknown} error @param {boolean} inDoubt whether this attempt or an earlier one may have been saved */
export function failedWriteNotice(error, inDoubt) {
  const isOutdated = error instanceof ApiError && OF_OUTDATED_PAGES.includes(error.code);
  const again = isOutdated ? "Refresh the page before you act again." : "It is safe to send this again.";
  const next = isAboutKey(error) ? "Sign out, and sign in with another key." : again;
  const doubt = inDoubt ? "It may have been saved, and may take effect once the cluster answers. " : "";
  return errorNotice(error, doubt + next);
}

/** @param {Tone} tone @param {string} text */
export function badge(tone, text) {
  return html("span", { class: `badge ${tone}` }, text);
}

/** @param {Child[]} children */
export function hint(...children) {
  return html("p", { class: "hint" }, ...children);
}

/** @param {Child[]} children */
export function row(...children) {
  return html("div", { class: "row" }, ...children);
}

/** @param {string} title @param {Child[]} children */
export function card(title, ...children) {
  return html("section", { class: "card", "aria-label": title }, html("h2", {}, title), ...children);
}

/** @param {Record<string, Child>} values by name @param {"figures" | "settings"} look */
export function facts(values, look = "figures") {
  const entries = Object.entries(values);
  return html(
    "dl",
    { class: look },
    ...entries.map(([name, value]) => html("div", {}, html("dt", {}, name), html("dd", {}, value))),
  );
}

/** @param {string} label @param {() => void} onClick @param {Attributes} attributes */
export function button(label, onClick, attributes = {}) {
  const element = html("button", { type: "button", ...attributes }, label);
  element.addEventListener("click", onClick);
  return element;
}

/** @param {Attributes} attributes */
export function input(attributes) {
  return html("input", { required: true, autocomplete: "off", spellcheck: "false", ...attributes });
}

/** @param {string} label @param {HTMLElement} control */
export function field(label, control) {
  return html("label", {}, html("span", {}, label), control);
}

/** @param {string} submitLabel @param {() => void} onSubmit @param {Child[]} fields */
export function form(submitLabel, onSubmit, ...fields) {
  const element = html("form", { class: "row" }, ...fields, html("button", { class: "primary" }, submitLabel));
  element.addEventListener("submit", (event) => {
    event.preventDefault();
    onSubmit();
  });
  return element;
}

/**
 * A screen reader speaks every new notice, so an unchanged one stays.
 * @param {Element} place
 * @param {Element} next
 */
export function announce(place, next) {
  if (place.textContent !== next.textContent) {
    setChildren(place, next);
  }
}

/** A place that shows content once it has loaded, or the reason why it did not. @param {Promise<Child[]>} content */
export function loading(content) {
  const place = html("div", { class: "stack", "aria-busy": "true" }, hint("Loading…"));
  content
    .catch((error) => [errorNotice(error)])
    .then((children) => {
      setChildren(place, ...children);
      place.removeAttribute("aria-busy");
    });
  return place;
}
