/** The shapes of what the HTTP API takes and gives. */

export type Op = "link" | "unlink" | "release" | "retry" | "block" | "unblock";

export interface Event {
  op: Op;
  id?: string;
  ts?: number;
  identifiers: string[];
  confirmed?: boolean;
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
  weak_joins: "none" | "first" | "any";
  alias_types?: string[];
}

export type PolicyChange = Partial<Omit<Policy, "limits">> & { limits?: Record<string, number | null> };
export type EventEntry = Event & { id: string; position: number; ts: number };
export type PolicyEntry = Policy & { position: number; op: "policy" };
export type LogEntry = (EventEntry | PolicyEntry) & { received_at?: number | null };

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
  profile_id?: string | null;
  profile_of?: string;
  version?: number | null;
  ignored?: { identifier: string; reason: string }[];
}

export interface Profile {
  profile_id: string;
  version: number;
  as_of: number;
  size: number;
  identifiers?: string[];
  redirected_from?: string;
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

export interface Change {
  position: number;
  kind: string;
  from: string[];
  to: string[];
  moved: Record<string, string>;
  removed?: string[];
}

export interface TenantInfo extends Policy {
  position: number;
  identifiers: number;
  profiles: number;
  held: number;
  purged_to: number;
  archive_purged_to: number;
  home: number;
  shards: number[];
}

export interface ChangePage {
  changes: Change[];
  cursor: string;
  as_of: number;
  error?: string;
}

export interface ClusterInfo {
  level: number;
  control: { leader: string | null; replicas: string[] };
  problems: { kind: string }[];
  nodes: { id: string; url: string; state: string }[];
  shards: { id: number; leader: string | null; replicas: string[] }[];
}
