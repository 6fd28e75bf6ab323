import { reload } from "./address.js";
import { html, setChildren } from "./dom.js";
import { heldBecause, visible } from "./text.js";
import { identifierLabel } from "./view.js";
import { button, errorNotice, hint, notice } from "./widgets.js";

/**
 * @import { Op, Result } from "./api.js"
 * @import { View } from "./view.js"
 */

/** @type {Record<Op, {verb: string, question: string, effect: string, done: string}>} */
const ACTIONS = {
  unlink: {
    verb: "Retract",
    question: "Retract this link?",
    effect: "The profile splits if nothing else connects the two. A newer event can link them again.",
    done: "Retracted",
  },
  release: {
    verb: "Release",
    question: "Link these two anyway?",
    effect: "Their profiles merge despite the limits on types and the rule on weak identifiers.",
    done: "Linked",
  },
  retry: {
    verb: "Retry",
    question: "Try this pair again?",
    effect: "Their profiles merge if the policy now allows it.",
    done: "Linked",
  },
  block: {
    verb: "Block",
    question: "Block this identifier?",
    effect: "All its links are held, now and later, and its profile splits.",
    done: "Blocked",
  },
  unblock: {
    verb: "Unblock",
    question: "Unblock this identifier?",
    effect: "It can be linked again, and is never again blocked automatically. Its held pairs stay held until tried.",
    done: "Unblocked",
  },
};

/**
 * A button that asks before it acts, or nothing for a read key.
 * @param {View} view
 * @param {Op} op
 * @param {string[]} identifiers
 */
export function actionButton(view, op, identifiers) {
  const { verb } = ACTIONS[op];
  const attributes = { class: "small", "aria-label": `${verb} ${identifiers.map(visible).join(" and ")}` };
  return view.session.mayChange && button(verb, () => confirmAction(view, op, identifiers), attributes);
}

/**
 * Asks, sends the event, and shows its result.
 * @param {View} view
 * @param {Op} op
 * @param {string[]} identifiers
 */
export function confirmAction(view, op, identifiers) {
  const { verb, question, effect } = ACTIONS[op];
  // One ID for all attempts, so that sending again after a lost answer cannot act twice.
  const event = { op, id: `console-${crypto.getRandomValues(new Uint32Array(3)).join("-")}`, identifiers };
  const outcome = html("div");
  const close = button("Cancel", () => dialog.close(), { autofocus: true });
  const confirm = button(verb, send, { class: "primary" });
  const dialog = html(
    "dialog",
    { "aria-label": question },
    html("h2", {}, question),
    html("ul", {}, ...identifiers.map((identifier) => html("li", {}, identifierLabel(identifier)))),
    hint(`In the tenant ${view.tenant.name}. ${effect}`),
    outcome,
    html("div", { class: "row buttons" }, close, confirm),
  );
  let sent = false;

  async function send() {
    sent = true;
    confirm.disabled = close.disabled = true;
    try {
      setChildren(outcome, describe(op, await view.tenant.send(event)));
      confirm.remove();
    } catch (error) {
      setChildren(outcome, errorNotice(error, "It is safe to send this again."));
    }
    confirm.disabled = close.disabled = false;
    close.textContent = "Close";
    close.focus();
  }

  dialog.addEventListener("cancel", (escapeKey) => close.disabled && escapeKey.preventDefault());
  dialog.addEventListener("close", () => {
    dialog.remove();
    if (sent) {
      reload();
    }
  });
  view.left.addEventListener("abort", () => dialog.close());
  document.body.append(dialog);
  dialog.showModal();
}

/** @param {Op} op @param {Result} result */
function describe(op, { status, position, held = [], still_connected, message = "" }) {
  const saved = `Saved at position ${position}.`;
  switch (status) {
    case "refused":
      return notice("bad", "Refused", visible(message));
    case "held":
      return notice("warning", "Still held", ...held.map(({ reason }) => `${heldBecause(reason)}.`));
    case "stale":
      return notice("warning", "Not linked", "This pair has been retracted.");
    case "duplicate":
      return notice("good", "Already saved", "An earlier attempt went through.");
    default:
      return still_connected
        ? notice("warning", "Retracted, but still one profile", "Other links connect the two.", saved)
        : notice("good", ACTIONS[op].done, saved);
  }
}
