import { execFile, spawn } from "node:child_process";
import { closeSync, openSync, readFileSync, writeFileSync } from "node:fs";
import { mkdtemp, readdir, readFile, readlink, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import type { ClusterInfo, TenantInfo } from "../api.js";
import { type Call, eventually, mayRetry, send } from "../http.js";
import { pick, times } from "../random.js";
import { Ports } from "./ports.js";

export const PROJECT = fileURLToPath(new URL("../../../../..", import.meta.url));
export const LAUNCHER = join(PROJECT, "idgraph");
const COMMAND_TIMEOUT_MS = 240_000;
export const LOOPS = Number(process.env.IDGRAPH_TEST_LOOPS ?? 1);

export interface Exit {
  code: number;
  stdout: string;
  stderr: string;
}

/** Runs the command line, with none of the caller's own cluster settings. */
export function idgraph(
  args: string[],
  variables: Record<string, string> = {},
  timeout = COMMAND_TIMEOUT_MS,
  launcher = LAUNCHER,
): Promise<Exit> {
  const inherited = Object.entries(process.env).filter(([name]) => !/^IDGRAPH_(URL|KEY|DIR|TENANT|CA)/.test(name));
  const env = { ...Object.fromEntries(inherited), ...variables };
  return new Promise((resolve) => {
    execFile(launcher, args, { env, timeout }, (error, stdout, stderr) =>
      resolve({ code: error ? Number(error.code ?? -1) : 0, stdout, stderr }),
    );
  });
}

/** Gives what the command printed. */
export async function succeeded(command: Promise<Exit>): Promise<string> {
  const { code, stdout, stderr } = await command;
  if (code !== 0) {
    throw new Error(`a command exited with ${code}: ${stdout}${stderr}`);
  }
  return stdout;
}

/** A cluster of `idgraph up`, handled only through its documented files and ports. */
export class Nodes {
  size = 0;
  key = "";
  scheme = "http";
  readonly pauses: { node: number; began: number; ended: number }[] = [];
  /** When machines were rebooted, or writes were lost. */
  readonly setbacks: number[] = [];
  private readonly paused = new Set<number>();

  private constructor(
    readonly directory: string,
    readonly ports: Ports,
    private readonly options: string[],
    /** That of the release with which `up` starts nodes. */
    public launcher: string,
  ) {}

  static async start(slot: number, size: number, options: string[] = [], launcher = LAUNCHER): Promise<Nodes> {
    const directory = await mkdtemp(join(tmpdir(), "idgraph-promises-"));
    const nodes = new Nodes(directory, await Ports.reserve(slot), options, launcher);
    await nodes.up(size).catch(async (error) => {
      await nodes.down();
      throw error;
    });
    nodes.key = (await readFile(join(nodes.directory, "admin.key"), "utf8")).trim();
    return nodes;
  }

  /** Starts the nodes that are not running, and returns once they serve. */
  async up(size = this.size, options: string[] = [], variables: Record<string, string> = {}): Promise<void> {
    const layout = ["--dir", this.directory, "--port", String(this.ports.base), "--nodes", String(size)];
    const forNodes = [`--loops=${LOOPS}`, ...this.options, ...options];
    const args = ["up", ...layout, "--keep-keys", "--", ...forNodes];
    const { code, stderr } = await idgraph(args, variables, COMMAND_TIMEOUT_MS, this.launcher);
    if (code !== 0) {
      throw new Error(`idgraph up failed: ${stderr}`);
    }
    this.size = size;
  }

  /** Starts one node as a supervisor would, and gives its exit code when it ends. */
  launch(node: number, options: string[] = [], javaOptions = ""): Promise<number | null> {
    const peer = (each: number) => `127.0.0.1:${this.ports.peer(each)}`;
    const args = [
      ...["node", "--data", this.data(node), `--id=node-${node}`, `--credentials=${this.directory}`, "--memory=4g"],
      ...[`--port=${this.ports.http(node)}`, `--advertise-url=${this.url(node)}`],
      ...[`--peer-port=${this.ports.peer(node)}`, `--advertise=${peer(node)}`],
      ...[`--seeds=${times(3, (seed) => `node-${seed}=${peer(seed)}`)}`, `--loops=${LOOPS}`],
    ];
    const log = openSync(this.log(node), "a");
    const env = { ...process.env, IDGRAPH_JAVA_OPTIONS: javaOptions };
    const child = spawn(LAUNCHER, [...args, ...this.options, ...options], { env, stdio: ["ignore", log, log] });
    closeSync(log);
    writeFileSync(`${this.data(node)}.pid`, `${child.pid}\n`);
    return new Promise((resolve) => child.on("exit", resolve));
  }

  /** Runs an operator's command through that node. */
  operate(node: number, ...command: string[]): Promise<Exit> {
    return idgraph([...command, "--url", this.url(node)], { IDGRAPH_KEY: this.key });
  }

  /** Marks the directories of stopped nodes for one restore. */
  async markRestored(...nodes: number[]): Promise<void> {
    for (const node of nodes) {
      const mark = ["mark-restored", "--data", this.data(node), "--token", "word", "--keep-keys"];
      const { code, stderr } = await idgraph(mark);
      if (code !== 0) {
        throw new Error(`idgraph mark-restored failed: ${stderr}`);
      }
    }
  }

  /** The step after a cold restore without an archive. Until then the cluster must refuse writes, and say why. */
  async forgoArchive(tenant: string): Promise<void> {
    const write = { method: "POST", body: [{ ts: Date.now(), identifiers: ["cookie:too-early"] }] };
    await eventually("a refusal that names the next step", async () => {
      const reply = await send(`${this.url(0)}/v1/tenants/${tenant}/events`, this.key, write);
      if (reply.status === 200) {
        throw new Error("a restored cluster took a write before backup off");
      }
      return reply.status === 503 && reply.text.includes("backup off");
    });
    await this.ask("/v1/backup", { method: "DELETE" });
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
    return `${this.scheme}://127.0.0.1:${this.ports.http(node)}`;
  }

  data(node: number): string {
    return join(this.directory, `node-${node}`);
  }

  log(node: number): string {
    return `${this.data(node)}.log`;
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
    const states = () => Promise.all(pids.map((pid) => readFile(`/proc/${pid}/stat`, "utf8").catch(() => ") Z")));
    await eventually("nodes to end", async () => (await states()).every((state) => state.includes(") Z")));
  }

  /** Kills the nodes and deletes their notes in shared memory, as a reboot would. The page cache survives. */
  crashMachines(...nodes: number[]): Promise<void> {
    return this.reboot("SIGKILL", nodes);
  }

  async reboot(signal: "SIGKILL" | "SIGTERM", nodes: number[]): Promise<void> {
    const notes = await Promise.all(nodes.map((node) => this.notes(node)));
    await this.end(signal, nodes);
    await Promise.all(notes.flat().map((note) => rm(note, { force: true })));
    this.setbacks.push(performance.now());
  }

  async whilePaused(node: number, action: () => Promise<unknown>): Promise<void> {
    const [pid, began] = [this.pid(node), performance.now()];
    process.kill(pid, "SIGSTOP");
    this.paused.add(node);
    try {
      await action();
    } finally {
      process.kill(pid, "SIGCONT");
      this.paused.delete(node);
      this.pauses.push({ node, began, ended: performance.now() });
    }
  }

  /** Makes an admin call that must succeed, through any node that will take it. */
  async ask<Answer>(path: string, call?: Call): Promise<Answer> {
    const reply = await eventually(`an answer to ${path}`, async () => {
      const node = pick(this.all().filter((each) => !this.paused.has(each)));
      const attempt = await send(this.url(node) + path, this.key, call);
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

  async readAll<Item extends { position: number }>(tenant: string, feed: "log" | "changes"): Promise<Item[]> {
    const items: Item[] = [];
    for (;;) {
      const path = `/v1/tenants/${tenant}/${feed}?after=${items.at(-1)?.position ?? 0}&limit=5000`;
      const page = (await this.ask<Record<string, Item[]>>(path))[feed === "log" ? "events" : feed];
      if (!page?.length) {
        return items;
      }
      items.push(...page);
    }
  }

  /** A counter that has not counted yet is 0. */
  async metric(node: number, name: string): Promise<number> {
    const { text } = await eventually(`the metrics of node ${node}`, async () => {
      const reply = await send(`${this.url(node)}/metrics`, this.key);
      return reply.status === 200 && reply;
    });
    return Number(new RegExp(`^${name} (.*)`, "m").exec(text)?.[1] ?? 0);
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

  async awaitCaughtUp(node: number): Promise<void> {
    const probe = `${this.url(node)}/readyz?caught_up=true`;
    await eventually(`node ${node} to catch up`, async () => (await send(probe, null)).status === 200);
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
    const notes = new Set((await Promise.all(files)).filter((file) => file.startsWith("/dev/shm/idgraph-")));
    if (notes.size !== LOOPS) {
      throw new Error(`node ${node} has ${notes.size} notes open`);
    }
    return [...notes];
  }
}
