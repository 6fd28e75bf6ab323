import { html, svg } from "./dom.js";
import { arrange, placeLabel } from "./layout.js";
import { shorten, splitIdentifier, time, visible } from "./text.js";
import { hint } from "./widgets.js";

/**
 * @import { Link } from "./api.js"
 * @import { Box } from "./layout.js"
 * @typedef {Box & {identifier: string, type: string, value: string}} Vertex
 * @typedef {{ends: [Vertex, Vertex], line: SVGElement, label: SVGElement, fits: boolean}} Edge
 */

const MOST_CHARACTERS = 22;
/** Of the monospaced font in graph.css. */
const CHARACTER_WIDTH = 7.9;
const WIDE = /[\u1100-\u115F\u2E80-\uD7FF\uF900-\uFAFF\uFE30-\uFF60\u{10000}-\u{10FFFF}\p{Emoji_Presentation}]/gu;
const PADDING = 12;
const LABEL_SIZE = { width: 114, height: 18 };
/** Below this the text is too small, so the drawing scrolls instead. */
const SMALLEST_SCALE = 0.72;

/**
 * @param {string[]} identifiers the first is the one that was looked up
 * @param {Link[]} links among those identifiers
 * @param {(identifier: string) => string} addressOf
 */
export function drawGraph(identifiers, links, addressOf) {
  const vertices = identifiers.map(newVertex);
  const joins = links.map(({ pair, ts }) => {
    const ends = /** @type {[Vertex, Vertex]} */ (vertices.filter((vertex) => pair.includes(vertex.identifier)));
    return { ends, ts };
  });
  arrange(
    vertices,
    joins.map(({ ends }) => ends),
  );

  /** @type {Box[]} */
  const taken = [...vertices];
  const dense = links.length > 3 * vertices.length;
  const edges = joins.map(({ ends, ts }) => drawEdge(ends, ts, taken));
  const crowded = edges.filter(({ fits }) => dense || !fits);
  for (const { label } of crowded) {
    label.classList.add("crowded");
  }
  const drawing = canvasAround(taken);
  drawing.classList.toggle("dense", dense);
  const boxes = vertices.map((vertex, index) => {
    const box = drawVertex(vertex, addressOf(vertex.identifier), index === 0);
    for (const event of ["pointerenter", "focus"]) {
      box.addEventListener(event, () => pickOut(drawing, edges, vertex));
    }
    for (const event of ["pointerleave", "blur"]) {
      box.addEventListener(event, () => pickOut(drawing, edges, undefined));
    }
    return box;
  });
  drawing.append(...edges.map(({ line }) => line), ...boxes, ...edges.map(({ label }) => label));
  const note = crowded.length > 0 && hint("Times with no room appear when you point at either end of their link.");
  return html("div", { class: "scrolls" }, note, drawing);
}

/** @param {string} identifier @returns {Vertex} */
function newVertex(identifier) {
  const whole = splitIdentifier(visible(identifier));
  const type = shorten(whole.type, MOST_CHARACTERS);
  let characters = MOST_CHARACTERS;
  while (characters > 3 && widthOf(shorten(whole.value, characters)) > MOST_CHARACTERS * CHARACTER_WIDTH) {
    characters--;
  }
  const value = shorten(whole.value, characters);
  const width = Math.max(widthOf(type), widthOf(value), 6 * CHARACTER_WIDTH) + 2 * PADDING;
  return { identifier, type, value, x: 0, y: 0, width, height: 44 };
}

/** Chinese, Japanese and Korean characters and emoji take up to two columns, even in this font. @param {string} text */
function widthOf(text) {
  return ([...text].length + (text.match(WIDE)?.length ?? 0)) * CHARACTER_WIDTH;
}

/** @param {Box[]} boxes */
function canvasAround(boxes) {
  const left = Math.min(...boxes.map((box) => box.x - box.width / 2)) - PADDING;
  const top = Math.min(...boxes.map((box) => box.y - box.height / 2)) - PADDING;
  const width = Math.max(...boxes.map((box) => box.x + box.width / 2)) + PADDING - left;
  const height = Math.max(...boxes.map((box) => box.y + box.height / 2)) + PADDING - top;
  const canvas = svg("svg", { class: "graph", viewBox: `${left} ${top} ${width} ${height}`, width });
  canvas.style.minWidth = `${width * SMALLEST_SCALE}px`;
  return canvas;
}

/** @param {Vertex} vertex @param {string} address @param {boolean} isSubject */
function drawVertex(vertex, address, isSubject) {
  const name = visible(vertex.identifier);
  const middle = { x: "50%", "text-anchor": "middle" };
  return svg(
    "a",
    {
      href: address,
      class: "vertex",
      "data-type": vertex.type,
      "aria-label": name,
      "aria-current": isSubject && "true",
    },
    svg("title", {}, name),
    svg("rect", { ...cornerOf(vertex), rx: 9 }),
    // An inner drawing clips glyphs that are wider or taller than expected.
    svg(
      "svg",
      cornerOf(vertex),
      svg("text", { ...middle, y: 17, class: "type" }, vertex.type),
      svg("text", { ...middle, y: 34 }, vertex.value),
    ),
  );
}

/** @param {[Vertex, Vertex]} ends @param {number | null} ts @param {Box[]} taken gains the label @returns {Edge} */
function drawEdge(ends, ts, taken) {
  const [from, to] = ends;
  const { box, fits } = placeLabel(ends, LABEL_SIZE, taken);
  if (fits) {
    taken.push(box);
  }
  const line = svg("line", { class: "edge", x1: from.x, y1: from.y, x2: to.x, y2: to.y });
  const label = svg(
    "g",
    { class: "edge label" },
    svg("rect", { ...cornerOf(box), rx: 9 }),
    svg("text", { x: box.x, y: box.y + 4, "text-anchor": "middle" }, time(ts, "minute")),
  );
  return { ends, line, label, fits };
}

/** @param {SVGElement} drawing @param {Edge[]} edges @param {Vertex | undefined} vertex */
function pickOut(drawing, edges, vertex) {
  drawing.classList.toggle("picking", vertex !== undefined);
  for (const { ends, line, label } of edges) {
    const picked = ends.some((end) => end === vertex);
    line.classList.toggle("picked", picked);
    label.classList.toggle("picked", picked);
  }
}

/** @param {Box} box */
function cornerOf({ x, y, width, height }) {
  return { x: x - width / 2, y: y - height / 2, width, height };
}
