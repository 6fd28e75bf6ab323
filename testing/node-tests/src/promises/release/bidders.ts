import type { Event, Profile } from "../api.js";
import { type Call, type Reply, send } from "../http.js";
import { below, chance, pick, times } from "../random.js";
import type { Access } from "../record/access.js";
import type { Clients } from "../record/clients.js";
import { positionOf, type Question } from "../record/history.js";
import { Loops } from "../record/loops.js";
import { query } from "../record/requests.js";
import { pipeline } from "./pipeline.js";
import { ALIAS } from "./regulars.js";

export const KEY_TYPES = ["device", "email_sha256"];
const TYPES = [...KEY_TYPES, "cookie", "email", "login", "phone", "crm", ALIAS];
const FORBIDDEN = ["/export", "/log", "/changes?after=0", "/held", "/stats", "/links?identifier=login:a"];

export interface Listing {
  types?: string[];
  limit?: number;
  hasTypedKey: boolean;
}

export type Bid = { tenant: string; node: number; reply: Reply } & (
  | ({ kind: "typed"; identifier: string } & Listing)
  | { kind: "pick"; identifiers: string[] }
  | { kind: "stamp"; events: Event[] }
  | { kind: "stats" }
  | { kind: "forbidden"; path: string }
  | { kind: "connection"; positions: number[] }
);

/**
 * Makes the calls that release 0.6.0 added. The tenants' own records get what the model can judge of each: positions,
 * IDs, versions, sizes and the order in time. The rest is kept here.
 */
export class Bidders {
  readonly bids: Bid[] = [];
  private readonly loops = new Loops();

  constructor(
    private readonly access: Access,
    private readonly tenants: Clients[],
  ) {}

  /** These work at level 2 as well. */
  startPipelines(gapMs: number): void {
    for (const node of this.access.nodes.all()) {
      this.loops.start(`pipeline ${node}`, gapMs, () => this.lookUpInBurst(node));
    }
  }

  async startFeatures(gapMs: number): Promise<void> {
    const body = { scope: "resolve", types: KEY_TYPES };
    const { key } = await this.access.nodes.ask<{ key: string }>("/v1/keys", { body });
    for (const node of this.access.nodes.all()) {
      const start = (name: string, gaps: number, call: (clients: Clients) => Promise<void>) =>
        this.loops.start(`${name} ${node}`, gaps * gapMs, () => call(pick(this.tenants)));
      start("typed", 0.5, (clients) => this.listTypes(node, clients, key));
      start("pick", 1, (clients) => this.pickStrongest(node, clients));
      start("stamp", 3, (clients) => this.stamp(node, clients));
      start("stats", 20, (clients) => this.count(node, clients));
      start("forbidden", 20, async ({ tenant }) => {
        const other = `/resolve?identifier=login:a&types=device,${pick(["email", "cookie"])}`;
        const path = chance(0.5) ? other : pick(FORBIDDEN);
        this.bids.push({ kind: "forbidden", tenant, node, path, reply: await this.call(node, tenant, path, key) });
      });
    }
  }

  stop(): Promise<void> {
    return this.loops.stop();
  }

  /** Half of the connections keep to one tenant. Default lookups that arrive together share a barrier. */
  private async lookUpInBurst(node: number): Promise<void> {
    const tenants = chance(0.5) ? this.tenants : [pick(this.tenants)];
    const share = pick([0, 0.5, 1]);
    const lookups = times(20 + below(180), () => {
      const clients = pick(tenants);
      const { identifier, at_least } = pick(clients.nextLookups());
      return { clients, identifier, atLeast: chance(share) ? reachable(at_least) : undefined };
    });
    const paths = lookups.map(
      ({ clients, identifier, atLeast }) =>
        `/v1/tenants/${clients.tenant}/resolve${query({ identifier, at_least: atLeast })}`,
    );
    const replies = await pipeline(this.access.nodes.ports.http(node), this.access.key("resolve"), paths);
    const shown = new Map<string, number[]>();
    for (const [index, { clients, identifier, atLeast }] of lookups.slice(0, replies.length).entries()) {
      const question: Question = { kind: "resolve", identifier, members: false, atLeast, scope: "resolve" };
      const position = positionOf(clients.record({ node, question, reply: replies[index] as Reply }));
      if (position !== undefined && atLeast !== undefined) {
        shown.set(clients.tenant, [...(shown.get(clients.tenant) ?? []), position]);
      }
    }
    for (const [tenant, positions] of shown) {
      this.bids.push({ kind: "connection", tenant, node, positions, reply: replies[0] as Reply });
    }
  }

  private async listTypes(node: number, clients: Clients, typedKey: string): Promise<void> {
    const { identifier, at_least: atLeast } = pick(clients.nextLookups());
    const hasTypedKey = chance(0.4);
    const named = [...new Set(times(1 + below(3), () => pick(hasTypedKey ? KEY_TYPES : TYPES)))];
    const [types, limit] = [chance(0.7) ? named : undefined, chance(0.5) ? 1 + below(2) : undefined];
    const members = types || limit ? undefined : true;
    const path = `/resolve${query({ identifier, types: types?.join(), limit, members, at_least: atLeast })}`;
    const reply = await this.call(node, clients.tenant, path, hasTypedKey ? typedKey : this.access.key("read"));
    this.bids.push({ kind: "typed", tenant: clients.tenant, node, identifier, types, limit, hasTypedKey, reply });
    const question: Question = { kind: "resolve", identifier, members: false, atLeast };
    clients.record({ node, question, reply: reworded(reply, (profile) => ({ ...profile, identifiers: undefined })) });
  }

  private async pickStrongest(node: number, clients: Clients): Promise<void> {
    const identifiers = clients.nextLookups().map(({ identifier }) => identifier);
    const body = { identifiers, pick: "strongest" };
    const reply = await this.call(node, clients.tenant, "/resolve", this.access.key("resolve"), { body });
    this.bids.push({ kind: "pick", tenant: clients.tenant, node, identifiers, reply });
    const matched: string | null = reply.status === 200 ? JSON.parse(reply.text).matched : null;
    clients.record({
      node,
      question: { kind: "resolve-many", identifiers: matched ? [matched] : [], members: false },
      reply: reworded<{ as_of: number; profile: Profile }>(reply, ({ as_of, profile }) => ({
        as_of,
        profiles: matched ? [profile] : [],
      })),
    });
  }

  private async stamp(node: number, clients: Clients): Promise<void> {
    const events = clients.nextBatch();
    const body = events.map((event) => JSON.stringify(event)).join("\n");
    const reply = await this.call(node, clients.tenant, "/events?profiles=true", this.access.key("admin"), { body });
    this.bids.push({ kind: "stamp", tenant: clients.tenant, node, events, reply });
    clients.delivered(node, { kind: "events", events }, reply);
  }

  private async count(node: number, clients: Clients): Promise<void> {
    const reply = await this.call(node, clients.tenant, "/stats", this.access.key("read"));
    this.bids.push({ kind: "stats", tenant: clients.tenant, node, reply });
    const sum = (counts: Record<string, number>) => Object.values(counts).reduce((all, count) => all + count, 0);
    const totals = reworded<Stats>(reply, (stats) => ({
      position: stats.as_of,
      identifiers: sum(stats.identifiers_by_type),
      profiles: sum(stats.profiles_by_size),
      held: sum(stats.held_by_reason),
    }));
    clients.record({ node, question: { kind: "stats" }, reply: totals });
  }

  private call(node: number, tenant: string, path: string, key: string, call?: Call): Promise<Reply> {
    return send(`${this.access.nodes.url(node)}/v1/tenants/${tenant}${path}`, key, call);
  }
}

export interface Stats {
  as_of: number;
  identifiers_by_type: Record<string, number>;
  profiles_by_size: Record<string, number>;
  held_by_reason: Record<string, number>;
}

/** A position far ahead would hold up the answers behind it. */
function reachable(position = 1): number {
  return position >= 1e9 ? position - 1e9 : position;
}

function reworded<Answer extends object = Profile>(reply: Reply, reword: (answer: Answer) => object): Reply {
  return reply.status === 200 ? { ...reply, text: JSON.stringify(reword(JSON.parse(reply.text))) } : reply;
}
