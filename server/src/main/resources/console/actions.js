import { reload } from "./address.js";
import { html, setChildren } from "./dom.js";
import { outcomeOf } from "./outcomes.js";
import { mayRejoin, rejoin } from "./rejoin.js";
import { visible } from "./text.js";
import { identifierLabel } from "./view.js";
import { button, errorNotice, hint } from "./widgets.js";

/**
 * @import { Op } from "./api.js"
 * @import { Child } from "./dom.js"
 * @import { View } from "./view.js"
 * @typedef {{verb: string, question: string, effect: string}} Wording
 */

/** @type {Record<Op | "rejoin", Wording>} */
const ACTIONS = {
  unlink: {
    verb: "Retract",
    question: "Retract this link?",
    effect: "The profile splits if nothing else connects the two. A newer event can link them again.",
  },
  release: {
    verb: "Release",
    question: "Link these two anyway?",
    effect: "Their profiles merge despite the limits on types and the rule on weak identifiers.",
  },
  retry: {
    verb: "Retry",
    question: "Try this pair again?",
    effect: "Their profiles merge if the policy now allows it.",
  },
  block: {
    verb: "Block",
    question: "Block this identifier?",
    effect: "All its links are held, now and later, and its profile splits.",
  },
  unblock: {
    verb: "Unblock",
    question: "Unblock this identifier?",
    effect: "It can be linked again, and is never again blocked automatically. You can then rejoin its held pairs.",
  },
  rejoin: {
    verb: "Rejoin all",
    question: "Rejoin the pairs that a block held?",
    effect: "The links that the block cut come back, and pairs seen since are tried. The policy still applies.",
  },
};

/**
 * A button that asks before it acts, or nothing for a read key.
 * @param {View} view
 * @param {Op} op
 * @param {string[]} identifiers
 * @param {() => void} [afterwards] brings the page up to date
 */
export function actionButton(view, op, identifiers, afterwards) {
  return adminButton(view, ACTIONS[op], identifiers, () => confirmAction(view, op, identifiers, afterwards));
}

/** @param {View} view @param {string} identifier */
export function rejoinButton(view, identifier) {
  return adminButton(view, ACTIONS.rejoin, [identifier], () => {
    ask(view, ACTIONS.rejoin, [identifier], reload, async () => [await rejoin(view.tenant, identifier)]);
  });
}

/** @param {View} view @param {Wording} wording @param {string[]} identifiers @param {() => void} onClick */
function adminButton(view, { verb }, identifiers, onClick) {
  const attributes = { class: "small", "aria-label": `${verb} ${identifiers.map(visible).join(" and ")}` };
  return view.session.mayChange && button(verb, onClick, attributes);
}

/**
 * @param {View} view
 * @param {Op} op
 * @param {string[]} identifiers
 * @param {() => void} afterwards
 */
export function confirmAction(view, op, identifiers, afterwards = reload) {
  ask(view, ACTIONS[op], identifiers, afterwards, async (id) => {
    const event = { op, id, identifiers };
    const [result] = await view.tenant.send([event]);
    const [first = ""] = identifiers;
    const offersRejoin = op === "unblock" && (await mayRejoin(view.tenant, first));
    return [await outcomeOf(view, event, result), offersRejoin && rejoinButton(view, first)];
  });
}

/**
 * Asks, acts, and shows the outcome.
 * @param {View} view
 * @param {Wording} wording
 * @param {string[]} identifiers
 * @param {() => void} afterwards
 * @param {(eventId: string) => Promise<Child[]>} act
 */
export function ask(view, { verb, question, effect }, identifiers, afterwards, act) {
  // One ID for all attempts, so that sending again after a lost answer cannot act twice.
  const eventId = `console-${crypto.getRandomValues(new Uint32Array(3)).join("-")}`;
  const outcome = html("div", { class: "stack" });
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
      setChildren(outcome, ...(await act(eventId)));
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
    if (sent && !view.left.aborted) {
      afterwards();
    }
  });
  view.left.addEventListener("abort", () => dialog.close());
  document.body.append(dialog);
  dialog.showModal();
}
