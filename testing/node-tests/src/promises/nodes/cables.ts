import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Server, type Socket } from "node:net";

/** Relays that stand in front of the nodes' peer ports, so that some can be cut off while clients still reach them. */
export class Cables {
  private readonly servers: Server[] = [];
  private readonly connections = new Map<Socket, number[]>();
  private isolated: number[] = [];

  /** Returns the address that the node should advertise. */
  async lay(node: number, peerPort: number): Promise<string> {
    const server = createServer({ noDelay: true }, (caller) => {
      caller.on("error", () => caller.destroy());
      // On loopback a node opens with its name in the clear, but on a trunk not in the first packet.
      const awaitName = (hello: Buffer) => {
        const name = /node-(\d)/.exec(hello.toString("latin1"));
        if (name) {
          this.relay(caller, hello, [node, Number(name[1])], peerPort);
        } else {
          caller.once("data", (more) => awaitName(Buffer.concat([hello, more])));
        }
      };
      awaitName(Buffer.alloc(0));
    });
    this.servers.push(server.listen(0, "127.0.0.1").unref());
    await once(server, "listening");
    return `127.0.0.1:${(server.address() as AddressInfo).port}`;
  }

  async whileCutOff(side: number[], action: () => Promise<unknown>): Promise<void> {
    this.isolated = side;
    for (const [connection, ends] of this.connections) {
      if (this.crossesTheCut(ends)) {
        connection.destroy();
      }
    }
    await action();
    this.isolated = [];
  }

  private crossesTheCut(ends: number[]): boolean {
    return ends.filter((end) => this.isolated.includes(end)).length === 1;
  }

  private relay(caller: Socket, hello: Buffer, ends: number[], peerPort: number): void {
    if (this.crossesTheCut(ends)) {
      caller.destroy();
      return;
    }
    const callee = connect({ port: peerPort, host: "127.0.0.1", noDelay: true }).unref();
    this.connections.set(caller.unref(), ends);
    callee.on("error", () => caller.destroy());
    caller.on("close", () => {
      this.connections.delete(caller);
      callee.destroy();
    });
    callee.write(hello);
    caller.pipe(callee).pipe(caller);
  }
}
