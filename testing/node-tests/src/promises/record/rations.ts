import type { Event } from "../api.js";
import type { Nodes } from "../nodes/nodes.js";
import { chance, pick } from "../random.js";
import type { Traffic } from "./traffic.js";

const RECENT_BATCHES = 50;
/** So that even the end of a slow step has new events to lose. They count against the next ration. */
const NEW_SHARE_PAST_RATION = 0.1;

/** Makes tenants grow by the step and not by the second. One that is past its ration keeps its pace with redeliveries. */
export class Rations {
  private nodeSteps = 0;

  constructor(private readonly nodes: Nodes) {
    this.renew();
  }

  renew(): void {
    this.nodeSteps += this.nodes.size;
  }

  limit(traffic: Traffic, batchesPerNodeStep: number, isHeldBack = () => false): Traffic {
    const made: Event[][] = [];
    const events = () => {
      const isPastRation = made.length >= (isHeldBack() ? 1 : this.nodeSteps * batchesPerNodeStep);
      if (isPastRation && !chance(NEW_SHARE_PAST_RATION)) {
        return [...pick(made.slice(-RECENT_BATCHES))];
      }
      const batch = traffic.events();
      made.push(batch);
      return [...batch];
    };
    return { ...traffic, events };
  }
}
