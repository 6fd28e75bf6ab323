import { spawn } from "node:child_process";
import { closeSync, existsSync, openSync, writeFileSync } from "node:fs";
import { eventually, send } from "../http.js";
import { times } from "../random.js";
import { hasEnded, idgraph, LAUNCHER, Nodes, newDirectory } from "./nodes.js";
import { Ports } from "./ports.js";

const LOOPS = 2;
const FOUNDERS = 3;

/** Nodes of several loops, started as on real machines, since each needs a port for every loop. */
export class LargeNodes extends Nodes {
  static override async start(slot: number, size: number, options: string[] = []): Promise<Nodes> {
    const nodes = new LargeNodes(await newDirectory(), await Ports.reserve(slot), options);
    await idgraph(["credentials", nodes.directory, "--hosts", "127.0.0.1"]);
    await Promise.all(times(FOUNDERS, (node) => idgraph(["init", "--data", nodes.data(node)])));
    return nodes.found(size);
  }

  override async up(size = this.size): Promise<void> {
    const running = await this.running(size);
    const started = times(size, Number).filter((node) => !running.includes(node));
    for (const node of started) {
      this.launch(node);
    }
    for (const node of started) {
      await eventually(
        `node ${node} to serve`,
        async () => (await send(`${this.url(node)}/readyz`, null)).status === 200,
      );
    }
    this.size = size;
  }

  override async down(): Promise<void> {
    await this.end("SIGTERM", await this.running(Infinity));
  }

  override url(node: number): string {
    return super.url(node * (LOOPS + 1));
  }

  private async running(most: number): Promise<number[]> {
    const nodes: number[] = [];
    for (let node = 0; node < most && existsSync(`${this.data(node)}.pid`); node++) {
      nodes.push(...((await hasEnded(this.pid(node))) ? [] : [node]));
    }
    return nodes;
  }

  private launch(node: number): void {
    const settings = {
      id: `node-${node}`,
      data: this.data(node),
      credentials: this.directory,
      seeds: times(FOUNDERS, (seed) => `node-${seed}=127.0.0.1:${this.ports.peer(seed)}`).join(),
      port: new URL(this.url(node)).port,
      "peer-port": this.ports.peer(node),
      loops: LOOPS,
    };
    const args = ["node", ...Object.entries(settings).map(([name, value]) => `--${name}=${value}`), ...this.options];
    const log = openSync(`${this.data(node)}.log`, "a");
    const child = spawn(LAUNCHER, args, { stdio: ["ignore", log, log] });
    child.unref();
    closeSync(log);
    writeFileSync(`${this.data(node)}.pid`, String(child.pid));
  }
}
