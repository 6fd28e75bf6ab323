import { type Exchange, errorsOf, type History, positionOf, type Question, resultsOf } from "../record/history.js";
import { describeCall } from "./manners.js";
import type { Verdict } from "./verdict.js";

const MOST_LAG_MS = 10_000;

/** Holds each answer's position against those of the calls that had ended before it began. */
export function judgeOrder({ exchanges, log, changes }: History, setbacks: number[], verdict: Verdict): void {
  const answered = exchanges.flatMap((exchange) => {
    const position = positionOf(exchange);
    return position === undefined ? [] : { ...exchange, position };
  });
  const seenBefore = highestBefore(answered);
  const acknowledgedBefore = highestBefore(answered.filter(({ question }) => question.kind === "events"));
  for (const exchange of answered) {
    const { question, reply, position } = exchange;
    const call = `${describeCall(exchange)} shows ${position}`;
    verdict.require("saved", position <= (log.at(-1)?.position ?? 0), () => `${call}, which the log lacks`);
    const errors = errorsOf(exchange);
    const asked = positionsAsked(question);
    const atLeast = Math.max(0, ...asked.map((each = 0, index) => (errors[index] ? 0 : each)));
    const isDefault = asked.includes(undefined);
    const floor = Math.max(
      atLeast,
      isDefault ? seenBefore(reply.began) : acknowledgedBefore(reply.began - MOST_LAG_MS),
    );
    const firstTaken = resultsOf(exchange).find((result) => result.position)?.position;
    const first = firstTaken === undefined ? position : firstTaken - 1;
    verdict.require("fresh", first >= floor, () => `${call}, behind ${floor} (at_least ${asked})`);
    if (!isDefault) {
      verdict.count(`at_least answers with status ${reply.status}`);
    }
  }
  const leaps = setbacks.map((time) => ({ time, ...firstGap(log, seenBefore(time)) }));
  for (const exchange of exchanges) {
    const { question, reply } = exchange;
    judgePositionsAhead(exchange, seenBefore(reply.began), verdict);
    const mayBeGone =
      "after" in question &&
      leaps.some(({ time, from, to }) => time < reply.ended && from < question.after && question.after < to);
    verdict.require("saved", reply.status !== 410 || mayBeGone, () => `${describeCall(exchange)} gave ${reply.text}`);
    if ((question.kind === "log" || question.kind === "changes") && reply.text.endsWith(":[]}\n")) {
      const next = (question.kind === "log" ? log : changes).find(({ position }) => position > question.after);
      const isEnd = !next || next.position > seenBefore(reply.began);
      verdict.require("fresh", isEnd, () => `${question.kind} was empty after ${question.after}, before its end`);
      verdict.count("empty pages");
    }
  }
}

/** The first two entries from this position on that have unused positions between them. */
function firstGap(log: History["log"], start: number): { from: number; to: number } {
  const index = log.findIndex(({ position }, at) => position > start && position > (log[at - 1]?.position ?? 0) + 1);
  return { from: log[index - 1]?.position ?? 0, to: log[index]?.position ?? 0 };
}

/** A position that anybody had been told of is never beyond the end of the log. */
function judgePositionsAhead(exchange: Exchange, known: number, verdict: Verdict): void {
  const { question, reply } = exchange;
  const errors = reply.status === 409 ? [JSON.parse(reply.text).error] : errorsOf(exchange);
  const asked = "after" in question ? [question.after] : positionsAsked(question);
  errors.forEach((error, index) => {
    if (reply.status === 409 || error === "position_ahead") {
      const isAhead = error === "position_ahead" && (asked[index] ?? 0) > known;
      verdict.require(
        "fresh",
        isAhead,
        () => `${describeCall(exchange)} gave ${error} for ${asked[index]} of ${known}`,
      );
      verdict.count("positions ahead");
    }
  });
}

/** The `at_least` of each part of the question. */
function positionsAsked(question: Question): (number | undefined)[] {
  if (question.kind === "resolve-across") {
    return question.lookups.map(({ at_least }) => at_least);
  }
  return ["atLeast" in question ? question.atLeast : undefined];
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
