import { html } from "./dom.js";
import UPlot from "./uplot.js";

/**
 * @import { Child } from "./dom.js"
 * @typedef {{label: Child, value: number, text: string, tone?: string}} Bar
 */

const HEIGHT = 150;
const SECONDS_MIN = 60;
const SECONDS_MAX = 600;
const DECADES = [0.1, 1, 10, 100, 1000, 10_000];
const SHORT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** Lines over the last minutes. The legend has the newest values, or those under the pointer. */
export class TimePlot {
  element = html("div", { class: "plot" });
  /** @type {[number[], ...(number | null)[][]]} */
  #data;
  #plot;

  /** @param {string[]} labels @param {boolean} isLatency which has spikes @param {AbortSignal} left */
  constructor(labels, isLatency, left) {
    const unit = isLatency ? " ms" : "";
    this.#data = [[], ...labels.map(() => [])];
    /** A canvas knows no variables, and the scheme may change. @param {string} name */
    const colour = (name) => () => {
      this.element.style.outlineColor = `var(${name})`;
      return getComputedStyle(this.element).outlineColor;
    };
    const lines = { stroke: colour("--line"), width: 1 };
    const axis = { stroke: colour("--faint"), grid: lines, ticks: lines };
    /** @param {number} seconds */
    const clock = (seconds) => new Date(seconds * 1000).toISOString().slice(11, 19);
    /** @param {number} series @param {(value: number) => string} format @returns {UPlot.Series.Value} */
    const legend = (series, format) => (_plot, pointed, _series, index) => {
      const value = index === null ? this.#data[series]?.at(-1) : pointed;
      return typeof value === "number" ? format(value) : "–";
    };
    this.#plot = new UPlot(
      {
        width: 1,
        height: HEIGHT,
        legend: { markers: { stroke: () => "transparent", fill: (_, series) => `var(--series-${series - 1})` } },
        cursor: { y: false, drag: { x: false, y: false } },
        scales: {
          x: { range: (_, first, last) => (last ? [Math.min(first, last - SECONDS_MIN), last] : [null, null]) },
          y: isLatency
            ? { distr: 3, range: (_, _least, most) => [0.1, 10 ** Math.ceil(Math.log10(Math.max(most ?? 0, 10)))] }
            : { range: (_, _least, most) => [0, most > 0 ? most * 1.1 : 1] },
        },
        axes: [
          { ...axis, size: 30, space: 90, values: (_, ticks) => ticks.map(clock) },
          {
            ...axis,
            size: 48,
            ...(isLatency && {
              splits: (_, _axis, _least, most) => DECADES.filter((tick) => tick <= most),
              filter: (_, ticks) => ticks,
            }),
            values: (_, ticks) => ticks.map((tick) => SHORT.format(tick)),
          },
        ],
        series: [
          { label: "UTC", value: legend(0, clock) },
          ...labels.map((label, index) => ({
            label,
            stroke: colour(`--series-${index}`),
            width: 1.5,
            points: { show: false },
            value: legend(index + 1, (value) => `${SHORT.format(value)}${unit}`),
          })),
        ],
      },
      this.#data,
      this.element,
    );
    const resizing = new ResizeObserver(() => this.#plot.setSize({ width: this.element.clientWidth, height: HEIGHT }));
    resizing.observe(this.element);
    left.addEventListener("abort", () => {
      resizing.disconnect();
      this.#plot.destroy();
    });
  }

  /** @param {(number | null)[]} values one for each line, with null for a gap */
  add(values) {
    const [times, ...lines] = this.#data;
    const now = Math.max(Date.now() / 1000, times.at(-1) ?? 0);
    const old = times.filter((time) => time < now - SECONDS_MAX).length;
    this.#data = [[...times.slice(old), now], ...lines.map((line, i) => [...line.slice(old), values[i] ?? null])];
    this.#plot.setData(this.#data);
  }
}

/** Bars from 0 to the largest, or to a given end. @param {Bar[]} rows @param {number} [end] */
export function bars(rows, end = Math.max(...rows.map(({ value }) => value))) {
  return html(
    "ul",
    { class: "bars" },
    ...rows.map(({ label, value, text, tone }) => {
      const bar = html("span", { class: tone });
      bar.style.width = `${Math.min(100, (100 * value) / end)}%`;
      const track = html("span", { class: "track", "aria-hidden": "true" }, value > 0 && bar);
      return html("li", {}, html("span", {}, label), track, html("span", { class: "number" }, text));
    }),
  );
}
