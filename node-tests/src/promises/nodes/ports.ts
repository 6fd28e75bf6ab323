import { once } from "node:events";
import { createServer, type Server } from "node:net";
import { times } from "../random.js";

const FIRST_PORT = Number(process.env.IDGRAPH_TEST_PORT ?? 17400);
const PORTS_PER_SLOT = 100;
const PEER_OFFSET = 500;
const MOST_NODES = 7;

/** A cluster's ports, each held until its node starts, so that no outgoing connection takes it meanwhile. */
export class Ports {
  private readonly holders = new Map<number, Server>();

  private constructor(readonly base: number) {}

  /** Clusters that run at the same time use different slots. */
  static async reserve(slot: number): Promise<Ports> {
    for (let offset = 0; offset < PORTS_PER_SLOT - MOST_NODES; offset++) {
      const ports = new Ports(FIRST_PORT + slot * PORTS_PER_SLOT + offset);
      const wanted = times(MOST_NODES, (node) => [ports.http(node), ports.peer(node)]).flat();
      const attempts = await Promise.allSettled(wanted.map((port) => ports.hold(port)));
      if (attempts.every(({ status }) => status === "fulfilled")) {
        return ports;
      }
      ports.release(times(MOST_NODES, Number));
    }
    throw new Error("found no free ports; set IDGRAPH_TEST_PORT");
  }

  http(node: number): number {
    return this.base + node;
  }

  peer(node: number): number {
    return this.base + PEER_OFFSET + node;
  }

  release(nodes: number[]): void {
    for (const port of nodes.flatMap((node) => [this.http(node), this.peer(node)])) {
      this.holders.get(port)?.close();
      this.holders.delete(port);
    }
  }

  private async hold(port: number): Promise<void> {
    const holder = createServer((caller) => caller.destroy());
    await once(holder.listen(port, "127.0.0.1").unref(), "listening");
    this.holders.set(port, holder);
  }
}
