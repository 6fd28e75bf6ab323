import { isDeepStrictEqual } from "node:util";
import type { Profile, Result } from "../api.js";
import { mayRetry } from "../http.js";
import { hashed, typeOf } from "../identifiers.js";
import type { History } from "../record/history.js";
import { type Bid, KEY_TYPES, type Stats } from "./bidders.js";
import { type Case, Findings } from "./findings.js";
import { Past } from "./past.js";
import { rankOf, strongest } from "./ranks.js";
import { judgeStamp } from "./stamps.js";

const HALF_AN_HOUR_MS = 1_800_000;

type Of<Kind> = Extract<Bid, { kind: Kind }>;
type Bids = { bids: Bid[] };

function isInOrder(seen: { least: number; most: number }[], listed: number): boolean {
  return seen
    .slice(0, listed)
    .every(({ most }, index) => seen.slice(index + 1).every(({ least }) => least <= most + HALF_AN_HOUR_MS));
}

function judgeTyped(found: Findings, past: Past, bid: Of<"typed">): void {
  const { as_of: asOf, identifiers: listed = [] }: Profile = JSON.parse(bid.reply.text);
  const members = past.membersOf(past.profileOf(bid.identifier, asOf) ?? "", asOf);
  const types = bid.types ?? (bid.hasTypedKey ? KEY_TYPES : undefined);
  const hashes = members.filter((member) => typeOf(member) === "email").map(hashed);
  const wanted = types ? [...members, ...hashes].filter((member) => types.includes(typeOf(member))) : members;
  const evidence = () => ({ bid, wanted });
  if (bid.hasTypedKey) {
    const isWithin = listed.every((member) => KEY_TYPES.includes(typeOf(member)));
    found.require("a key's types", isWithin, evidence);
  }
  const isSubset = new Set(listed).size === listed.length && listed.every((member) => wanted.includes(member));
  found.require("typed members", isSubset && (bid.limit !== undefined || listed.length === wanted.length), evidence);
  for (const type of bid.limit === undefined ? [] : new Set(wanted.map(typeOf))) {
    const [all = [], given = []] = [wanted, listed].map((some) => some.filter((member) => typeOf(member) === type));
    found.require("limit", given.length === Math.min(all.length, bid.limit ?? 0), evidence);
    if (all.length > 1) {
      const omitted = all.filter((member) => !given.includes(member));
      const seen = [...given, ...omitted].map((member) => ({ member, ...past.lastSeen(member, asOf) }));
      found.require("most recent first", isInOrder(seen, given.length), () => ({ bid, seen }));
    }
  }
}

function judgePick(found: Findings, past: Past, bid: Of<"pick">): void {
  const { as_of: asOf, profile, matched, conflict } = JSON.parse(bid.reply.text);
  const known = bid.identifiers.filter((identifier) => past.profileOf(identifier, asOf));
  const best = strongest(known);
  const wanted = best && rankOf(best) <= Math.min(...bid.identifiers.map(rankOf)) ? best : null;
  const ids = new Set(known.map((identifier) => past.profileOf(identifier, asOf)));
  const isRight = matched === wanted && profile?.profile_id === (wanted ? past.profileOf(wanted, asOf) : undefined);
  found.require("pick", isRight && conflict === ids.size > 1, () => ({ bid, wanted, known }));
  if (best) {
    found.count(wanted ? `picks with conflict ${conflict}` : "picks with a stronger unknown");
  }
}

function judgeStamps(found: Findings, past: Past, bid: Of<"stamp">): void {
  const results: Result[] = JSON.parse(bid.reply.text).results;
  bid.events.forEach((event, index) => {
    const result = results[index];
    if (event.op === "link" && result?.position !== undefined) {
      judgeStamp(found, past, event, result);
    }
  });
}

/** As if each link got the ID that its identifier has at its position. */
function withoutNulls(bid: Bid, past: Past): Bid {
  if (bid.kind !== "stamp" || bid.reply.status !== 200) {
    return bid;
  }
  const results = (JSON.parse(bid.reply.text).results as Result[]).map((result) => {
    const id = result.profile_id === null && past.profileOf(result.profile_of ?? "", result.position ?? 0);
    return id ? { ...result, profile_id: id, version: past.versionOf(id, result.position ?? 0) } : result;
  });
  return { ...bid, reply: { ...bid.reply, text: JSON.stringify({ results }) } };
}

function judgeStats(found: Findings, past: Past, bid: Of<"stats">): void {
  const stats: Stats = JSON.parse(bid.reply.text);
  const tally = (keys: (string | number)[]) => {
    const counts: Record<string, number> = {};
    for (const key of keys) {
      counts[key] = (counts[key] ?? 0) + 1;
    }
    return counts;
  };
  const members = past.everybody(stats.as_of);
  const sizes = Object.values(tally(members.map(({ id }) => id)));
  const wanted = [
    tally(members.map(({ spelling }) => typeOf(spelling))),
    tally(sizes.map((size) => 2 ** Math.floor(Math.log2(size)))),
  ];
  const isRight = isDeepStrictEqual([stats.identifiers_by_type, stats.profiles_by_size], wanted);
  found.require("stats", isRight, () => ({ bid, wanted }));
}

function judgeBid(found: Findings, past: Past, bid: Bid): void {
  if (bid.kind === "connection") {
    const isRising = bid.positions.every((position, index) => position >= (bid.positions[index - 1] ?? 0));
    found.require("one connection", isRising, () => bid);
  } else if (bid.kind === "forbidden") {
    if (!mayRetry(bid.reply)) {
      found.require("forbidden", bid.reply.status === 403, () => bid);
    }
  } else if (bid.reply.status === 200) {
    if (bid.kind === "typed") {
      judgeTyped(found, past, bid);
    } else if (bid.kind === "pick") {
      judgePick(found, past, bid);
    } else if (bid.kind === "stamp") {
      judgeStamps(found, past, bid);
    } else {
      judgeStats(found, past, bid);
    }
  }
}

function edit(kind: Bid["kind"], pattern: RegExp, text: string): (record: Bids) => Bids {
  return ({ bids }) => ({
    bids: bids
      .filter((bid) => bid.kind === kind)
      .slice(0, kind === "stats" ? 20 : 3000)
      .map((bid) => ({ ...bid, reply: { ...bid.reply, text: bid.reply.text.replace(pattern, text) } })),
  });
}

const FORGERIES: Case<Bids>["forgeries"] = [
  ["typed members", edit("typed", /"identifiers":\["[^"]*",/, '"identifiers":[')],
  ["a key's types", edit("typed", /"identifiers":\[\]/, '"identifiers":["login:a"]')],
  ["limit", edit("typed", /"identifiers":\[.+\]/, '"identifiers":[]')],
  [
    "most recent first",
    ({ bids }) => ({ bids: bids.filter((bid) => bid.kind === "typed" && bid.limit === 2).map(reversed) }),
  ],
  ["pick", edit("pick", /"conflict":true/, '"conflict":false')],
  ["pick", edit("pick", /"matched":"[^"]*"/, '"matched":null')],
  ["stamp", edit("stamp", /"version":\d+/, '"version":1')],
  ["stamp", edit("stamp", /"profile_of":"login/, '"profile_of":"cookie')],
  ["null stamp", edit("stamp", /"profile_id":"\w+"/, '"profile_id":null')],
  ["stats", edit("stats", /"cookie":/, '"cookie":1')],
  ["forbidden", ({ bids }) => ({ bids: bids.flatMap((bid) => (bid.kind === "forbidden" ? [allowed(bid)] : [])) })],
  [
    "one connection",
    ({ bids }) => ({
      bids: bids.flatMap((bid) =>
        bid.kind === "connection" ? [{ ...bid, positions: bid.positions.toReversed() }] : [],
      ),
    }),
  ],
];

function reversed(bid: Bid): Bid {
  const answer = bid.reply.status === 200 ? JSON.parse(bid.reply.text) : {};
  const text = JSON.stringify({ ...answer, identifiers: answer.identifiers?.toReversed() });
  return { ...bid, reply: { ...bid.reply, text } };
}

function allowed(bid: Bid): Bid {
  return { ...bid, reply: { ...bid.reply, status: 200 } };
}

export function bidsCase(bids: Bid[], histories: History[], upgraded: string[] = []): Case<Bids> {
  const pasts = new Map(
    histories.map((history) => [history.tenant, new Past(history, upgraded.includes(history.tenant))]),
  );
  const forgeries: Case<Bids>["forgeries"] = [
    ...FORGERIES,
    [
      "later holder",
      (record) => ({ bids: record.bids.map((bid) => withoutNulls(bid, pasts.get(bid.tenant) as Past)) }),
    ],
  ];
  return {
    name: "bids",
    record: { bids },
    judge: (record) => {
      const found = new Findings();
      for (const bid of record.bids) {
        judgeBid(found, pasts.get(bid.tenant) as Past, bid);
      }
      return found;
    },
    forgeries,
    mustOccur: [...forgeries.map(([topic]) => topic), "picks with a stronger unknown", "picks with conflict true"],
  };
}
