import { actionButton, timeOfRelease } from "./actions.js";
import { go } from "./address.js";
import { html } from "./dom.js";
import { notFoundNotice } from "./profile-page.js";
import { search } from "./search.js";
import { count, time, trimmed } from "./text.js";
import { card, field, form, hint, input, loading, notice, row } from "./widgets.js";

/** @import { View } from "./view.js" */

/** @param {View} view */
export async function pathPage(view) {
  const from = view.query.get("from") ?? "";
  const to = view.query.get("to") ?? "";
  const via = view.query.get("via");
  const fromInput = input({ value: from, placeholder: "login:ada" });
  const toInput = input({ value: to, placeholder: "cookie:c1" });
  const find = () => go(view.address("path", { from: fromInput.value, to: toInput.value }));
  return [
    form("Find path", find, field("From", fromInput), field("To", toInput)),
    from && to ? loading(chain(view, from, to, via)) : hint("Shows why two identifiers are the same person."),
  ];
}

/**
 * The identifier that a field stands for, or a notice with the others that it may mean.
 * @param {View} view
 * @param {string} typed
 * @param {(other: string) => Record<string, string>} queryWith
 */
async function end(view, typed, queryWith) {
  try {
    return (await search(view.tenant, trimmed(typed))).identifier;
  } catch (error) {
    return notFoundNotice(error, (other) => view.address("path", queryWith(other)));
  }
}

/**
 * A shortest chain that ends with the link between two identifiers, or undefined if they are not linked.
 * @param {View} view
 * @param {string} from
 * @param {string} one
 * @param {string} other
 */
async function chainToLink({ tenant }, from, one, other) {
  const [toOne, toOther, between] = await Promise.all([
    tenant.explain(from, one),
    tenant.explain(from, other),
    tenant.explain(one, other),
  ]);
  const [near, last] = toOne.links.length <= toOther.links.length ? [toOne, other] : [toOther, one];
  return near.path && between.links.length === 1
    ? { path: [...near.path, last], links: [...near.links, ...between.links], as_of: near.as_of }
    : undefined;
}

/**
 * @param {View} view
 * @param {string} typedFrom
 * @param {string} typedTo
 * @param {string | null} via the other end of a link of the second
 */
async function chain(view, typedFrom, typedTo, via) {
  const ts = await timeOfRelease(view);
  const from = await end(view, typedFrom, (other) => ({ from: other, to: typedTo }));
  const to = await end(view, typedTo, (other) => ({ from: typedFrom, to: other }));
  if (typeof from !== "string" || typeof to !== "string") {
    return [from, to].filter((found) => typeof found !== "string");
  }
  const toLink = via ? await chainToLink(view, from, via, to) : undefined;
  const { path, links, as_of } = toLink ?? (await view.tenant.explain(from, to));
  if (path === null) {
    const release = actionButton(view, "release", [from, to], { ts });
    return [
      notice("neutral", "Not the same person", `No chain of links joins these two, as of position ${as_of}.`),
      release && row(hint("If they are one person, a release links them, even after a retraction."), release),
    ];
  }
  const steps = path.map((identifier, index) => {
    const next = links[index];
    const link =
      next && html("div", { class: "row step" }, `Last seen ${time(next.ts)}`, actionButton(view, "unlink", next.pair));
    return html("li", {}, view.link(identifier), link);
  });
  const summary = hint(
    `${count(links.length, "link")}, as of position ${as_of}. Times are UTC. There may be other chains.`,
  );
  return [
    via && !toLink && notice("warning", "That link is gone"),
    card(toLink ? "Shortest chain to the link" : "Shortest chain", summary, html("ol", { class: "chain" }, ...steps)),
  ];
}
