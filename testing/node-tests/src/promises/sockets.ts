// A thread that only makes calls and times them. The clients' thread can be busy for a second, which would count against the nodes.
import http, { type IncomingHttpHeaders } from "node:http";
import https from "node:https";
import { parentPort, workerData } from "node:worker_threads";

/** Longer than any pause, so that what a woken node answers is recorded too. */
const PATIENCE_MS = 25_000;
const plain = { request: http.request, agent: new http.Agent({ keepAlive: true }) };
const secure = { request: https.request, agent: new https.Agent({ keepAlive: true }) };

export interface Order {
  number: number;
  url: string;
  method: string;
  headers: Record<string, string>;
  payload: string | Uint8Array | undefined;
  ca: string | undefined;
}

/** The main thread's `performance.now()`. */
function now(): number {
  return Number(process.hrtime.bigint()) / 1e6 - workerData;
}

parentPort?.on("message", ({ number, url, method, headers, payload, ca }: Order) => {
  const { request, agent } = url.startsWith("https:") ? secure : plain;
  const began = now();
  const end = (status: number, text: string, headers: IncomingHttpHeaders) =>
    parentPort?.postMessage({ number, reply: { status, text, headers, began, ended: now() } });
  const fail = (error: Error) => end(0, error.message, {});
  const options = { agent, method, headers, ca, signal: AbortSignal.timeout(PATIENCE_MS) };
  request(url, options, (response) => {
    const chunks: Buffer[] = [];
    response.on("data", (chunk) => chunks.push(chunk)).on("error", fail);
    response.on("end", () => end(response.statusCode ?? 0, Buffer.concat(chunks).toString(), response.headers));
  })
    .on("error", fail)
    .end(payload);
});
