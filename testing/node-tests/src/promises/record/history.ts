import type { Change, Event, HeldPair, LogEntry, Lookup, PolicyChange, Result } from "../api.js";
import type { Reply } from "../http.js";

/** Calls use the cluster's admin key, unless they name the scope of a key for every tenant. */
export type Scope = "write" | "resolve" | "read" | "admin";

interface LookupOptions {
  members: boolean;
  atLeast?: number;
}

/** A call for many tenants is recorded as one question for each, with that tenant's part of the answer. */
export type Question = { scope?: Scope; timeout?: number } & (
  | { kind: "events"; events: Event[]; isMixed?: boolean; isLarge?: boolean }
  | { kind: "policy"; change: PolicyChange }
  | { kind: "tenant" | "stats" }
  | ({ kind: "resolve"; identifier: string } & LookupOptions)
  | ({ kind: "resolve-many"; identifiers: string[] } & LookupOptions)
  | ({ kind: "profile"; id: string } & LookupOptions)
  | { kind: "resolve-across"; lookups: Lookup[]; members: boolean }
  | { kind: "explain"; from: string; to: string }
  | { kind: "export" }
  | { kind: "log" | "changes"; after: number; limit: number }
);

export type Write = Extract<Question, { kind: "events" }>;

export interface Exchange {
  node: number;
  question: Question;
  reply: Reply;
}

/** All that one tenant's clients sent and were told, and what the tenant showed once all was quiet. */
export interface History {
  tenant: string;
  exchanges: Exchange[];
  log: LogEntry[];
  changes: Change[];
  held: HeldPair[];
}

/** The log position that an answer shows or, for a write, the last that it took. */
export function positionOf(exchange: Exchange): number | undefined {
  const { question, reply } = exchange;
  if (question.kind === "events") {
    return resultsOf(exchange).findLast(({ position }) => position !== undefined)?.position;
  }
  if ((reply.status !== 200 && reply.status !== 404) || question.kind === "log" || question.kind === "changes") {
    return undefined;
  }
  const answer = JSON.parse(reply.text.split("\n", 1)[0] ?? "");
  return answer.as_of ?? answer.position;
}

export function resultsOf({ question, reply }: Exchange): Result[] {
  return question.kind === "events" && reply.status === 200 ? JSON.parse(reply.text).results : [];
}

/** Why each of a tenant's lookups in a call for many failed, if it did. */
export function errorsOf({ question, reply }: Exchange): (string | undefined)[] {
  const isAnswered = question.kind === "resolve-across" && reply.status === 200;
  return isAnswered ? JSON.parse(reply.text).profiles.map((each: { error?: string } | null) => each?.error) : [];
}

/** The only invalid events that are sent have no identifiers. */
export function isValid(event: Event): boolean {
  return event.identifiers.length > 0;
}
