import assert from "node:assert/strict";
import type { Exchange, History } from "../record/history.js";
import { unveil } from "./forgetting.js";
import { judge } from "./judge.js";
import type { Pauses } from "./manners.js";
import { type Topic, Verdict } from "./verdict.js";

type Forgery = [Topic, (history: History) => History];

function editReplies(history: History, kind: Exchange["question"]["kind"], pattern: RegExp, text: string): History {
  const exchanges = history.exchanges.map((exchange) =>
    exchange.question.kind === kind
      ? { ...exchange, reply: { ...exchange.reply, text: exchange.reply.text.replace(pattern, text) } }
      : exchange,
  );
  return { ...history, exchanges };
}

/** Ways to falsify a real history. The judge must notice each, under the promise that it breaks. */
export const FORGERIES: Forgery[] = [
  ["saved", (history) => ({ ...history, log: history.log.filter((_, index) => index % 500 !== 499) })],
  ["once", (history) => editReplies(history, "events", /"duplicate"/, '"applied"')],
  ["prefix", (history) => editReplies(history, "resolve", /"version":\d+/, '"version":1')],
  ["fresh", (history) => editReplies(history, "explain", /"as_of":\d+/, '"as_of":1')],
  ["prefix", (history) => editReplies(history, "resolve-across", /"size":\d+/, '"size":0')],
  ["fresh", (history) => editReplies(history, "resolve-across", /"as_of":\d+/, '"as_of":1')],
  ["fresh", (history) => editReplies(history, "resolve-across", /null/, '{"error":"position_ahead"}')],
  [
    "once",
    (history) =>
      editReplies(history, "events", /"status":"applied","position":\d+}/, '"status":"retry","reason":"overloaded"}'),
  ],
  ["explicit", (history) => editReplies(history, "events", /"retry":0/, '"retry":1')],
  ["explicit", (history) => editReplies(history, "events", /"saved"/, '"held"')],
  ["stable", (history) => editReplies(history, "profile", /"redirected_from"/, '"other"')],
  ["explicit", (history) => ({ ...history, held: history.held.slice(1) })],
  [
    "repair",
    (history) => ({
      ...history,
      log: history.log.filter((entry) => entry.op !== "block" || entry.id !== "auto-block"),
    }),
  ],
];

function editFeed(history: History, feed: "log" | "changes", pattern: RegExp, text: string): History {
  return { ...history, [feed]: JSON.parse(JSON.stringify(history[feed]).replace(pattern, text)) };
}

/** Answers 410 to reads of the log, as if they had asked for that position. */
function goneAfter(history: History, after: number): History {
  const exchanges = history.exchanges.map(({ node, question, reply }) =>
    question.kind === "log"
      ? { node, question: { ...question, after }, reply: { ...reply, status: 410 } }
      : { node, question, reply },
  );
  return { ...history, exchanges };
}

export const FORGERIES_OF_FORGETTING: Forgery[] = [
  ["explicit", (history) => editReplies(history, "events", /"status":"erased"/, '"status":"applied"')],
  ["forgetting", (history) => editFeed(history, "log", /"expire_after_days":\{[^}]*\}/g, '"expire_after_days":{}')],
  ["forgetting", (history) => ({ ...history, log: unveil(history).map((entry) => ({ ...entry, veiled: [] })) })],
  ["stable", (history) => editFeed(history, "changes", /"redirects":\{[^}]*\}/g, '"redirects":{}')],
  ["stable", (history) => editReplies(history, "export", /"former_ids":\[[^\]]*\]/g, '"former_ids":[]')],
  ["history", (history) => editFeed(history, "log", /"linked":/g, '"other":')],
  ["history", (history) => ({ ...history, effective: history.effective.slice(0, -50) })],
  ["prefix", (history) => editReplies(history, "changes", /"as_of":\d+/, '"as_of":1000000')],
  ["saved", (history) => goneAfter(history, 1_000_000_000)],
];

export function assertForgeriesAreNoticed(forgeries: Forgery[], history: History | undefined, pauses: Pauses): void {
  assert.ok(history);
  for (const [topic, forge] of forgeries) {
    const verdict = new Verdict();
    judge(forge(history), pauses, verdict);
    assert.ok(
      verdict.findings.some((finding) => finding.topic === topic),
      `${topic}: ${forge}`,
    );
  }
}
