import { actionButton, confirmAction } from "./actions.js";
import { html, setChildren } from "./dom.js";
import { heldList } from "./held-list.js";
import { quotaNotice } from "./overview-page.js";
import { oneIdentifier } from "./search.js";
import { pagedTable, table } from "./tables.js";
import { shorten, time, trimmed, visible } from "./text.js";
import { badge, card, errorNotice, field, form, hint, input } from "./widgets.js";

/** @import { View } from "./view.js" */

/** @param {View} view */
export async function heldPage(view) {
  const explanation = hint("These were seen together, but the policy did not link them. Other links may join them.");
  return [card("Held pairs", explanation, heldList(view))];
}

/** @param {View} view */
export async function blockedPage(view) {
  // The forms must not show before the page knows which tenant of this name it acts on.
  await view.tenant.summary();
  const isErased = (/** @type {string} */ identifier) => identifier.startsWith("#erased:");
  const list = pagedTable(
    [
      {
        title: "Identifier",
        cell: (identifier) => (isErased(identifier) ? "An erased identifier" : view.link(identifier)),
      },
      {
        title: "",
        look: "actions",
        cell: (identifier) => !isErased(identifier) && actionButton(view, "unblock", [identifier]),
      },
    ],
    async (cursor) => {
      const page = await view.tenant.blocked({ cursor });
      return { rows: page.blocked, cursor: page.cursor };
    },
    "Nothing is blocked.",
  );
  return [
    view.session.mayChange && actionForm(view, "block", "Block", "device:kiosk-7"),
    card(
      "Blocked identifiers",
      hint("These link to nothing. An operator or automatic repair blocked them."),
      list,
      view.session.mayChange && actionForm(view, "unblock", "Unblock", "email:ada@example.com"),
    ),
    view.session.mayChange &&
      card(
        "Suppressed identifiers",
        hint("An erasure can keep identifiers out. They cannot be listed, since only their hashes are kept."),
        actionForm(view, "unsuppress", "Unsuppress", "email:ada@example.com"),
      ),
  ];
}

/**
 * Acts on the one identifier that the entered text stands for.
 * @param {View} view
 * @param {"block" | "unblock" | "unsuppress"} op
 * @param {string} verb
 * @param {string} placeholder
 */
function actionForm(view, op, verb, placeholder) {
  const entered = input({ placeholder });
  const fields = form(verb, submit, field(`Identifier to ${op}`, entered));
  const problem = html("div", { hidden: true });

  async function submit() {
    if (fields.ariaBusy) {
      return;
    }
    fields.ariaBusy = "true";
    setChildren(problem);
    try {
      const identifier = await oneIdentifier(view.tenant, trimmed(entered.value));
      if (!view.left.aborted) {
        confirmAction(view, op, [identifier]);
      }
    } catch (error) {
      setChildren(problem, errorNotice(error));
    }
    problem.hidden = !problem.hasChildNodes();
    fields.ariaBusy = null;
  }

  return html("div", { class: "stack" }, fields, problem);
}

/** @param {View} view */
export async function refusalsPage(view) {
  const [{ refusals }, tenant] = await Promise.all([view.tenant.refusals(), view.tenant.summary()]);
  const list = table(
    [
      { title: "Received (UTC)", look: "time", cell: ({ received_at }) => time(received_at) },
      { title: "Source", cell: ({ source }) => source },
      { title: "Reason", cell: ({ reason }) => badge("warning", reason) },
      { title: "Event ID", cell: ({ id }) => sentText(id ?? "") },
      { title: "Identifier", cell: ({ identifier }) => sentText(identifier ?? "") },
    ],
    refusals,
    "Nothing is listed.",
  );
  const explanation = hint(
    "Refused events, and identifiers left out of Segment events, newest first. ",
    "The list is kept in memory, so a restart empties it. ",
    "Requests that were told to come again, as under a quota, are not in it.",
  );
  return [quotaNotice(tenant), card("Recent refusals", explanation, list)];
}

/** @param {string} text */
function sentText(text) {
  return html("bdi", { title: visible(text) }, shorten(visible(text), 120));
}
