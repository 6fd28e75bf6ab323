import type { Event } from "../api.js";
import { below, chance, pick, times } from "../random.js";
import { PLACEHOLDER, type Traffic } from "../record/traffic.js";

export const ALIAS = "legacy";
const RECENT_LINKS = 60;
let repeatsMade = 0;

/** Adds old profile IDs to some links and unlinks. There are few, so that profiles contend for them. */
export function withAliases(traffic: Traffic): Traffic {
  let count = 0;
  const alias = () => `${ALIAS}:old${Math.floor(count / 12) + below(8)}`;
  const add = (event: Event): Event => {
    count++;
    const [first] = event.identifiers;
    if (event.op === "link" && first && chance(0.25)) {
      return { ...event, identifiers: event.identifiers.toSpliced(below(2), 0, alias()) };
    }
    const isPair = ["unlink", "release"].includes(event.op);
    return isPair && first && chance(0.3) ? { ...event, identifiers: [first, alias()] } : event;
  };
  return { events: () => traffic.events().map(add), identifier: () => (chance(0.15) ? alias() : traffic.identifier()) };
}

/** Most batches see recent links again, whether or not they have been cut since. Half of those carry no `id`. */
export function withRepeats(traffic: Traffic): Traffic {
  let recent: Event[] = [];
  let newest = 0;
  const repeat = (hasId: boolean): Event => {
    const { identifiers, ts = 0 } = pick(recent);
    const id = hasId ? `r${repeatsMade++}` : undefined;
    return { op: "link", id, ts: pick([ts, ts + 1, ++newest, ++newest]), identifiers };
  };
  const events = () => {
    if (recent.length > 0 && chance(0.6)) {
      const hasId = chance(0.5);
      return times(1 + below(20), () => repeat(hasId));
    }
    const made = traffic.events();
    const links = made.filter(({ op, identifiers }) => op === "link" && !identifiers.includes(PLACEHOLDER));
    recent = [...recent, ...links].slice(-RECENT_LINKS);
    newest = Math.max(newest, ...made.map(({ ts }) => ts ?? 0));
    return made;
  };
  return { ...traffic, events };
}
