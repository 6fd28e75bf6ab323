import { readFile } from "node:fs/promises";
import { basename } from "node:path";
import type { LogEntry } from "../api.js";
import { type Call, eventually, type Reply, send } from "../http.js";
import { filesOf } from "../nodes/faults.js";
import type { Nodes } from "../nodes/nodes.js";
import { below, pick, times } from "../random.js";
import { Loops } from "../record/loops.js";
import { query } from "../record/requests.js";

/** Every identifier and event ID of these tenants has it. */
export const MARK = "zqsecret";
const [KEPT, PURGED] = ["audited", "audited-and-purged"];

export interface AuditEntry {
  at: number;
  id: string;
  node: string;
  tenant: string | null;
  key_id: string;
  action: string;
  count: number;
  status: string;
  actor: string | null;
}

/** Its actor is its own, and is in the IDs of its events. */
export interface Deed {
  actor: string;
  node: number;
  tenant: string;
  counts: Record<string, number>;
  reply: Reply;
}

export interface AuditRecord {
  deeds: Deed[];
  /** The actors whose events are in the log that is not purged. */
  acted: string[];
  /** The answers to links that name a suppressed login and somebody else's cookie, with `profiles=true`. */
  stamps: string[];
  seenEarly: AuditEntry[];
  entries: AuditEntry[];
  lines: string[];
}

/** Makes calls that must leave entries, among them erasures that are purged and deletions of tenants. */
export class Auditor {
  private readonly loops = new Loops();
  private readonly deeds: Deed[] = [];
  private readonly stamps: string[] = [];
  private readonly seenEarly = new Map<string, AuditEntry>();
  private made = 0;

  constructor(private readonly nodes: Nodes) {}

  async start(): Promise<void> {
    await this.nodes.ask(`/v1/tenants/${KEPT}`, { method: "PUT", body: {} });
    await this.nodes.ask(`/v1/tenants/${PURGED}`, { method: "PUT", body: { purge_after_hours: 0, partitions: 3 } });
    const { key } = await this.nodes.ask<{ key: string }>(`/v1/tenants/${KEPT}/keys`, { body: { scope: "write" } });
    for (const node of this.nodes.all()) {
      this.loops.start(`retractions ${node}`, 200, () => this.retract(node, pick([KEPT, PURGED])));
      this.loops.start(`others ${node}`, 700, () => this.administer(node));
      this.loops.start(`forbidden ${node}`, 2000, () => send(`${this.nodes.url(node)}/v1/tenants/${KEPT}/export`, key));
    }
    this.loops.start("reader", 3000, async () => {
      const path = `/v1/audit${query({ from: Date.now() - 4000 })}`;
      const { status, text } = await send(this.nodes.url(below(this.nodes.size)) + path, this.nodes.key);
      for (const entry of status === 200 ? JSON.parse(text).entries : []) {
        this.seenEarly.set(entry.id, entry);
      }
    });
  }

  stop(): Promise<void> {
    return this.loops.stop();
  }

  awaitPurge(): Promise<unknown> {
    return eventually("a purge", async () => (await this.nodes.tenant(PURGED)).purged_to > 0);
  }

  /** Needs every node to be up. */
  async record(): Promise<AuditRecord> {
    await this.stop();
    const log = await this.nodes.readAll<LogEntry>(KEPT, "log");
    const acted = log.flatMap((entry) => (entry.op === "policy" ? [] : (/deed\d+/.exec(entry.id ?? "") ?? [])));
    const entries: AuditEntry[] = [];
    for (let cursor: string | null | undefined; cursor !== null; ) {
      const page: { entries: AuditEntry[]; cursor: string | null } = await this.nodes.ask(
        `/v1/audit${query({ cursor })}`,
      );
      entries.push(...page.entries);
      cursor = page.cursor;
    }
    const files = (await Promise.all(this.nodes.all().map((node) => filesOf(this.nodes, node)))).flat();
    const texts = files.filter((file) => basename(file).startsWith("audit-")).map((file) => readFile(file, "utf8"));
    const lines = (await Promise.all(texts)).flatMap((text) => text.split("\n"));
    const { deeds, stamps } = this;
    return { deeds, acted: [...new Set(acted)], stamps, seenEarly: [...this.seenEarly.values()], entries, lines };
  }

  private async retract(node: number, tenant: string): Promise<void> {
    const actor = `deed${this.made++}`;
    const [login, other, cookie] = ["login:a", "login:b", "cookie:c"].map((start) => `${start}${MARK}${actor}`);
    const link = (...identifiers: unknown[]) => ({ ts: Date.now(), identifiers });
    const event = (op: string, index: number, ...identifiers: unknown[]) => ({
      op,
      id: `${MARK}-${actor}-${index}`,
      identifiers,
    });
    const unlinks = times(1 + below(3), (index) => event("unlink", index, other, `device:${MARK}${actor}-${index}`));
    const body = [link(login), link(other, cookie), ...unlinks, { ...event("erase", 9, login), suppress: true }];
    const { status } = await this.act(node, tenant, { unlink: unlinks.length, erase: 1 }, "/events", { body }, actor);
    if (status === 200) {
      const url = `${this.nodes.url(below(this.nodes.size))}/v1/tenants/${tenant}/events?profiles=true`;
      const reply = await send(url, this.nodes.key, { body: [link(cookie, login)] });
      this.stamps.push(...(reply.status === 200 ? [reply.text] : []));
    }
  }

  private async administer(node: number): Promise<void> {
    const brief = `brief-${this.made++}`;
    await pick([
      () => this.act(node, PURGED, { export: 1 }, "/export"),
      () => this.act(node, KEPT, { readLog: 1 }, "/log?limit=1"),
      () => this.act(node, KEPT, { getSubject: 1 }, `/subject?identifier=login:b${MARK}deed1`),
      () => this.act(node, KEPT, { createKey: 1 }, "/keys", { body: { scope: "read" } }),
      () =>
        this.act(node, brief, { putTenant: 1 }, "", { method: "PUT", body: {} }).then(() =>
          this.act(node, brief, { deleteTenant: 1 }, `?confirm=${brief}`, { method: "DELETE" }),
        ),
    ])();
  }

  private async act(
    node: number,
    tenant: string,
    counts: Deed["counts"],
    path: string,
    call: Call = {},
    actor = `deed${this.made++}`,
  ): Promise<Reply> {
    const url = `${this.nodes.url(node)}/v1/tenants/${tenant}${path}`;
    const reply = await send(url, this.nodes.key, { ...call, headers: { "idgraph-actor": actor } });
    this.deeds.push({ actor, node, tenant, counts, reply: { ...reply, text: reply.text.slice(0, 300) } });
    return reply;
  }
}
