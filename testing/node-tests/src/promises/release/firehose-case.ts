import { mayRetry } from "../http.js";
import { times } from "../random.js";
import { type Case, Findings } from "./findings.js";
import type { FirehoseRecord, Gush } from "./firehose.js";

const ANSWER_WITHIN_MS = 8000;

function judge({ gushes, logged, pauses }: FirehoseRecord): Findings {
  const found = new Findings();
  const places = new Float64Array(1 + gushes.reduce((sum, { events }) => sum + events, 0));
  for (const [number, position] of logged) {
    found.require("once in the log", places[number] === 0, () => ({ number, position }));
    places[number] = position;
  }
  for (const gush of gushes) {
    const { first, events, status, positions, began, ended, node } = gush;
    const saved = times(events, (index) => places[first + index] ?? 0);
    const evidence = () => ({ ...gush, positions: positions.slice(0, 3), saved: saved.filter(Boolean).length });
    found.count(`requests with status ${status}`);
    if (status === 200) {
      const isSaved = saved.every((position, index) => position === positions[index]);
      found.require("acknowledged is saved", isSaved, evidence);
    } else if (status === 429) {
      found.require("a 429 saves nothing", !saved.some(Boolean), evidence);
    } else if (saved.some(Boolean)) {
      found.count("unanswered requests that were saved");
    }
    const isPrefix = saved.every((at, index) => !at || index === 0 || (saved[index - 1] || at) < at);
    found.require("saved in order", isPrefix, evidence);
    const isRefusal = mayRetry({ status, text: "", headers: {}, began, ended }) && gush.hasRetryAfter;
    found.require("an explicit status", status === 200 || status === 0 || isRefusal, evidence);
    const wasPaused = pauses.some((pause) => pause.node === node && pause.began < ended && pause.ended > began);
    found.require("within 8 seconds", wasPaused || ended - began <= ANSWER_WITHIN_MS, evidence);
  }
  return found;
}

function editAnswered(change: Partial<Gush>): (record: FirehoseRecord) => FirehoseRecord {
  return (record) => ({
    ...record,
    gushes: record.gushes.map((gush) => (gush.status === 200 ? { ...gush, ...change } : gush)),
  });
}

export function firehoseCase(record: FirehoseRecord, mustOccur: string[]): Case<FirehoseRecord> {
  return {
    name: "firehose",
    record,
    judge,
    forgeries: [
      ["acknowledged is saved", (real) => ({ ...real, logged: real.logged.filter((_, index) => index % 9999 > 0) })],
      ["once in the log", (real) => ({ ...real, logged: [...real.logged, ...real.logged.slice(-1)] })],
      ["saved in order", (real) => ({ ...real, logged: real.logged.map(([number, at]) => [number, -at]) })],
      ["a 429 saves nothing", editAnswered({ status: 429 })],
      ["an explicit status", editAnswered({ status: 500 })],
      ["within 8 seconds", editAnswered({ began: -ANSWER_WITHIN_MS, node: -1 })],
    ],
    mustOccur: ["acknowledged is saved", ...mustOccur],
  };
}
