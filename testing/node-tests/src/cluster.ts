import { execFile } from "node:child_process";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

export const LAUNCHER = fileURLToPath(new URL("../../../idgraph", import.meta.url));
const PORT = Number(process.env.IDGRAPH_TEST_PORT ?? 17400);
const run = promisify(execFile);

/** Three real node processes, started as a user would. */
export class Cluster {
  private constructor(private readonly directory: string) {}

  static async create(): Promise<Cluster> {
    return new Cluster(await mkdtemp(join(tmpdir(), "idgraph-node-")));
  }

  /** Starts the nodes that are not running. */
  async up(): Promise<void> {
    await run(LAUNCHER, ["up", "--dir", this.directory, "--port", String(PORT)]);
  }

  async remove(): Promise<void> {
    await run(LAUNCHER, ["down", "--dir", this.directory]);
    await rm(this.directory, { recursive: true });
  }

  async kill(node: number, signal: NodeJS.Signals = "SIGKILL"): Promise<void> {
    process.kill(Number(await readFile(join(this.directory, `node-${node}.pid`), "utf8")), signal);
  }

  url(node: number): string {
    return `http://127.0.0.1:${PORT + node}`;
  }

  async adminKey(): Promise<string> {
    return (await readFile(join(this.directory, "admin.key"), "utf8")).trim();
  }

  /** Calls the API with the admin key. */
  async call<Answer>(node: number, method: string, path: string, body?: unknown): Promise<Answer> {
    const response = await fetch(this.url(node) + path, {
      method,
      headers: { authorization: `Bearer ${await this.adminKey()}` },
      body: JSON.stringify(body),
    });
    if (!response.ok) {
      throw new Error(`${method} ${path} gave ${response.status}: ${await response.text()}`);
    }
    return (await response.json()) as Answer;
  }

  /** Makes a tenant, and returns its path and a write key. */
  async newTenant(name: string): Promise<{ tenant: string; writeKey: string }> {
    const tenant = `/v1/tenants/${name}`;
    await this.call(0, "PUT", tenant, {});
    return { tenant, writeKey: await this.newKey(tenant, "write") };
  }

  async newKey(tenant: string, scope: "write" | "read" | "admin"): Promise<string> {
    return (await this.call<{ key: string }>(0, "POST", `${tenant}/keys`, { scope })).key;
  }

  /** The node that leads the tenant's home shard. */
  async leaderOf(tenant: string): Promise<number> {
    const { home } = await this.call<{ home: number }>(0, "GET", tenant);
    for (;;) {
      const { shards } = await this.call<{ shards: { id: number; leader: string | null }[] }>(0, "GET", "/v1/cluster");
      const leader = shards.find((shard) => shard.id === home)?.leader;
      if (leader) {
        return Number(leader.replace("node-", ""));
      }
    }
  }
}
