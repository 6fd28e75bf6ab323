import { type Exchange, type History, positionOf } from "../record/history.js";
import type { Verdict } from "./verdict.js";

const MOST_LAG_MS = 10_000;
const MOST_ANSWER_MS = 8_000;

export type Pauses = readonly { node: number; began: number; ended: number }[];

/** Holds each answer's position against those of the calls that had ended before it began. */
export function judgeOrder({ exchanges, log, changes }: History, verdict: Verdict): void {
  const answered = exchanges.flatMap((exchange) => {
    const position = positionOf(exchange);
    return position === undefined ? [] : { ...exchange, position };
  });
  const seenBefore = highestBefore(answered);
  const acknowledgedBefore = highestBefore(answered.filter(({ question }) => question.kind === "events"));
  for (const { node, question, reply, position } of answered) {
    const call = `${question.kind} on node ${node} at ${Math.round(reply.began)} ms shows ${position}`;
    verdict.require("saved", position <= (log.at(-1)?.position ?? 0), () => `${call}, which the log lacks`);
    const atLeast = "atLeast" in question ? question.atLeast : undefined;
    const floor =
      atLeast === undefined
        ? seenBefore(reply.began)
        : Math.max(atLeast, acknowledgedBefore(reply.began - MOST_LAG_MS));
    const first = question.kind === "events" ? JSON.parse(reply.text).results[0].position - 1 : position;
    verdict.require("fresh", first >= floor, () => `${call}, behind ${floor} (at_least ${atLeast})`);
  }
  for (const { question, reply } of exchanges) {
    if ((question.kind === "log" || question.kind === "changes") && reply.text.endsWith(":[]}\n")) {
      const next = (question.kind === "log" ? log : changes).find(({ position }) => position > question.after);
      const isEnd = !next || next.position > seenBefore(reply.began);
      verdict.require("fresh", isEnd, () => `${question.kind} was empty after ${question.after}, before its end`);
      verdict.count("empty pages");
    }
  }
}

/** Faults may cost a 429 or 503, or a connection, and nothing else. */
export function judgeManners({ exchanges }: History, pauses: Pauses, verdict: Verdict): void {
  for (const { node, question, reply } of exchanges) {
    const call = `${question.kind} on node ${node} at ${Math.round(reply.began)} ms gave ${reply.status}`;
    const isRefusal = reply.status === 429 || reply.status === 503;
    const isUnknown = reply.status === 404 && reply.text.includes('"as_of"');
    const isAllowed = reply.status === 200 || reply.status === 0 || isRefusal || isUnknown;
    verdict.require("explicit", isAllowed, () => `${call}: ${reply.text}`);
    verdict.require("explicit", !isRefusal || "retry-after" in reply.headers, () => `${call} without Retry-After`);
    const wasPaused = pauses.some(
      (pause) => pause.node === node && pause.began < reply.ended && pause.ended > reply.began,
    );
    const millis = Math.round(reply.ended - reply.began);
    const isTimely = millis <= MOST_ANSWER_MS || wasPaused || question.kind === "export";
    verdict.require("timing", isTimely, () => `${call} after ${millis} ms`);
    verdict.count(`answers with status ${reply.status}`);
  }
}

function highestBefore(answered: (Exchange & { position: number })[]): (time: number) => number {
  let highest = 0;
  const steps = answered
    .toSorted((a, b) => a.reply.ended - b.reply.ended)
    .map(({ reply, position }) => {
      highest = Math.max(highest, position);
      return { time: reply.ended, highest };
    });
  return (time) => {
    let [low, high] = [0, steps.length];
    while (low < high) {
      const middle = (low + high) >> 1;
      [low, high] = (steps[middle]?.time ?? time) < time ? [middle + 1, high] : [low, middle];
    }
    return steps[low - 1]?.highest ?? 0;
  };
}
