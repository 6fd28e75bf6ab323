import { execFile } from "node:child_process";
import { readFileSync } from "node:fs";
import { mkdtemp, readdir, readFile, readlink, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import type { ClusterInfo, TenantInfo } from "../api.js";
import { type Call, eventually, mayRetry, send } from "../http.js";
import { below, times } from "../random.js";
import { query } from "../record/requests.js";
import { Ports } from "./ports.js";

export const LAUNCHER = fileURLToPath(new URL("../../../../idgraph", import.meta.url));
const COMMAND_TIMEOUT_MS = 240_000;

export interface Exit {
  code: number;
  stdout: string;
  stderr: string;
}

/** Runs the command line, with none of the caller's own cluster settings. */
export function idgraph(args: string[], variables: Record<string, string> = {}): Promise<Exit> {
  const inherited = Object.entries(process.env).filter(([name]) => !/^IDGRAPH_(URL|KEY|DIR|TENANT|CA)/.test(name));
  const env = { ...Object.fromEntries(inherited), ...variables };
  return new Promise((resolve) => {
    execFile(LAUNCHER, args, { env, timeout: COMMAND_TIMEOUT_MS }, (error, stdout, stderr) =>
      resolve({ code: error ? Number(error.code ?? -1) : 0, stdout, stderr }),
    );
  });
}

export function newDirectory(): Promise<string> {
  return mkdtemp(join(tmpdir(), "idgraph-promises-"));
}

export async function hasEnded(pid: number): Promise<boolean> {
  return (await readFile(`/proc/${pid}/stat`, "utf8").catch(() => ") Z")).includes(") Z");
}

/** A cluster of `idgraph up`, handled only through its documented files and ports. */
export class Nodes {
  size = 0;
  key = "";
  readonly pauses: { node: number; began: number; ended: number }[] = [];

  protected constructor(
    readonly directory: string,
    readonly ports: Ports,
    protected readonly options: string[],
  ) {}

  static async start(slot: number, size: number, options: string[] = []): Promise<Nodes> {
    return new Nodes(await newDirectory(), await Ports.reserve(slot), options).found(size);
  }

  protected async found(size: number): Promise<this> {
    await this.up(size).catch(async (error) => {
      await this.down();
      throw error;
    });
    this.key = (await readFile(join(this.directory, "admin.key"), "utf8")).trim();
    return this;
  }

  /** Starts the nodes that are not running, and returns once they serve. */
  async up(size = this.size, options: string[] = []): Promise<void> {
    const layout = ["--dir", this.directory, "--port", String(this.ports.base), "--nodes", String(size)];
    const { code, stderr } = await idgraph(["up", ...layout, "--", ...this.options, ...options]);
    if (code !== 0) {
      throw new Error(`idgraph up failed: ${stderr}`);
    }
    this.size = size;
  }

  async down(): Promise<void> {
    await idgraph(["down", "--dir", this.directory]);
  }

  async remove(): Promise<void> {
    await this.down();
    await rm(this.directory, { recursive: true });
  }

  all(): number[] {
    return times(this.size, Number);
  }

  url(node: number): string {
    return `http://127.0.0.1:${this.ports.http(node)}`;
  }

  nodeAt(url: string): number {
    const port = (text: string) => Number(new URL(text).port);
    return this.all().findLast((node) => port(this.url(node)) <= port(url)) ?? 0;
  }

  /** Runs a command against all nodes. */
  command(args: string[], key = this.key): Promise<Exit> {
    const urls = this.all().map((node) => this.url(node));
    return idgraph(args, { IDGRAPH_URL: urls.join(), IDGRAPH_KEY: key });
  }

  /** The files of any node that have this text in them. */
  filesWith(text: string): Promise<string[]> {
    const args = ["-rlsF", text, ...this.all().map((node) => this.data(node))];
    return new Promise((resolve) => execFile("grep", args, (_, found) => resolve(found.split("\n").filter(Boolean))));
  }

  data(node: number): string {
    return join(this.directory, `node-${node}`);
  }

  pid(node: number): number {
    return Number(readFileSync(`${this.data(node)}.pid`, "utf8"));
  }

  kill(...nodes: number[]): Promise<void> {
    return this.end("SIGKILL", nodes);
  }

  async end(signal: "SIGKILL" | "SIGTERM", nodes: number[]): Promise<void> {
    const pids = nodes.map((node) => this.pid(node));
    for (const pid of pids) {
      process.kill(pid, signal);
    }
    await eventually("nodes to end", async () => (await Promise.all(pids.map(hasEnded))).every(Boolean));
  }

  /** Kills the nodes and deletes their notes in shared memory, as a reboot would. The page cache survives. */
  async crashMachines(...nodes: number[]): Promise<void> {
    const notes = await Promise.all(nodes.map((node) => this.notes(node)));
    await this.kill(...nodes);
    await Promise.all(notes.flat().map((note) => rm(note)));
  }

  async whilePaused(node: number, action: () => Promise<unknown>): Promise<void> {
    const [pid, began] = [this.pid(node), performance.now()];
    process.kill(pid, "SIGSTOP");
    try {
      await action();
    } finally {
      process.kill(pid, "SIGCONT");
      this.pauses.push({ node, began, ended: performance.now() });
    }
  }

  /** Makes an admin call that must succeed, through any node that will take it. */
  async ask<Answer>(path: string, call?: Call): Promise<Answer> {
    const reply = await eventually(`an answer to ${path}`, async () => {
      const attempt = await send(this.url(below(this.size)) + path, this.key, call);
      return !mayRetry(attempt) && attempt;
    });
    if (reply.status !== 200) {
      throw new Error(`${path} gave ${reply.status}: ${reply.text}`);
    }
    return JSON.parse(reply.text);
  }

  tenant(name: string): Promise<TenantInfo> {
    return this.ask(`/v1/tenants/${name}`);
  }

  async readAll<Item extends { position: number }>(
    tenant: string,
    feed: "log" | "changes",
    { after = 0, effective }: { after?: number; effective?: true } = {},
  ): Promise<Item[]> {
    const items: Item[] = [];
    for (;;) {
      const path = `/v1/tenants/${tenant}/${feed}${query({ after: items.at(-1)?.position ?? after, limit: 5000, effective })}`;
      const page = (await this.ask<Record<string, Item[]>>(path))[feed === "log" ? "events" : feed];
      if (!page?.length) {
        return items;
      }
      items.push(...page);
    }
  }

  /** The sum over its loops. A counter that has not counted yet is 0. */
  async metric(node: number, name: string): Promise<number> {
    const { text } = await eventually(`the metrics of node ${node}`, async () => {
      const reply = await send(`${this.url(node)}/metrics`, this.key);
      return reply.status === 200 && reply;
    });
    const lines = [...text.matchAll(new RegExp(`^${name}(?:\\{.*\\})? (.*)`, "gm"))];
    return lines.reduce((sum, [, value]) => sum + Number(value), 0);
  }

  view(): Promise<ClusterInfo> {
    return this.ask("/v1/cluster");
  }

  async leaderOf(tenant: string): Promise<number> {
    return eventually(`a leader for ${tenant}`, async () => {
      const { home } = await this.tenant(tenant);
      const leader = (await this.view()).shards.find((shard) => shard.id === home)?.leader;
      return leader ? Number(leader.replace("node-", "")) : undefined;
    });
  }

  async awaitHealth(): Promise<void> {
    await eventually("every node to be up", async () => {
      const { nodes, shards } = await this.view();
      return nodes.every(({ state }) => state === "up") && shards.every(({ leader }) => leader);
    });
  }

  private async notes(node: number): Promise<string[]> {
    const descriptors = `/proc/${this.pid(node)}/fd`;
    const files = (await readdir(descriptors)).map((name) => readlink(join(descriptors, name)).catch(() => ""));
    const notes = (await Promise.all(files)).filter((file) => file.startsWith("/dev/shm/idgraph-"));
    if (notes.length === 0) {
      throw new Error(`node ${node} has no note open`);
    }
    return notes;
  }
}
