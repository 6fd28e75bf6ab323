import type { Event, Result } from "../api.js";
import { type Reply, send } from "../http.js";
import { chance, pick, times } from "../random.js";
import { type Access, someTimeout } from "./access.js";
import type { Clients } from "./clients.js";
import type { Write } from "./history.js";
import { query } from "./requests.js";

/** One tenant's part of an answer. Its `retry` is what the other tenants' results leave of the answer's count. */
export interface Share {
  results: Result[];
  retry: number;
}

/** A tenant whose events go into requests for many. */
export interface Sender {
  readonly tenant: string;
  nextBatch(): Event[];
  /** There is a share only if the answer was 200. */
  delivered(node: number, write: Write, reply: Reply, share?: Share): void;
}

/** Sends one `POST /v1/events` with the tenants' events shuffled together, and returns how many had theirs saved. */
export async function writeMixed(access: Access, node: number, senders: Sender[]): Promise<number> {
  const parts = senders.map((sender) => ({ sender, events: sender.nextBatch(), results: [] as Result[] }));
  const lines = shuffleTogether(parts.map((part) => part.events.map((event) => ({ part, event }))));
  const hasOnlyLinks = lines.every(({ event }) => event.op === "link");
  const scope = pick([undefined, hasOnlyLinks ? "write" : "admin"] as const);
  const timeout = someTimeout();
  const body = lines.map(({ part, event }) => JSON.stringify({ tenant: part.sender.tenant, ...event })).join("\n");
  const reply = await send(`${access.nodes.url(node)}/v1/events${query({ timeout })}`, access.key(scope), { body });
  const answer: Share | undefined = reply.status === 200 ? JSON.parse(reply.text) : undefined;
  answer?.results.forEach((result, index) => {
    (lines[index]?.part ?? parts[0])?.results.push(result);
  });
  const retries = (results: Result[]) => results.filter(({ status }) => status === "retry").length;
  const miscount = answer ? answer.retry - retries(answer.results) : 0;
  const isLarge = Buffer.byteLength(body) > 64 * 1024;
  for (const { sender, events, results } of parts) {
    const share = answer && { results, retry: retries(results) + miscount };
    sender.delivered(node, { kind: "events", events, isMixed: true, isLarge, scope, timeout }, reply, share);
  }
  return parts.filter(({ results }) => results.at(-1)?.position !== undefined).length;
}

/** Sends one `POST /v1/resolve`, and records each tenant's part. */
export async function readMixed(access: Access, node: number, tenants: Clients[]): Promise<void> {
  const parts = tenants.map((clients) => ({ clients, lookups: clients.nextLookups() }));
  const asked = shuffleTogether(parts.map(({ clients, lookups }) => lookups.map((lookup) => ({ clients, lookup }))));
  const [members, timeout] = [chance(0.3), someTimeout()];
  const scope = pick([undefined, members ? "read" : "resolve"] as const);
  const body = { lookups: asked.map(({ clients, lookup }) => ({ tenant: clients.tenant, ...lookup })), members };
  const reply = await send(`${access.nodes.url(node)}/v1/resolve${query({ timeout })}`, access.key(scope), { body });
  const answer = reply.status === 200 ? JSON.parse(reply.text) : undefined;
  for (const { clients, lookups } of parts) {
    const profiles = answer?.profiles.filter((_: unknown, index: number) => asked[index]?.clients === clients);
    const text = answer ? JSON.stringify({ as_of: answer.as_of[clients.tenant], profiles }) : reply.text;
    const question = { kind: "resolve-across", lookups, members, scope, timeout } as const;
    clients.record({ node, question, reply: { ...reply, text } });
  }
}

/** Keeps the order within each list. */
function shuffleTogether<Item>(lists: Item[][]): Item[] {
  const placed = lists.flatMap((list) => {
    const places = times(list.length, Math.random).sort((a, b) => a - b);
    return list.map((item, index) => ({ item, place: places[index] ?? 0 }));
  });
  return placed.sort((a, b) => a.place - b.place).map(({ item }) => item);
}
