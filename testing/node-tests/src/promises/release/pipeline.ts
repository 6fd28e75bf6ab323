import { Worker } from "node:worker_threads";
import type { Reply } from "../http.js";
import type { Burst } from "./pipeline-thread.js";

const awaited = new Map<number, (replies: Reply[]) => void>();
let burstsMade = 0;

const clockOriginMs = -performance.now() + Number(process.hrtime.bigint()) / 1e6;
const thread = new Worker(new URL("./pipeline-thread.js", import.meta.url), { workerData: clockOriginMs });
thread.on("message", ({ number, replies }: { number: number; replies: Reply[] }) => {
  awaited.get(number)?.(replies);
  awaited.delete(number);
  if (awaited.size === 0) {
    thread.unref();
  }
});
thread.unref();

/** Writes the requests to one connection without waiting for answers. There is a reply for each that was written. */
export function pipeline(port: number, key: string, paths: string[]): Promise<Reply[]> {
  const burst: Burst = { number: burstsMade++, port, key, paths };
  thread.ref();
  thread.postMessage(burst);
  return new Promise((resolve) => awaited.set(burst.number, resolve));
}
