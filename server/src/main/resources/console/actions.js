import { reload } from "./address.js";
import { leavesDoubt } from "./api.js";
import { html, setChildren } from "./dom.js";
import { Erasure, extentOf } from "./erasure.js";
import { outcomeOf } from "./outcomes.js";
import { extentOfRelease, extentOfRetraction, pastHorizons } from "./pair-effects.js";
import { leftByBlock, needsRejoin, rejoin } from "./rejoin.js";
import { visible } from "./text.js";
import { identifierLabel } from "./view.js";
import { announce, button, failedWriteNotice, hint, notice, row } from "./widgets.js";

/**
 * @import { Hold, LinkedProfile, Op } from "./api.js"
 * @import { Child } from "./dom.js"
 * @import { View } from "./view.js"
 * @typedef {{verb: string, question: string, effect: string, extent?: Child[] | Promise<Child[]>}} Wording
 * @typedef {{afterwards?: () => void, ts?: number, suppress?: boolean, severalPeople?: boolean,
 *   shown?: LinkedProfile, onErased?: () => void}} Options `afterwards` brings the page up to date, and `shown` is
 *   what an erasure is to remove
 */

const REREAD_MS = 1000;

/** @type {Record<Op | "rejoin" | "suppress" | "severalPeople" | "suppressSeveral", Wording>} */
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
    effect:
      "It is never again blocked automatically. Automatic repair tries its held pairs, or else you can rejoin them.",
  },
  erase: {
    verb: "Erase",
    question: "Erase this person?",
    effect:
      "The whole profile goes, with its links and held pairs. This cannot be undone. A later visit starts a new one.",
  },
  suppress: {
    verb: "Erase and suppress",
    question: "Erase this person, and keep them out?",
    effect:
      "The whole profile goes, and this cannot be undone. Later links to this identifier, and to the profile's logins and emails, are dropped.",
  },
  severalPeople: {
    verb: "Erase them all",
    question: "Erase what may be several people?",
    effect: "Everybody in the profile goes. This cannot be undone.",
  },
  suppressSeveral: {
    verb: "Erase them all",
    question: "Erase what may be several people, and keep them all out?",
    effect:
      "Everybody in the profile goes, and this cannot be undone. Later links to this identifier, and to all their logins and emails, are dropped.",
  },
  unsuppress: {
    verb: "Unsuppress",
    question: "Let this identifier be linked again?",
    effect: "If an erasure keeps it out, later links count again. Nothing that was erased comes back.",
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
 * @param {Options} [options]
 */
export function actionButton(view, op, identifiers, options) {
  return adminButton(view, wordingOf(op, options), identifiers, () => confirmAction(view, op, identifiers, options));
}

/** @param {Op} op @param {Options} options */
function wordingOf(op, { suppress, severalPeople } = {}) {
  if (severalPeople) {
    return suppress ? ACTIONS.suppressSeveral : ACTIONS.severalPeople;
  }
  return ACTIONS[suppress ? "suppress" : op];
}

/** @param {View} view @param {string} identifier */
export function rejoinButton(view, identifier) {
  return adminButton(view, ACTIONS.rejoin, [identifier], () => {
    /** @type {Hold[] | undefined} Kept, so that a second attempt sends and counts the same pairs. */
    let holds;
    ask(view, ACTIONS.rejoin, [identifier], reload, async (id) => {
      holds ??= await leftByBlock(view.tenant, identifier);
      return [await rejoin(view.tenant, identifier, holds, id)];
    });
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
 * @param {Options} options
 */
export function confirmAction(view, op, identifiers, options = {}) {
  const { afterwards = reload, suppress, severalPeople, shown, onErased } = options;
  const erasure = shown && new Erasure(view.tenant, shown);
  const wording = { ...wordingOf(op, options), extent: extentOfAction(view, op, identifiers, shown) };
  const dialog = ask(view, wording, identifiers, afterwards, async (id) => {
    const ts = options.ts === undefined ? undefined : await pastHorizons(view.tenant, identifiers, options.ts);
    const event = { op, id, identifiers, ts, suppress, if_one_person: op === "erase" ? !severalPeople : undefined };
    const result = erasure ? await erasure.send(event) : (await view.tenant.send([event]))[0];
    if (result.reason === "several_people") {
      return [
        notice("warning", "Nothing was erased", "This profile may be several people. Split it first, or confirm."),
        actionButton(view, op, identifiers, { ...options, severalPeople: true, afterwards: () => dialog.close() }),
      ];
    }
    if (result.status !== "refused" && result.removed !== 0) {
      onErased?.();
    }
    const read = () => outcomeOf(view, event, result);
    const [first = ""] = identifiers;
    const mayRejoin =
      op === "unblock" &&
      result.status !== "refused" &&
      !(await view.tenant.isBlocked(first)) &&
      (await needsRejoin(view.tenant, await view.tenant.allHeld(first)));
    // Automatic repair may join a piece to another profile at any time after the split.
    if (op === "unlink" && result.status !== "refused") {
      return [await keptCurrent(read), await undoOfRetraction(view, identifiers)];
    }
    return [await read(), mayRejoin && rejoinButton(view, first)];
  });
}

/** @param {View} view @param {Op} op @param {string[]} identifiers @param {LinkedProfile} [shown] */
function extentOfAction({ tenant }, op, identifiers, shown) {
  if (op === "release") {
    return extentOfRelease(tenant, identifiers);
  }
  return op === "unlink" ? extentOfRetraction(tenant, identifiers) : shown && [extentOf(shown, identifiers)];
}

/** A retracted pair is listed nowhere. @param {View} view @param {string[]} pair */
async function undoOfRetraction(view, pair) {
  const advice = hint("A release links the two, now or later from the Path page.");
  const ts = await timeOfRelease(view).catch(() => undefined);
  return row(advice, ts !== undefined && actionButton(view, "release", pair, { ts, afterwards: () => {} }));
}

/**
 * Ask before offering a release. With the time of the click, it would bring back one who has been erased since.
 * @param {View} view
 */
export async function timeOfRelease(view) {
  const { now, now_unconfirmed } = await view.session.api.ownKey();
  return now_unconfirmed ? undefined : now;
}

/** A notice that is read again for as long as it is shown. @param {() => Promise<Element>} read */
async function keptCurrent(read) {
  const place = html("div", {}, await read());

  async function reread() {
    if (place.isConnected) {
      announce(place, await read());
      setTimeout(reread, REREAD_MS);
    }
  }

  setTimeout(reread, REREAD_MS);
  return place;
}

/**
 * Asks, acts, and shows the outcome.
 * @param {View} view
 * @param {Wording} wording
 * @param {string[]} identifiers
 * @param {() => void} afterwards
 * @param {(eventId: string) => Promise<Child[]>} act
 * @returns {HTMLDialogElement}
 */
function ask(view, { verb, question, effect, extent }, identifiers, afterwards, act) {
  // One ID for all attempts, so that sending again after a lost answer cannot act twice.
  const eventId = `console-${crypto.getRandomValues(new Uint32Array(3)).join("-")}`;
  const outcome = html("div", { class: "stack" });
  const extentShown = html("div", { class: "stack" });
  const close = button("Cancel", () => dialog.close(), { autofocus: true });
  const confirm = button(verb, send, { class: "primary" });
  const dialog = html(
    "dialog",
    { "aria-label": question },
    html("h2", {}, question),
    html("ul", {}, ...identifiers.map((identifier) => html("li", {}, identifierLabel(identifier)))),
    extentShown,
    hint(`In the tenant ${view.tenant.name}. ${effect}`),
    outcome,
    html("div", { class: "row buttons" }, close, confirm),
  );
  let sent = false;
  let sending = false;
  let inDoubt = false;
  let closesWithPage = false;
  const extentRead = showExtent();

  async function showExtent() {
    confirm.ariaDisabled = "true";
    try {
      setChildren(extentShown, ...((await extent) ?? []));
    } catch {
      setChildren(extentShown, hint("Whom this affects could not be read."));
    }
    extentShown.hidden = !extentShown.hasChildNodes();
    confirm.ariaDisabled = null;
  }

  async function send() {
    // A press that came before the extent is no consent to it.
    if (confirm.ariaDisabled && (await extentRead.then(() => !extentShown.hidden || !dialog.open || sending))) {
      return;
    }
    sent = sending = true;
    dialog.setAttribute("closedby", "none");
    confirm.disabled = close.disabled = true;
    try {
      setChildren(outcome, ...(await act(eventId)));
      confirm.remove();
    } catch (error) {
      inDoubt ||= leavesDoubt(error);
      setChildren(outcome, failedWriteNotice(error, inDoubt));
    }
    sending = false;
    dialog.removeAttribute("closedby");
    confirm.disabled = close.disabled = false;
    close.textContent = "Close";
    close.focus();
  }

  dialog.addEventListener("close", () => {
    // A browser that does not know closedby lets Escape through.
    if (sending) {
      dialog.showModal();
      return;
    }
    dialog.remove();
    if (sent && !closesWithPage) {
      (view.left.aborted ? reload : afterwards)();
    }
  });
  view.left.addEventListener("abort", () => {
    if (!sending) {
      closesWithPage = true;
      dialog.close();
    }
  });
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}
