import { once } from "node:events";
import { type AddressInfo, connect, createServer } from "node:net";

export interface LossyProxy {
  url: string;
  close(): void;
}

/** Passes everything on, except the first answer: it runs `meanwhile` and then cuts that connection. */
export async function loseFirstAnswer(target: string, meanwhile: () => Promise<unknown>): Promise<LossyProxy> {
  const { hostname, port } = new URL(target);
  let first = true;
  const server = createServer((client) => {
    const node = connect(Number(port), hostname);
    client.on("error", () => node.destroy());
    node.on("error", () => client.destroy());
    client.pipe(node);
    if (first) {
      first = false;
      node.once("data", () => void meanwhile().finally(() => client.resetAndDestroy()));
    } else {
      node.pipe(client);
    }
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`, close: () => server.close() };
}
