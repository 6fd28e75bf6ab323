import { setTimeout as sleep } from "node:timers/promises";
import { below } from "../random.js";

/** Work that is repeated at random gaps until it is stopped. */
export class Loops {
  isRunning = true;
  private readonly loops = new Map<string, Promise<void>>();
  private readonly others = new Set<Promise<unknown>>();

  /** Does nothing if a loop of that name runs already. */
  start(name: string, meanGapMs: number, step: () => Promise<unknown>): void {
    this.isRunning = true;
    if (!this.loops.has(name)) {
      this.loops.set(name, this.repeat(meanGapMs, step));
    }
  }

  /** A stop waits for this too. */
  include(work: Promise<unknown>): void {
    this.others.add(work);
    work.then(() => this.others.delete(work));
  }

  async stop(): Promise<void> {
    this.isRunning = false;
    await Promise.all(this.loops.values());
    await Promise.all(this.others);
    this.loops.clear();
  }

  private async repeat(meanGapMs: number, step: () => Promise<unknown>): Promise<void> {
    while (this.isRunning) {
      await step();
      await sleep(below(2 * meanGapMs));
    }
  }
}
