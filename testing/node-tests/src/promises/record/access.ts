import { createHash } from "node:crypto";
import type { Routes } from "../api.js";
import { send } from "../http.js";
import { normalise, typeOf } from "../identifiers.js";
import type { Nodes } from "../nodes/nodes.js";
import { below, chance, pick } from "../random.js";
import type { Scope } from "./history.js";

const SCOPES: Scope[] = ["write", "resolve", "read", "admin"];
const ROUTES_KEPT_MS = 2000;

/** What all clients of a cluster share: a key of each scope for every tenant, and routes that may be old. */
export class Access {
  private routes: Routes | undefined;
  private routesAskedAt = -Infinity;

  private constructor(
    readonly nodes: Nodes,
    private readonly keys: Map<Scope, string>,
  ) {}

  static async create(nodes: Nodes): Promise<Access> {
    const keys = new Map<Scope, string>();
    for (const scope of SCOPES) {
      keys.set(scope, (await nodes.ask<{ key: string }>("/v1/keys", { body: { scope } })).key);
    }
    return new Access(nodes, keys);
  }

  key(scope?: Scope): string {
    return (scope && this.keys.get(scope)) ?? this.nodes.key;
  }

  /** Mostly the first node of the identifier's shard, and otherwise another of its replicas. */
  route(tenant: string, identifier: string): number {
    if (performance.now() - this.routesAskedAt > ROUTES_KEPT_MS) {
      this.routesAskedAt = performance.now();
      send(`${this.nodes.url(below(this.nodes.size))}/v1/routes`, this.key("resolve")).then(({ status, text }) => {
        this.routes = status === 200 ? JSON.parse(text) : this.routes;
      });
    }
    const urls = this.routes ? urlsFor(this.routes, tenant, identifier) : [];
    const url = urls.length === 0 || chance(0.7) ? urls[0] : pick(urls);
    return this.nodes.all().find((node) => this.nodes.url(node) === url) ?? below(this.nodes.size);
  }
}

export function urlsFor({ endpoints, shards, homes, slots }: Routes, tenant: string, identifier: string): string[] {
  const slot = slotOf(identifier);
  const shard = slots[tenant]?.findLast(([first]) => first <= slot)?.[1] ?? homes[tenant];
  return (shards[shard ?? -1] ?? []).flatMap((place) => endpoints[place]?.url ?? []);
}

export function slotOf(identifier: string): number {
  const stored = normalise(identifier);
  const value = stored.slice(stored.indexOf(":") + 1).replace(/[A-Z]/g, (letter) => letter.toLowerCase());
  const hash = typeOf(stored) === "email_sha256" ? value : createHash("sha256").update(value).digest("hex");
  return Number.parseInt(hash.slice(0, 4), 16);
}

/** A few calls are given so little time that it often runs out. */
export function someTimeout(): number | undefined {
  return chance(0.1) ? 1 + below(pick([5, 50, 1500])) : undefined;
}
