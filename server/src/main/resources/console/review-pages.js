import { actionButton, confirmAction } from "./actions.js";
import { html, setChildren } from "./dom.js";
import { heldList } from "./held-list.js";
import { identifierToBlock } from "./search.js";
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
  const entered = input({ placeholder: "device:kiosk-7" });
  const problem = html("div");
  const suppressed = input({ placeholder: "email:ada@example.com" });
  const unsuppress = () => confirmAction(view, "unsuppress", [trimmed(suppressed.value)]);

  async function block() {
    if (problem.ariaBusy) {
      return;
    }
    problem.ariaBusy = "true";
    setChildren(problem);
    try {
      const identifier = await identifierToBlock(view.tenant, trimmed(entered.value));
      if (!view.left.aborted) {
        confirmAction(view, "block", [identifier]);
      }
    } catch (error) {
      setChildren(problem, errorNotice(error));
    }
    problem.ariaBusy = null;
  }

  const list = pagedTable(
    [
      { title: "Identifier", cell: (identifier) => view.link(identifier) },
      { title: "", look: "actions", cell: (identifier) => actionButton(view, "unblock", [identifier]) },
    ],
    async (cursor) => {
      const page = await view.tenant.blocked({ cursor });
      return { rows: page.blocked, cursor: page.cursor };
    },
    "Nothing is blocked.",
  );
  return [
    view.session.mayChange && form("Block", block, field("Identifier to block", entered)),
    problem,
    card("Blocked identifiers", hint("These link to nothing. An operator or automatic repair blocked them."), list),
    view.session.mayChange &&
      card(
        "Suppressed identifiers",
        hint("An erasure can keep identifiers out. They cannot be listed, since only their hashes are kept."),
        form("Unsuppress", unsuppress, field("Identifier to unsuppress", suppressed)),
      ),
  ];
}

/** @param {View} view */
export async function refusalsPage(view) {
  const { refusals } = await view.tenant.refusals();
  const list = table(
    [
      { title: "Received (UTC)", look: "time", cell: ({ received_at }) => time(received_at) },
      { title: "Source", cell: ({ source }) => source },
      { title: "Reason", cell: ({ reason }) => badge("warning", reason) },
      { title: "Event ID", cell: ({ id }) => sentText(id ?? "") },
      { title: "Identifier", cell: ({ identifier }) => sentText(identifier ?? "") },
    ],
    refusals,
    "Nothing is listed. The list is kept in memory, so a restart empties it.",
  );
  return [
    card("Recent refusals", hint("Refused events, and identifiers left out of Segment events. Newest first."), list),
  ];
}

/** @param {string} text */
function sentText(text) {
  return html("bdi", { title: visible(text) }, shorten(visible(text), 120));
}
