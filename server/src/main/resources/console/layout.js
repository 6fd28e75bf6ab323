// Places a small connected graph. Nothing is random, so a profile looks the same each time.

/**
 * @typedef {{x: number, y: number}} Point
 * @typedef {Point & {width: number, height: number}} Box a size around a centre
 */

/** One link's length in pixels. Boxes are wide and flat, so the drawing is too. */
const LINK_LENGTH = { x: 300, y: 135 };
const PAGE_WIDTH = 1000;
const GAP = 22;
const ROUNDS = 150;
/** Where along its link a label may sit, best first. */
const LABEL_SPOTS = [0.5, 0.42, 0.58, 0.34, 0.66, 0.27, 0.73, 0.2, 0.8];

/**
 * Moves the boxes so that distances follow hops and none overlap.
 * @param {Box[]} boxes
 * @param {[Box, Box][]} links
 */
export function arrange(boxes, links) {
  const hops = new Map(boxes.map((box) => [box, hopsFrom(box, links)]));
  boxes.forEach((box, index) => {
    const angle = (2 * Math.PI * index) / boxes.length;
    const radius = hops.get(box)?.get(boxes[0] ?? box) ?? 1;
    Object.assign(box, { x: radius * Math.cos(angle), y: radius * Math.sin(angle) });
  });
  for (let round = 0; round < ROUNDS; round++) {
    for (const [box, wanted] of hops) {
      relax(box, wanted);
    }
  }
  layFlat(boxes);
  // More links need more room for their times, as far as the page has it.
  const room = PAGE_WIDTH / (extent(boxes, "x") * LINK_LENGTH.x);
  const zoom = Math.max(1, Math.min(Math.sqrt(links.length / 7), room));
  for (const box of boxes) {
    Object.assign(box, { x: box.x * LINK_LENGTH.x * zoom, y: box.y * LINK_LENGTH.y * zoom });
  }
  for (let round = 0; round < ROUNDS; round++) {
    separate(boxes);
  }
}

/**
 * Finds a place along a link for its label, clear of all that is taken.
 * @param {[Point, Point]} ends
 * @param {{width: number, height: number}} size
 * @param {Box[]} taken
 */
export function placeLabel([from, to], size, taken) {
  /** @param {number} share @returns {Box} */
  const at = (share) => ({ ...size, x: from.x + (to.x - from.x) * share, y: from.y + (to.y - from.y) * share });
  const free = LABEL_SPOTS.map(at).find((spot) => taken.every((box) => !overlap(spot, box, 2)));
  return { box: free ?? at(0.5), fits: free !== undefined };
}

/** @param {Box} start @param {[Box, Box][]} links */
function hopsFrom(start, links) {
  const hops = new Map([[start, 0]]);
  // A Map's iterator also visits what is added meanwhile, which makes this a breadth-first search.
  for (const [box, distance] of hops) {
    for (const neighbour of links.filter((link) => link.includes(box)).flat()) {
      if (!hops.has(neighbour)) {
        hops.set(neighbour, distance + 1);
      }
    }
  }
  hops.delete(start);
  return hops;
}

/**
 * One step of stress majorisation: go to the mean of where each other point wants this one.
 * @param {Point} point
 * @param {Map<Point, number>} wanted
 */
function relax(point, wanted) {
  const sum = { x: 0, y: 0, weight: 0 };
  for (const [other, hops] of wanted) {
    const weight = 1 / hops ** 2;
    const scale = hops / (Math.hypot(point.x - other.x, point.y - other.y) || 1);
    sum.x += weight * (other.x + (point.x - other.x) * scale);
    sum.y += weight * (other.y + (point.y - other.y) * scale);
    sum.weight += weight;
  }
  if (sum.weight > 0) {
    Object.assign(point, { x: sum.x / sum.weight, y: sum.y / sum.weight });
  }
}

/** Turns the drawing to be as low as it can without growing wider than the page. @param {Point[]} points */
function layFlat(points) {
  let best = { points, cost: Number.POSITIVE_INFINITY };
  for (let angle = 0; angle < Math.PI; angle += Math.PI / 36) {
    const [cos, sin] = [Math.cos(angle), Math.sin(angle)];
    const turned = points.map(({ x, y }) => ({ x: x * cos - y * sin, y: x * sin + y * cos }));
    const cost = extent(turned, "y") + 10 * Math.max(0, extent(turned, "x") - PAGE_WIDTH / LINK_LENGTH.x);
    if (cost < best.cost) {
      best = { points: turned, cost };
    }
  }
  points.forEach((point, index) => {
    Object.assign(point, best.points[index]);
  });
}

/** @param {Point[]} points @param {"x" | "y"} axis */
function extent(points, axis) {
  const values = points.map((point) => point[axis]);
  return Math.max(...values) - Math.min(...values);
}

/** Pushes overlapping boxes apart, the shorter way. @param {Box[]} boxes */
function separate(boxes) {
  boxes.forEach((a, index) => {
    for (const b of boxes.slice(index + 1)) {
      const depth = overlap(a, b, GAP);
      if (depth) {
        const axis = depth.x < depth.y ? "x" : "y";
        const push = ((a[axis] < b[axis] ? 1 : -1) * depth[axis]) / 2;
        a[axis] -= push;
        b[axis] += push;
      }
    }
  });
}

/**
 * How far two boxes, with a gap between them, reach into each other.
 * @param {Box} a
 * @param {Box} b
 * @param {number} gap
 */
function overlap(a, b, gap) {
  const x = (a.width + b.width) / 2 + gap - Math.abs(a.x - b.x);
  const y = (a.height + b.height) / 2 + gap - Math.abs(a.y - b.y);
  return x > 0 && y > 0 ? { x, y } : undefined;
}
