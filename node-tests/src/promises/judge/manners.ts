import { DEFAULT_TIMEOUT_MS, type Exchange, errorsOf, type History, resultsOf } from "../record/history.js";
import type { Verdict } from "./verdict.js";

const GRACE_MS = 1000;

export type Pauses = readonly { node: number; began: number; ended: number }[];

/** A time in which these tenants' calls through these nodes must not fail. */
export interface Service {
  began: number;
  ended: number;
  nodes: number[];
  tenants: string[];
}

export function describeCall({ node, question, reply }: Exchange): string {
  return `${question.kind} on node ${node} at ${Math.round(reply.began)} ms`;
}

/** Faults may cost a 429 or 503, or a connection, and nothing else. A 409 or 410 is judged by its position elsewhere. */
export function judgeManners({ exchanges }: History, pauses: Pauses, verdict: Verdict): void {
  for (const exchange of exchanges) {
    const { node, question, reply } = exchange;
    const call = `${describeCall(exchange)} gave ${reply.status}`;
    const isRefusal = reply.status === 429 || reply.status === 503;
    const isUnknown = reply.status === 404 && reply.text.includes('"as_of"');
    const isAllowed = [200, 0, 409, 410].includes(reply.status) || isRefusal || isUnknown;
    verdict.require("explicit", isAllowed, () => `${call}: ${reply.text}`);
    verdict.require("explicit", !isRefusal || "retry-after" in reply.headers, () => `${call} without Retry-After`);
    const wasPaused = pauses.some(
      (pause) => pause.node === node && pause.began < reply.ended && pause.ended > reply.began,
    );
    const { timeout = DEFAULT_TIMEOUT_MS } = question;
    const millis = Math.round(reply.ended - reply.began);
    const isTimely = millis <= timeout + GRACE_MS || wasPaused || question.kind === "export";
    verdict.require("timing", isTimely, () => `${call} after ${millis} ms, with a timeout of ${timeout}`);
    verdict.count(`answers with status ${reply.status}`);
    if (question.kind === "resolve-across" && reply.status === 200) {
      judgeErrors(exchange, question.lookups.length, verdict);
    }
  }
}

export function judgeService({ tenant, exchanges }: History, services: Service[], verdict: Verdict): void {
  for (const { began, ended, nodes } of services.filter(({ tenants }) => tenants.includes(tenant))) {
    for (const exchange of exchanges) {
      const { node, question, reply } = exchange;
      if (nodes.includes(node) && reply.began > began && reply.began < ended && question.timeout === undefined) {
        const reasons = [...errorsOf(exchange), ...resultsOf(exchange).map(({ reason }) => reason)];
        const hasFailed = [0, 429, 503].includes(reply.status) || reasons.some(isPassingTrouble);
        verdict.require("serving", !hasFailed, () => `${describeCall(exchange)} gave ${reply.status}: ${reply.text}`);
        verdict.count("calls that had to be served");
      }
    }
  }
}

export function isPassingTrouble(reason: string | undefined): boolean {
  return reason === "overloaded" || reason === "unavailable";
}

/** A tenant has an `as_of` and no error but `position_ahead`, or it has no `as_of` and only errors. */
function judgeErrors(exchange: Exchange, lookups: number, verdict: Verdict): void {
  const errors = errorsOf(exchange);
  const isAnswered = JSON.parse(exchange.reply.text).as_of !== undefined;
  const isFitting = (error?: string) => error === "position_ahead" || (isAnswered ? !error : isPassingTrouble(error));
  const isSound = errors.length === lookups && errors.every(isFitting);
  verdict.require("explicit", isSound, () => `${describeCall(exchange)} gave ${exchange.reply.text}`);
  if (errors.some(isPassingTrouble)) {
    verdict.count("tenants that failed in a lookup of many");
  }
}
