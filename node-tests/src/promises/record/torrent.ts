import { setTimeout as sleep } from "node:timers/promises";
import type { Event, EventEntry, LogEntry, Result } from "../api.js";
import { eventually, mayRetry, send } from "../http.js";
import type { Verdict } from "../judge/verdict.js";
import type { Nodes } from "../nodes/nodes.js";
import { below, times } from "../random.js";

const ID = "torrent";
/** Above every horizon. A link from below one is no plain repeat, and opens no lanes. */
export const RECENT_TS = 1_500_000_000_000;
const PAIRS = 3001;
const EVENTS_PER_REQUEST = 2000;
/** Lanes open at 200,000 repeats a second. */
const [NEEDED_RATE, OFFERED_RATE] = [220_000, 280_000];
const MEASURED_MS = 3000;
const MOST_IN_FLIGHT_PER_NODE = 16;

/** Acknowledged events with consecutive numbers and positions. */
interface Run {
  position: number;
  number: number;
  length: number;
}

export function isOfTorrent(entry: object): boolean {
  return "id" in entry && entry.id === ID;
}

/**
 * Enough repeats to open a tenant's lanes, on pairs that nothing else touches. They are far too many to read back, so the log
 * is read whole only between the acknowledged ones, and by samples among them. Each has its number in its `ts`, and is sent once.
 */
export class Torrent {
  private readonly runs: Run[] = [];
  private readonly unanswered = new Set<number>();
  private readonly oddAnswers: string[] = [];
  private readonly strays: EventEntry[] = [];
  private requests = 0;

  constructor(
    private readonly nodes: Nodes,
    readonly tenant: string,
  ) {}

  static firstLinks(): Event[] {
    return times(PAIRS, (pair) => ({ op: "link", id: `first-${pair}`, ts: RECENT_TS - 1, identifiers: pairOf(pair) }));
  }

  /** Does the harm once the tenant has saved some seconds of repeats at the rate that opens lanes. */
  async during(harm: () => Promise<unknown>): Promise<void> {
    let isOver = false;
    const saves: number[] = [];
    const gapMs = (1000 * EVENTS_PER_REQUEST * this.nodes.size) / OFFERED_RATE;
    const senders = this.nodes.all().map(async (node) => {
      const inFlight = new Set<Promise<unknown>>();
      for (let due = performance.now(); !isOver; await sleep(due - performance.now())) {
        due = Math.max(due, performance.now() - 100) + gapMs;
        if (inFlight.size < MOST_IN_FLIGHT_PER_NODE) {
          const request: Promise<unknown> = this.post(node)
            .then((isSaved) => isSaved && saves.push(performance.now()))
            .finally(() => inFlight.delete(request));
          inFlight.add(request);
        }
      }
      await Promise.all(inFlight);
    });
    const rate = () =>
      (saves.filter((time) => time > performance.now() - MEASURED_MS).length * EVENTS_PER_REQUEST * 1000) / MEASURED_MS;
    try {
      await eventually("the rate that opens lanes", async () => rate() > NEEDED_RATE);
      await harm();
    } finally {
      isOver = true;
      await Promise.all(senders);
    }
  }

  /** All entries that are not the torrent's. */
  async readRestOfLog(): Promise<LogEntry[]> {
    const entries: LogEntry[] = [];
    let after = 0;
    this.runs.sort((a, b) => a.position - b.position);
    for (const { position, length } of [...this.runs, { position: Infinity, length: 0 }]) {
      while (after < position - 1) {
        const page = await this.page(after, Math.min(5000, position - 1 - after));
        entries.push(...page);
        after = page.at(-1)?.position ?? Infinity;
      }
      after = position + length - 1;
    }
    for (const entry of entries.filter(isOfTorrent)) {
      this.strays.push(entry as EventEntry);
    }
    return entries.filter((entry) => !isOfTorrent(entry));
  }

  /** Call this once the rest of the log has been read. */
  async judge(verdict: Verdict): Promise<void> {
    verdict.tenant = this.tenant;
    verdict.same("explicit", "odd answers to the torrent", this.oddAnswers, []);
    const numbers = new Set<number>();
    for (const { ts, position, identifiers } of this.strays) {
      const number = ts - RECENT_TS;
      const isExpected = this.unanswered.has(Math.floor(number / EVENTS_PER_REQUEST)) && !numbers.has(number);
      verdict.require("once", isExpected, () => `repeat ${ts} at ${position} was saved elsewhere too, or turned away`);
      verdict.same("prefix", `the entry at ${position}`, identifiers, pairOf(number));
      numbers.add(number);
    }
    const marks = new Float64Array(PAIRS);
    const raise = (number: number) => {
      marks[number % PAIRS] = Math.max(marks[number % PAIRS] ?? 0, number);
    };
    let end = 0;
    for (const { position, number, length } of this.runs) {
      verdict.require("saved", position >= end, () => `two events were acknowledged at ${position}`);
      end = position + length;
      const offset = below(length);
      const [entry] = (await this.page(position + offset - 1, 1)) as EventEntry[];
      const expected = [position + offset, RECENT_TS + number + offset, pairOf(number + offset)];
      verdict.same("saved", "a repeat in the log", [entry?.position, entry?.ts, entry?.identifiers], expected);
      verdict.count("sampled repeats");
      for (let each = number; each < number + length; each++) {
        raise(each);
      }
    }
    for (const number of numbers) {
      raise(number);
    }
    for (const [pair, mark] of marks.entries()) {
      const path = `/v1/tenants/${this.tenant}/links?identifier=${pairOf(pair)[0]}`;
      const { links } = await this.nodes.ask<{ links: { ts: number }[] }>(path);
      verdict.same("saved", `the mark of ${pairOf(pair)}`, links[0]?.ts, RECENT_TS + mark);
    }
  }

  private async post(node: number): Promise<boolean> {
    const request = this.requests++;
    const first = request * EVENTS_PER_REQUEST;
    const line = (number: number) =>
      `{"id":"${ID}","ts":${RECENT_TS + number},"identifiers":["${pairOf(number).join('","')}"]}`;
    const body = times(EVENTS_PER_REQUEST, (index) => line(first + index)).join("\n");
    const reply = await send(`${this.nodes.url(node)}/v1/tenants/${this.tenant}/events`, this.nodes.key, { body });
    const results: Result[] = reply.status === 200 ? JSON.parse(reply.text).results : [];
    let run: Run | undefined;
    let isSound = results.length === EVENTS_PER_REQUEST;
    for (const [index, { status, position = 0 }] of results.entries()) {
      const next = run ? run.position + run.length : 1;
      isSound &&= status === "applied" && position >= next;
      if (!run || position !== next) {
        run = { position, number: first + index, length: 0 };
        this.runs.push(run);
      }
      run.length++;
    }
    if (reply.status === 0 || reply.status === 503) {
      this.unanswered.add(request);
    }
    if (!isSound && !mayRetry(reply)) {
      this.oddAnswers.push(reply.text.slice(0, 300));
    }
    return isSound;
  }

  private async page(after: number, limit: number): Promise<LogEntry[]> {
    const path = `/v1/tenants/${this.tenant}/log?after=${after}&limit=${limit}`;
    return (await this.nodes.ask<{ events: LogEntry[] }>(path)).events;
  }
}

function pairOf(number: number): string[] {
  return [`login:t${number % PAIRS}`, `tab:t${number % PAIRS}`];
}
