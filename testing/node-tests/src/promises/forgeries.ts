import type { Topic } from "./judge.js";
import type { Exchange, History } from "./record/history.js";

function editReplies(history: History, kind: Exchange["question"]["kind"], pattern: RegExp, text: string): History {
  const exchanges = history.exchanges.map((exchange) =>
    exchange.question.kind === kind
      ? { ...exchange, reply: { ...exchange.reply, text: exchange.reply.text.replace(pattern, text) } }
      : exchange,
  );
  return { ...history, exchanges };
}

/** Has one page of the log refused, as if it had asked for a position past the end and been told that this was lost. */
function loseWhatNeverWas(history: History): History {
  const page = history.exchanges.find(({ question }) => question.kind === "log") as Exchange;
  const question = { ...page.question, after: Number.MAX_SAFE_INTEGER };
  const reply = { ...page.reply, status: 410, text: '{"error":"gone"}' };
  return { ...history, exchanges: [...history.exchanges, { ...page, question, reply }] };
}

/** Has each automatic retry name a search that came before its cause. */
function searchTooEarly(history: History): History {
  const log = history.log.map((entry) =>
    entry.op === "retry" && entry.id.startsWith("auto-") ? { ...entry, id: "auto-retry-1" } : entry,
  );
  return { ...history, log };
}

/** Ways to falsify a real history. The checker must notice each, under the promise that it breaks. */
export const FORGERIES: [Topic, (history: History) => History][] = [
  ["saved", (history) => ({ ...history, log: history.log.filter((_, index) => index % 500 !== 499) })],
  ["saved", loseWhatNeverWas],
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
  ["prefix", (history) => ({ ...history, changes: history.changes.slice(0, -1) })],
  ["prefix", (history) => editReplies(history, "log", /"ts":\d+/, '"ts":7')],
  ["prefix", (history) => editReplies(history, "tenant", /"first"/, '"any"')],
  [
    "repair",
    (history) => ({
      ...history,
      log: history.log.filter((entry) => entry.op !== "block" || entry.id !== "auto-block"),
    }),
  ],
  ["repair", searchTooEarly],
];
