import type { Event, Op, PolicyChange } from "../api.js";
import { hashed, kindOf } from "../identifiers.js";
import { below, chance, pick, times } from "../random.js";

/** Every link may carry this. It must be reported as ignored, and be nowhere in the log. */
export const PLACEHOLDER = "device:00000000-0000-0000-0000-000000000000";

/** A type that no identifier has. Its limit numbers the changes of policy, so that each can be found in the log. */
export const SERIAL = "serial";

export interface Traffic {
  events(): Event[];
  /** An identifier that probably exists. */
  identifier(): string;
  policyChange?(): PolicyChange;
  /** Nobody reads for three seconds in four, since a waiting reader makes a follower catch up. */
  hasLulls?: boolean;
}

const OPS: Op[] = [...times<Op>(14, () => "link"), "unlink", "unlink", "unlink", "release", "retry", "unblock"];
const EVENTS_PER_VILLAGE = 120;
const FIRST_TS = 200_000_000_000;
const MILLIS_PER_EVENT = 1_200_000;
const LOGINS_PER_HUB = 24;
let eventsMade = 0;

function event(op: Op, ts: number, identifiers: string[]): Event {
  return { op, id: `e${eventsMade++}`, ts, identifiers };
}

/** A few dozen identifiers at a time, with every op, disordered times, odd spellings and devices that many share. */
export function villages(hasRestlessPolicy: boolean): Traffic {
  let count = 0;
  let hubLinks = 0;
  const identifier = () => {
    const newest = Math.floor(count / EVENTS_PER_VILLAGE);
    const village = chance(0.99) ? newest : below(newest + 1);
    return pick([
      `login:${pick(["\u00e9", "e\u0301", "\uff5e", "\u{1f600}"])}${village}`,
      pick([`email:v${village}-${below(5)}@example.com`, ` EMAIL:\u00a0V${village}-${below(5)}@Example.com\u2003`]),
      hashed(`email:v${village}-${below(8)}@example.com`),
      pick([String, hashed])(`phone:+1415${5_000_000 + 3 * village + below(3)}`),
      `${pick(["crm", "crm2", "crm_id", "zone"])}:v:${village}`,
      `device:${pick(["abcdef", "ABCDEF"])}${String(4 * village + below(4)).padStart(26, "0")}`,
      `cookie:c${village}-${below(12)}`,
      `cookie:C${village}-${below(12)}`,
    ]);
  };
  const hubEvent = () => {
    const hub = Math.floor(hubLinks++ / LOGINS_PER_HUB);
    const partner = hub % 2 === 0 ? `login:guest${hubLinks}` : `email:guest${hubLinks}@example.com`;
    const isPardoned = hub % 3 === 0 && chance(0.1);
    return isPardoned ? event("unblock", 0, [`device:hub${hub}`]) : event("link", 0, [partner, `device:hub${hub}`]);
  };
  const villageEvent = () => {
    const op = chance(0.015) ? "block" : pick(OPS);
    const size = op === "block" || op === "unblock" ? 1 : chance(0.01) ? 13 : 2 + below(3);
    const identifiers = [...(size > 1 ? [`cookie:new${count}`] : []), ...times(size, identifier)];
    const kept = new Set(identifiers.map((each) => kindOf(each.trim().toLowerCase()))).size;
    const named = kept > 2 && chance(0.8) ? identifiers.slice(1) : identifiers;
    const ts = FIRST_TS + MILLIS_PER_EVENT * (count++ - below(60));
    const made = event(op, ts, op === "link" && chance(0.05) ? [...named, PLACEHOLDER] : named);
    return op === "link" && chance(0.1) ? { ...made, confirmed: true } : made;
  };
  const contestedIntroduction = () => {
    const tablet = eventsMade;
    const people = [`login:first${tablet}`, `email:first${tablet}@example.com`, `login:second${tablet}`];
    return people.map((person) => event("link", 0, [person, `device:tablet${tablet}`]));
  };
  const policyChange = (): PolicyChange =>
    pick([
      { max_profile_size: pick([2, 9, 30, 1000, 1000]) },
      { confirm_emails: chance(0.8) },
      { weak_joins: pick(["none", "first", "first", "any"] as const) },
      { limits: { login: pick([1, 2, null]), cookie: pick([3, null]) } },
      { weak_types: pick([[], ["crm", "cookie"], ["phone", "device", "cookie"]]) },
    ]);
  return {
    events: () => [
      ...times(1 + below(10), () => (chance(0.06) ? hubEvent() : villageEvent())),
      ...(chance(0.03) ? contestedIntroduction() : []),
    ],
    identifier,
    ...(hasRestlessPolicy ? { policyChange } : {}),
  };
}

/** Grows trees of over a thousand cookies, and cuts and rejoins their branches. */
export function forest(): Traffic {
  const size = 1500;
  let count = 0;
  const cookie = (index: number) => `cookie:leaf${index}`;
  const branch = (index: number) => [cookie(index), cookie(Math.floor(index / 3))];
  const next = () => {
    count++;
    return count <= size
      ? event("link", count, branch(count))
      : event(chance(0.2) ? "unlink" : "link", count, branch(1 + below(pick([8, 40, size]))));
  };
  return { events: () => times(count < size ? 50 : 1, next), identifier: () => cookie(below(size)) };
}

/** Long names in small profiles, mostly linked before. A third of the events and most lookups go to six hot households. */
export function crowd(): Traffic {
  let count = 0;
  let changes = 0;
  const household = (hotShare: number) => (chance(hotShare) ? below(6) : below(count / 20));
  const name = (type: string, home: number, index = 0) => `${type}:${`${home}-${index}`.padEnd(120, "x")}`;
  const cookie = (home: number) => name("cookie", home, below(4));
  const next = () => {
    const home = household(0.33);
    const identifiers = chance(0.8)
      ? [name("login", home), cookie(home)]
      : pick([
          [name("cookie", home), name("cookie", home ^ 1)],
          [name("crm", home), name("device", home), cookie(home)],
          [name("device", home), `cookie:once${count}`].slice(home < 6 ? 1 : 0),
        ]);
    const isCut = identifiers.length > 1 && chance(home < 6 ? 0.02 : 0.06);
    // Only an event that comes very late depends on a mark that repeats have raised.
    const ts = chance(isCut ? 0.5 : 0.2) ? below(count) : count - below(60);
    count++;
    return event(isCut ? "unlink" : "link", ts, identifiers);
  };
  return {
    events: () => times(10, next),
    identifier: () => (chance(0.3) ? name("login", household(0.7)) : cookie(household(0.7))),
    policyChange: () => ({ limits: { [SERIAL]: ++changes } }),
  };
}

/** Three lobes of 1,200 cookies, which are parted and joined while they gain members and inner links and lose branches. */
export function lobes(): Traffic {
  const size = 3 * 1200;
  let count = 0;
  let grown = 3;
  const cookie = (index: number) => `cookie:${index}.`;
  const branch = (index: number) => [cookie(index), cookie(3 * Math.floor((index - 3) / 12) + (index % 3))];
  const grow = () => event("link", count++, branch(grown++));
  const disturb = () => {
    const [lobe, member] = [below(3), 3 + below(grown - 3)];
    const bridge = [cookie(lobe), cookie((lobe + 1) % 3)];
    const [op, identifiers] = chance(0.7)
      ? [pick<Op>(["link", "unlink"]), bridge]
      : pick<[Op, string[]]>([
          ["link", branch(grown++)],
          ["link", [cookie(member), cookie(member + 3)]],
          ["link", branch(member)],
          ["unlink", branch(member)],
          ["block", [cookie(member)]],
        ]);
    return event(op, count++, identifiers);
  };
  return {
    events: () => (grown < size ? times(400, grow) : times(1 + below(2), disturb)),
    identifier: () => cookie(below(grown)),
  };
}

/** Fills memory with links of about a kilobyte each. */
export function ballast(links: number): Traffic {
  let count = 0;
  const long = (type: string, index: number) => `${type}:${String(index).padEnd(500, "x")}`;
  const next = () => event("link", 1, [long("login", count), long("cookie", count++)]);
  return {
    events: () => times(count < links ? 60 : 1, next),
    identifier: () => long("cookie", below(count + 1)),
  };
}
