import { once } from "node:events";
import { connect, createServer } from "node:net";
import { times } from "../random.js";

const FIRST_PORT = Number(process.env.IDGRAPH_TEST_PORT ?? 17400);
const PORTS_PER_SLOT = 36;
const PEER_OFFSET = 500;
const MOST_NODES = 8;

/** The ports of one cluster. */
export class Ports {
  private constructor(readonly base: number) {}

  /** Clusters that run at the same time use different slots. */
  static async reserve(slot: number): Promise<Ports> {
    for (let offset = 0; offset < PORTS_PER_SLOT - MOST_NODES; offset++) {
      const ports = new Ports(FIRST_PORT + slot * PORTS_PER_SLOT + offset);
      const wanted = times(MOST_NODES, (node) => [ports.http(node), ports.peer(node)]).flat();
      const attempts = await Promise.allSettled(wanted.map(hold));
      if (attempts.every(({ status }) => status === "fulfilled")) {
        return ports;
      }
    }
    throw new Error("found no free ports; set IDGRAPH_TEST_PORT");
  }

  http(node: number): number {
    return this.base + node;
  }

  peer(node: number): number {
    return this.base + PEER_OFFSET + node;
  }
}

/** Leaves an accepted connection on the port. A node can still listen there, but no outgoing connection can take it. */
async function hold(port: number): Promise<void> {
  const server = createServer((accepted) => accepted.unref());
  await once(server.listen(port, "127.0.0.1"), "listening");
  connect(port, "127.0.0.1").unref();
  await once(server, "connection");
  server.close();
}
