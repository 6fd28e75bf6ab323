import { once } from "node:events";
import { connect, createServer } from "node:net";
import { pipeline } from "node:stream";

/** Passes the connections to an address on to a local port, until the signal ends them all. */
export async function forward(host: string, port: number, target: number, signal: AbortSignal): Promise<void> {
  const server = createServer({ noDelay: true, allowHalfOpen: true }, (caller) => {
    const node = connect({ host: "127.0.0.1", port: target, noDelay: true, allowHalfOpen: true, signal });
    pipeline(caller, node, caller, () => {});
  });
  await once(server.listen({ host, port, signal }), "listening");
}
