// A thread that pipelines lookups and times them, for the same reason as `sockets.ts`.
import { connect } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { parentPort, workerData } from "node:worker_threads";
import type { Reply } from "../http.js";
import { below, chance } from "../random.js";

const PATIENCE_MS = 25_000;

export interface Burst {
  number: number;
  port: number;
  key: string;
  paths: string[];
}

function now(): number {
  return Number(process.hrtime.bigint()) / 1e6 - workerData;
}

/** Gives the first answer and what follows it, if that answer is whole. */
function parse(bytes: Buffer): [Omit<Reply, "began" | "ended">, Buffer] | undefined {
  const headEnd = bytes.indexOf("\r\n\r\n");
  const [first = "", ...lines] = bytes.subarray(0, Math.max(0, headEnd)).toString().split("\r\n");
  const headers = Object.fromEntries(lines.map((line) => line.toLowerCase().split(": ")));
  const end = headEnd + 4 + Number(headers["content-length"]);
  if (headEnd < 0 || !(bytes.length >= end)) {
    return undefined;
  }
  const text = bytes.subarray(headEnd + 4, end).toString();
  return [{ status: Number(first.split(" ")[1]), text, headers }, bytes.subarray(end)];
}

parentPort?.on("message", async ({ number, port, key, paths }: Burst) => {
  const socket = connect({ host: "127.0.0.1", port, noDelay: true, signal: AbortSignal.timeout(PATIENCE_MS) });
  const starts: number[] = [];
  const replies: Reply[] = [];
  let unread: Buffer = Buffer.alloc(0);
  socket.on("error", () => socket.destroy());
  socket.on("data", (chunk) => {
    unread = Buffer.concat([unread, chunk]);
    for (let next = parse(unread); next; next = parse(unread)) {
      replies.push({ ...next[0], began: starts[replies.length] ?? 0, ended: now() });
      unread = next[1];
    }
    if (replies.length === paths.length) {
      socket.destroy();
    }
  });
  socket.on("close", () => {
    const lost = starts
      .slice(replies.length)
      .map((began) => ({ status: 0, text: "", headers: {}, began, ended: now() }));
    parentPort?.postMessage({ number, replies: [...replies, ...lost] });
  });
  for (const path of paths) {
    if (socket.destroyed) {
      return;
    }
    starts.push(now());
    socket.write(`GET ${path} HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer ${key}\r\n\r\n`);
    if (chance(0.15)) {
      await sleep(below(20));
    }
  }
});
