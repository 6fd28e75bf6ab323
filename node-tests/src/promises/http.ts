import { Agent, type IncomingHttpHeaders, request } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";

/** Longer than any pause, so that what a woken node answers is recorded too. */
const PATIENCE_MS = 25_000;
const agent = new Agent({ keepAlive: true });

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

/** One attempt: it never retries, redirects or throws. */
export function send(url: string, key: string | null, { method, body, headers }: Call = {}): Promise<Reply> {
  const payload = typeof body === "string" || Buffer.isBuffer(body) ? body : JSON.stringify(body);
  const began = performance.now();
  return new Promise((resolve) => {
    const fail = (error: Error) =>
      resolve({ status: 0, text: error.message, headers: {}, began, ended: performance.now() });
    const options = {
      agent,
      method: method ?? (body === undefined ? "GET" : "POST"),
      headers: { ...(key === null ? {} : { authorization: `Bearer ${key}` }), ...headers },
      signal: AbortSignal.timeout(PATIENCE_MS),
    };
    request(url, options, (response) => {
      const chunks: Buffer[] = [];
      response.on("data", (chunk) => chunks.push(chunk)).on("error", fail);
      response.on("end", () => {
        const text = Buffer.concat(chunks).toString();
        resolve({ status: response.statusCode ?? 0, text, headers: response.headers, began, ended: performance.now() });
      });
    })
      .on("error", fail)
      .end(payload);
  });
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
