import type { Change, Event, HeldPair, LogEntry, PolicyChange } from "../api.js";
import type { Reply } from "../http.js";

export type Question =
  | { kind: "events"; events: Event[] }
  | { kind: "policy"; change: PolicyChange }
  | { kind: "tenant" }
  | { kind: "resolve"; identifier: string; atLeast?: number }
  | { kind: "resolve-many"; identifiers: string[]; atLeast?: number }
  | { kind: "profile"; id: string; atLeast?: number }
  | { kind: "explain"; from: string; to: string }
  | { kind: "export" }
  | { kind: "log" | "changes"; after: number; limit: number };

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
export function positionOf({ question, reply }: Exchange): number | undefined {
  if (reply.status !== 200 && reply.status !== 404) {
    return undefined;
  }
  if (question.kind === "log" || question.kind === "changes") {
    return undefined;
  }
  const answer = JSON.parse(reply.text.split("\n", 1)[0] ?? "");
  return question.kind === "events" ? answer.results?.at(-1)?.position : (answer.as_of ?? answer.position);
}
