import { isDeepStrictEqual } from "node:util";
import { type Event, isEvent, type LogEntry } from "../api.js";
import { normalise, strongestFirst } from "../model/identifiers.js";
import { changed, DEFAULT_POLICY, policyOf } from "../model/policy.js";
import { type Exchange, type History, isValid, pageOf, positionOf, resultsOf, type Write } from "../record/history.js";
import { isOfTorrent } from "../record/torrent.js";
import { PLACEHOLDER, SERIAL } from "../record/traffic.js";
import { isForgotten } from "./forgetting.js";
import { describeCall, isPassingTrouble } from "./manners.js";
import { isAutomatic } from "./repair.js";
import type { Verdict } from "./verdict.js";

/** The log must hold all that was acknowledged, and nothing that was not sent or was turned away. */
export function judgeDelivery(history: History, verdict: Verdict): void {
  const entries = new Map(history.log.map((entry) => [entry.position, entry]));
  const deliveriesLeft = new Map<string, number>();
  const firstSaved = new Map(history.log.toReversed().map((entry) => ["id" in entry && entry.id, entry.position]));
  for (const exchange of history.exchanges) {
    const { question, reply } = exchange;
    if (question.kind === "events" && reply.status !== 429) {
      const results = resultsOf(exchange);
      const maybeSaved = question.events.filter((event, at) => isValid(event) && results[at]?.reason !== "overloaded");
      for (const key of maybeSaved.map(keyOf)) {
        deliveriesLeft.set(key, (deliveriesLeft.get(key) ?? 0) + 1);
      }
      // Whatever the answer was. A batch is always sent again in its order, whole or from its first unsaved event.
      const places = question.events.filter(isValid).map(({ id }) => firstSaved.get(id) ?? Infinity);
      const isPrefix = places.every((place, index) => place >= (places[index - 1] ?? 0));
      verdict.require("prefix", isPrefix, () => `${describeCall(exchange)} was first saved at ${places}`);
      if (reply.status === 200) {
        judgeResults(exchange, question, entries, verdict);
      }
    }
  }
  history.log.forEach((entry, index) => {
    const isInOrder = entry.position > (history.log[index - 1]?.position ?? 0);
    verdict.require("prefix", isInOrder, () => `the log goes back at ${entry.position}`);
    if (isEvent(entry) && !isAutomatic(entry) && !history.reverts.some(({ byKey }) => byKey === entry.key_id)) {
      const left = deliveriesLeft.get(keyOf(entry));
      verdict.require(
        "explicit",
        left !== undefined,
        () => `nobody sent ${JSON.stringify(entry)}, or it was only turned away`,
      );
      verdict.require("once", left !== 0, () => `${JSON.stringify(entry)} is in the log more often than it was sent`);
      verdict.count("log entries");
      deliveriesLeft.set(keyOf(entry), Math.max(0, (left ?? 0) - 1));
    }
  });
  judgePolicies(history, verdict);
  judgePolicyOrder(history, verdict);
}

function keyOf({ op, id, ts, identifiers, confirmed = false, scope, suppress }: Event): string {
  const kept = identifiers.filter((identifier) => identifier !== PLACEHOLDER);
  return JSON.stringify([
    op,
    id,
    ["link", "unlink", "release", "erase"].includes(op) ? ts : null,
    confirmed,
    scope,
    suppress,
    strongestFirst(kept.map(normalise)),
  ]);
}

function judgeResults(exchange: Exchange, write: Write, entries: Map<number, LogEntry>, verdict: Verdict): void {
  const results = resultsOf(exchange);
  verdict.same("explicit", "the number of results", results.length, write.events.length);
  let [previous, retries] = [0, 0];
  write.events.forEach((event, index) => {
    const { status, reason, position, ignored = [] } = results[index] ?? {};
    const what = `${event.id} in ${describeCall(exchange)} got ${JSON.stringify(results[index])}`;
    if (!isValid(event)) {
      verdict.require("explicit", status === "refused" && position === undefined, () => `the invalid ${what}`);
      verdict.count("invalid events");
    } else if (write.isMixed && status === "retry") {
      verdict.require("explicit", isPassingTrouble(reason) && position === undefined, () => what);
      verdict.count(`retry as ${reason}`);
      retries++;
    } else {
      const entry = entries.get(position ?? 0);
      verdict.same("saved", `the entry at ${position}`, entry && isEvent(entry) && keyOf(entry), keyOf(event));
      verdict.require("prefix", retries === 0 && (position ?? 0) > previous, () => `${what}, out of order`);
      const left = event.identifiers.includes(PLACEHOLDER) ? [{ identifier: PLACEHOLDER, reason: "placeholder" }] : [];
      verdict.same(
        "explicit",
        `ignored in ${event.id}`,
        ignored.filter((each) => !isForgotten(each)),
        left,
      );
      previous = position ?? 0;
    }
  });
  if (write.isMixed) {
    verdict.same("explicit", `retry in ${describeCall(exchange)}`, JSON.parse(exchange.reply.text).retry, retries);
    verdict.count("mixed writes");
  }
}

function judgePolicies({ log, exchanges }: History, verdict: Verdict): void {
  const policies = log.filter((entry) => entry.op === "policy");
  const puts = exchanges.flatMap(({ question, reply }) =>
    question.kind === "policy" && reply.status !== 429 ? { question, reply, node: 0 } : [],
  );
  policies.forEach((entry, index) => {
    const before = policies[index - 1] ?? DEFAULT_POLICY;
    const wasSent = puts.some(({ question }) => isDeepStrictEqual(changed(before, question.change), policyOf(entry)));
    verdict.require("explicit", index === 0 || wasSent, () => `nobody asked for the policy at ${entry.position}`);
  });
  for (const put of puts.filter(({ reply }) => reply.status === 200)) {
    const position = positionOf(put) ?? 0;
    const isSaved = policies
      .filter((entry) => entry.position <= position)
      .slice(-puts.filter(({ reply }) => reply.began < put.reply.ended && reply.ended > put.reply.began).length * 2)
      .some((entry) => isDeepStrictEqual(changed(entry, put.question.change), policyOf(entry)));
    verdict.require("saved", isSaved, () => `the policy change acknowledged at ${position} is not in the log`);
  }
}

/** A numbered change takes effect once at most, and never after one that began when it had had its answer. */
function judgePolicyOrder({ log, exchanges }: History, verdict: Verdict): void {
  const replies = new Map(
    exchanges.flatMap(({ question, reply }) =>
      question.kind === "policy" ? [[question.change.limits?.[SERIAL], reply] as const] : [],
    ),
  );
  const serials = log.flatMap((entry) => (entry.op === "policy" ? (entry.limits[SERIAL] ?? []) : []));
  const applied = serials.filter((serial, index) => serial !== serials[index - 1]);
  verdict.same("once", "numbered changes of policy", applied, [...new Set(applied)]);
  let latestStart = 0;
  for (const serial of applied) {
    const { began = 0, ended = 0 } = replies.get(serial) ?? {};
    verdict.require("once", ended > latestStart, () => `change ${serial} of the policy undid a later one`);
    verdict.count("numbered changes of policy");
    latestStart = Math.max(latestStart, began);
  }
}

/** A page that was read during the faults must be the same stretch of what is read at the end. */
export function judgePages({ exchanges, log, changes }: History, verdict: Verdict): void {
  for (const exchange of exchanges) {
    const [{ question }, page] = [exchange, pageOf(exchange)];
    if ("after" in question && page) {
      const whole: { position: number }[] = question.kind === "log" ? log : changes;
      const last = Math.max(page.items.at(-1)?.position ?? 0, page.asOf ?? 0);
      const stretch = whole.filter(({ position }) => position > question.after && position <= last);
      verdict.same(
        "prefix",
        `${question.kind} after ${question.after}`,
        page.items.filter((item) => !isOfTorrent(item)),
        stretch,
      );
      if (question.kind === "changes") {
        const isResumable = (page.asOf ?? -1) >= Math.max(last, question.after);
        verdict.require("history", isResumable, () => `${describeCall(exchange)} ends at ${last}, as of ${page.asOf}`);
      }
    }
  }
}
