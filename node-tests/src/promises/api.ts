/** The shapes of what the HTTP API takes and gives. */

export type Op = "link" | "unlink" | "release" | "retry" | "block" | "unblock" | "erase" | "unsuppress";

export interface Event {
  op: Op;
  id: string;
  ts?: number;
  identifiers: string[];
  confirmed?: boolean;
  scope?: "profile" | "identifier";
  suppress?: boolean;
}

export interface Policy {
  max_profile_size: number;
  limits: Record<string, number>;
  weak_types: string[];
  auto_repair: boolean;
  phone_region: string | null;
  partitions: number;
  confirm_emails: boolean;
  hashed_emails: boolean;
  expire_after_days: Record<string, number>;
  purge_after_hours: number;
}

type Tables = "limits" | "expire_after_days";
export type PolicyChange = Partial<Omit<Policy, Tables> & Record<Tables, Record<string, number | null>>>;

interface Entry {
  position: number;
  received_at: number;
  key_id: string | null;
}

export type EventEntry = Entry & Event & { ts: number; received?: boolean; linked?: string[][]; held?: string[][] };
export type ExpiryEntry = Entry & { op: "expire"; type: string; ts: number; identifiers: string[] };
export type PolicyEntry = Entry & Policy & { op: "policy" };
export type LogEntry = EventEntry | ExpiryEntry | PolicyEntry;

export function isEvent(entry: LogEntry): entry is EventEntry {
  return entry.op !== "policy" && entry.op !== "expire";
}

export interface HeldPair {
  pair: string[];
  reason: string;
}

export interface Result {
  status: string;
  position?: number;
  reason?: string;
  held?: HeldPair[];
  still_connected?: boolean;
  ignored?: { identifier: string; reason: string }[];
}

export interface Profile {
  profile_id: string;
  version: number;
  as_of: number;
  size: number;
  identifiers?: string[];
  redirected_from?: string;
  former_ids?: string[];
}

export interface Key {
  key: string;
  key_id: string;
}

export interface Lookup {
  identifier: string;
  at_least?: number;
}

export interface Routes {
  endpoints: { url: string; cell: number }[];
  shards: number[][];
  homes: Record<string, number>;
  slots: Record<string, [firstSlot: number, shard: number][]>;
}

export interface Change<Id = string> {
  position: number;
  kind: string;
  from: Id[];
  to: Id[];
  moved: Record<string, Id>;
  removed?: string[];
  redirects?: Record<string, Id | null>;
}

export interface TenantInfo extends Policy {
  position: number;
  purged_to: number;
  identifiers: number;
  profiles: number;
  held: number;
  home: number;
  shards: number[];
}

export interface ClusterInfo {
  nodes: { id: string; url: string; state: string }[];
  shards: { id: number; leader: string | null; replicas: string[] }[];
}
