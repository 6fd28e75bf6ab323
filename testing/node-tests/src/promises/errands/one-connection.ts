import { Agent, get } from "node:http";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

/** Makes the lookups in turn until the connection breaks, and gives the `as_of` of each answer that has one. */
export async function readOnOneConnection(url: string, key: string, paths: string[]): Promise<number[]> {
  const options = { agent: new Agent({ keepAlive: true, maxSockets: 1 }), headers: { authorization: `Bearer ${key}` } };
  const seen: number[] = [];
  for (const [index, path] of paths.entries()) {
    const answer = await new Promise((resolve, reject) => {
      const request = get(url + path, options, (response) =>
        resolve(index === 0 || request.reusedSocket ? json(response) : undefined),
      ).on("error", reject);
    }).catch(() => undefined);
    if (!answer) {
      break;
    }
    const { as_of: asOf } = answer as { as_of?: number };
    seen.push(...(asOf === undefined ? [] : [asOf]));
    await sleep(20);
  }
  options.agent.destroy();
  return seen;
}
