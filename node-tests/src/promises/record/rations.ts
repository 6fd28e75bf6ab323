import type { Event } from "../api.js";
import { chance, pick } from "../random.js";
import type { Traffic } from "./traffic.js";

const RECENT_BATCHES = 50;
/** So that even the end of a slow step has new events to lose. They count against the next ration. */
const NEW_SHARE_PAST_RATION = 0.1;

/** Makes tenants grow by the step and not by the second. One that is past its ration keeps its pace with redeliveries. */
export class Rations {
  private steps = 1;

  constructor(private readonly batchesPerStep: number) {}

  renew(): void {
    this.steps++;
  }

  limit(traffic: Traffic): Traffic {
    const made: Event[][] = [];
    const events = () => {
      if (made.length >= this.steps * this.batchesPerStep && !chance(NEW_SHARE_PAST_RATION)) {
        return [...pick(made.slice(-RECENT_BATCHES))];
      }
      const batch = traffic.events();
      made.push(batch);
      return [...batch];
    };
    return { ...traffic, events };
  }
}
