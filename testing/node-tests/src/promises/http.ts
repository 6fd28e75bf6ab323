import type { IncomingHttpHeaders } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import { Worker } from "node:worker_threads";
import type { Order } from "./sockets.js";

const awaited = new Map<number, (reply: Reply) => void>();
let ordersMade = 0;
let ca: string | undefined;

const clockOriginMs = -performance.now() + Number(process.hrtime.bigint()) / 1e6;
const sockets = new Worker(new URL("./sockets.js", import.meta.url), { workerData: clockOriginMs });
sockets.on("message", ({ number, reply }: { number: number; reply: Reply }) => {
  awaited.get(number)?.(reply);
  awaited.delete(number);
  if (awaited.size === 0) {
    sockets.unref();
  }
});
sockets.unref();

export interface Call {
  method?: string;
  /** Text and bytes are sent as they are, and anything else as JSON. */
  body?: unknown;
  headers?: Record<string, string>;
}

export interface Reply {
  /** 0 if no whole answer came. */
  status: number;
  text: string;
  headers: IncomingHttpHeaders;
  began: number;
  ended: number;
}

export function trust(authorities: string): void {
  ca = authorities;
}

/** One attempt: it never retries, redirects or throws. */
export function send(url: string, key: string | null, { method, body, headers }: Call = {}): Promise<Reply> {
  const payload = typeof body === "string" || Buffer.isBuffer(body) ? body : JSON.stringify(body);
  const order: Order = {
    number: ordersMade++,
    url,
    method: method ?? (body === undefined ? "GET" : "POST"),
    headers: { ...(key === null ? {} : { authorization: `Bearer ${key}` }), ...headers },
    payload,
    ca,
  };
  sockets.ref();
  sockets.postMessage(order);
  return new Promise((resolve) => awaited.set(order.number, resolve));
}

/** Waits for the end of each call that has begun by now. */
export async function awaitCallsUnderWay(): Promise<void> {
  const numbers = [...awaited.keys()];
  await eventually("calls to end", async () => !numbers.some((number) => awaited.has(number)));
}

export function mayRetry(reply: Reply): boolean {
  return [0, 429, 503].includes(reply.status);
}

export function jsonLines<Line>(text: string): Line[] {
  return text.split("\n").flatMap((line) => (line ? [JSON.parse(line)] : []));
}

/** Polls until the probe gives something. */
export async function eventually<Value>(what: string, probe: () => Promise<Value | false | undefined>): Promise<Value> {
  const deadline = performance.now() + 90_000;
  while (performance.now() < deadline) {
    const value = await probe();
    if (value !== false && value !== undefined) {
      return value;
    }
    await sleep(200);
  }
  throw new Error(`waited 90 seconds for ${what}`);
}
