import { html, setChildren } from "./dom.js";
import { button, errorNotice, hint } from "./widgets.js";

/** @import { Child } from "./dom.js" */

/**
 * @template Row
 * @typedef {{title: string, cell: (row: Row) => Child, look?: "number" | "time" | "actions"}} Column
 */

/**
 * @template Row
 * @typedef {(cursor: string | undefined) => Promise<{rows: Row[], cursor: string | null}>} Pages
 */

const ROWS_AT_ONCE = 50;

/**
 * @template Row
 * @param {Column<Row>[]} columns
 * @param {Row[]} rows
 * @param {string} ifEmpty
 */
export function table(columns, rows, ifEmpty) {
  if (rows.length === 0) {
    return hint(ifEmpty);
  }
  const titles = columns.map(({ title, look }) => html("th", { scope: "col", class: look }, title));
  const lines = rows.map((row) =>
    html(
      "tr",
      {},
      ...columns.map(({ title, cell, look }) => html("td", { class: look, "data-title": title }, cell(row))),
    ),
  );
  const head = html("thead", {}, html("tr", {}, ...titles));
  return html("div", { class: "scrolls" }, html("table", {}, head, html("tbody", {}, ...lines)));
}

/**
 * A table that grows on request.
 * @template Row
 * @param {Column<Row>[]} columns
 * @param {Pages<Row>} pages
 * @param {string} ifEmpty
 */
export function pagedTable(columns, pages, ifEmpty) {
  /** @type {Row[]} */
  const rows = [];
  /** @type {string | null | undefined} */
  let cursor;
  const shown = html("div", {}, hint("Loading…"));
  const problem = html("div");
  const more = button("Show more", showMore, { hidden: true });
  const whole = html("div", { class: "stack" }, shown, problem, more);

  async function showMore() {
    if (whole.ariaBusy) {
      return;
    }
    whole.ariaBusy = "true";
    try {
      // The API may give empty pages before the end.
      for (const before = rows.length; rows.length === before && cursor !== null; ) {
        const page = await pages(cursor);
        rows.push(...page.rows);
        cursor = page.cursor;
      }
      setChildren(shown, table(columns, rows, ifEmpty));
      setChildren(problem);
    } catch (error) {
      setChildren(problem, errorNotice(error));
    }
    shown.hidden = rows.length === 0 && cursor !== null;
    hideMore(more, cursor === null, shown);
    whole.ariaBusy = null;
  }

  void showMore();
  return whole;
}

/**
 * @template Row
 * @param {Row[]} rows
 * @returns {Pages<Row>}
 */
export function pagesOf(rows) {
  return async (cursor) => {
    const start = Number(cursor ?? 0);
    const end = start + ROWS_AT_ONCE;
    return { rows: rows.slice(start, end), cursor: end < rows.length ? String(end) : null };
  };
}

/**
 * A hidden button would drop the keyboard's place.
 * @param {HTMLElement} more
 * @param {boolean} isHidden
 * @param {HTMLElement} list
 */
export function hideMore(more, isHidden, list) {
  if (isHidden && document.activeElement === more) {
    /** @type {HTMLElement | null} */
    const last = list.querySelector("tbody tr:last-child a");
    list.tabIndex = -1;
    (last ?? list).focus({ preventScroll: true });
  }
  more.hidden = isHidden;
}
