import { createWriteStream } from "node:fs";
import { pipeline } from "node:stream/promises";
import type { Event } from "./api.js";
import { normalise, withoutReplacedHashes } from "./identifiers.js";
import { idgraph } from "./nodes/nodes.js";
import type { History, Question } from "./record/history.js";
import { PLACEHOLDER } from "./record/traffic.js";

const JUDGING_TIMEOUT_MS = 1_200_000;

/** Only `serving`, `timing` and a late `repair` can be blamed on a busy machine. */
export const TOPICS = [
  "saved",
  "once",
  "prefix",
  "fresh",
  "stable",
  "explicit",
  "repair",
  "serving",
  "timing",
] as const;
export type Topic = (typeof TOPICS)[number];

/** A time in which these tenants' calls through these nodes must not fail. */
export interface Service {
  began: number;
  ended: number;
  nodes: number[];
  tenants: string[];
}

/** `setbacks` are the times of reboots and losses. */
export interface Run {
  pauses: { node: number; began: number; ended: number }[];
  services: Service[];
  setbacks: number[];
}

export interface Verdict {
  findings(topic: Topic): string[];
  /** Of what was looked at, so that an empty run cannot pass. */
  counts: Record<string, number>;
}

/** Writes the record to a file, and hands that to the project's one checker. Each part is one tenant's lines. */
export async function judge(file: string, run: Run, parts: Iterable<object>[]): Promise<Verdict> {
  await pipeline(function* () {
    for (const part of [[run], ...parts]) {
      for (const line of part) {
        yield `${JSON.stringify(line)}\n`;
      }
    }
  }, createWriteStream(file));
  const { stdout, stderr } = await idgraph(["check", "--recorded", file], {}, JUDGING_TIMEOUT_MS);
  if (!stdout) {
    throw new Error(`the checker failed: ${stderr}`);
  }
  const { findings, counts }: { findings: string[]; counts: Verdict["counts"] } = JSON.parse(stdout);
  return { findings: (topic) => findings.filter((text) => text.startsWith(`${topic.toUpperCase()}:`)), counts };
}

/** `keptTo` says that the cluster was made to lose this history after that position. */
export function* linesOf({ tenant, exchanges, log, changes, held }: History, keptTo?: number): Iterable<object> {
  yield { tenant, held, kept_to: keptTo };
  for (const exchange of exchanges) {
    yield { exchange: { ...exchange, question: inNormalForm(exchange.question) } };
  }
  yield* log.map((entry) => ({ log: entry }));
  yield* changes.map((change) => ({ change }));
  yield { end: true };
}

/** The checker knows nothing of spellings. */
function inNormalForm(question: Question): object {
  switch (question.kind) {
    case "events":
      return { ...question, events: question.events.map(asLogged) };
    case "resolve":
      return { ...question, identifier: normalise(question.identifier) };
    case "resolve-many":
      return { ...question, identifiers: question.identifiers.map(normalise) };
    case "resolve-across":
      return {
        ...question,
        lookups: question.lookups.map((each) => ({ ...each, identifier: normalise(each.identifier) })),
      };
    case "explain":
      return { ...question, from: normalise(question.from), to: normalise(question.to) };
    default:
      return question;
  }
}

function asLogged(event: Event): object {
  const kept = event.identifiers.filter((identifier) => identifier !== PLACEHOLDER);
  const ignored =
    kept.length < event.identifiers.length ? [{ identifier: PLACEHOLDER, reason: "placeholder" }] : undefined;
  return { ...event, identifiers: withoutReplacedHashes(kept.map(normalise)), ignored };
}
