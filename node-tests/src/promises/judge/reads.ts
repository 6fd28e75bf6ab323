import type { Change, Profile, TenantInfo } from "../api.js";
import { jsonLines } from "../http.js";
import type { Component } from "../model/graph.js";
import { normalise } from "../model/identifiers.js";
import type { Model } from "../model/model.js";
import { policyOf } from "../model/policy.js";
import { type Exchange, errorsOf } from "../record/history.js";
import type { Verdict } from "./verdict.js";

/** Holds what was read against the model, which the caller has brought to the same position. */
export class ReadJudge {
  private readonly publicIds = new Map<number, string>();
  private readonly modelIds = new Map<string, number>();

  constructor(
    private readonly model: Model,
    private readonly verdict: Verdict,
    private readonly lostIds: ReadonlySet<string>,
  ) {}

  /** IDs are opaque, so each is learnt from the change that first shows it, and must then hold everywhere. */
  changes(position: number, actual: Change[], expected: Change<number>[]): void {
    const moved = Object.assign({}, ...actual.map((change) => change.moved));
    for (const [identifier, id] of expected.flatMap((change) => Object.entries(change.moved))) {
      if (!this.publicIds.has(id) && identifier in moved) {
        const name: string = moved[identifier];
        this.verdict.require("stable", !this.modelIds.has(name), () => `${name} is used again at ${position}`);
        this.verdict.require("stable", /^[\w.~-]+$/.test(name), () => `${name} is not URL-safe`);
        this.publicIds.set(id, name);
        this.modelIds.set(name, id);
      }
    }
    const describe = <Id>(changes: Change<Id>[], name: (id: Id | string) => string | undefined) =>
      changes
        .map(({ kind, from, to, moved, removed = [], redirects = {} }) => {
          const moves = Object.entries(moved).map(([identifier, id]) => `${identifier}=${name(id)}`);
          const leads = Object.entries(redirects).map(([old, id]) => `${name(old)}>${id === null ? "gone" : name(id)}`);
          const ids = `${from.map(name).sort()} to ${to.map(name).sort()} with ${leads.sort()}`;
          return `${kind} ${ids}: ${moves.sort()} less ${removed.toSorted()}`;
        })
        .sort();
    const wanted = describe(expected, (id) => this.publicIds.get(Number(id)));
    this.verdict.same("stable", `changes at ${position}`, describe(actual, String), wanted);
  }

  read(exchange: Exchange, position: number): void {
    const { question, reply } = exchange;
    const members = !("members" in question) || question.members;
    const { graph } = this.model;
    const shown = (identifier: string) => this.model.shown(normalise(identifier));
    const what = `${JSON.stringify(question).slice(0, 150)} at ${position} on node ${exchange.node}`;
    const [answer, ...rest] = jsonLines<Profile & { profiles?: (Profile | null)[]; path?: string[] }>(reply.text);
    const found = reply.status === 200 ? answer : undefined;
    this.verdict.count(`${question.kind} reads`);
    for (const profile of Array.isArray(answer?.profiles) ? answer.profiles : []) {
      this.verdict.same("prefix", `as_of in ${what}`, profile?.as_of ?? position, position);
    }
    switch (question.kind) {
      case "resolve":
        this.profile(what, found, graph.find(shown(question.identifier)), members);
        break;
      case "resolve-many":
        question.identifiers.forEach((identifier, index) => {
          this.profile(what, answer?.profiles?.[index], graph.find(shown(identifier)), members);
        });
        break;
      case "resolve-across": {
        const errors = errorsOf(exchange);
        question.lookups.forEach(({ identifier }, index) => {
          if (!errors[index]) {
            this.profile(what, answer?.profiles?.[index], graph.find(shown(identifier)), members);
          }
        });
        break;
      }
      case "profile":
        this.redirect(what, found, question.id, members);
        this.gone(what, reply.status, question.id);
        break;
      case "explain":
        this.path(what, found?.path ?? null, shown(question.from), shown(question.to));
        break;
      case "export":
        this.export(what, rest);
        break;
      default:
        this.tenant(what, JSON.parse(reply.text));
    }
  }

  private profile(
    what: string,
    actual: Profile | null | undefined,
    expected: Component | undefined,
    members = true,
  ): void {
    this.verdict.same(
      "prefix",
      what,
      actual ? [actual.version, actual.size, actual.identifiers?.toSorted()] : null,
      expected ? [expected.version, expected.members.length, members ? expected.members.toSorted() : undefined] : null,
    );
    if (actual && expected) {
      this.verdict.same("stable", `the ID in ${what}`, actual.profile_id, this.publicIds.get(expected.id));
    }
  }

  private redirect(what: string, actual: Profile | undefined, id: string, members: boolean): void {
    const modelId = this.modelIds.get(id);
    const expected = modelId === undefined ? undefined : this.model.graph.follow(modelId);
    const isMergedAway = expected !== undefined && expected.id !== modelId;
    this.profile(what, actual, expected, members);
    this.verdict.same("stable", `redirected_from in ${what}`, actual?.redirected_from, isMergedAway ? id : undefined);
    if (isMergedAway) {
      this.verdict.count("redirects");
    }
  }

  private gone(what: string, status: number, id: string): void {
    const modelId = this.modelIds.get(id);
    const isGone = modelId !== undefined && !this.model.graph.follow(modelId);
    // An ID that only a lost stretch of the log gave out leads nowhere, and may be called unknown or gone.
    if (modelId !== undefined || !this.lostIds.has(id)) {
      this.verdict.same("stable", `whether ${what} is gone`, status === 410, isGone);
    }
    if (isGone) {
      this.verdict.count("gone IDs");
    }
  }

  private path(what: string, path: string[] | null, from: string, to: string): void {
    const { graph } = this.model;
    const links = graph.find(from) ? graph.distancesFrom(from).get(to) : undefined;
    const isChain = path?.slice(1).every((step, index) => graph.neighbours(step).includes(path[index] ?? ""));
    const expected = links === undefined ? null : [from, to, links + 1, true];
    this.verdict.same("prefix", what, path && [path[0], path.at(-1), path.length, isChain], expected);
  }

  private export(what: string, profiles: Profile[]): void {
    const { graph } = this.model;
    const counts = [profiles.length, new Set(profiles.map(({ profile_id }) => profile_id)).size];
    this.verdict.same("prefix", `profiles in ${what}`, counts, [graph.profiles.size, graph.profiles.size]);
    for (const profile of profiles) {
      const expected = graph.find(profile.identifiers?.[0] ?? "");
      const formerIds = expected && graph.formerIds(expected).map((id) => this.publicIds.get(id));
      this.profile(what, profile, expected);
      this.verdict.same("stable", `former_ids in ${what}`, profile.former_ids?.toSorted(), formerIds?.sort());
    }
  }

  private tenant(what: string, info: TenantInfo): void {
    const { graph, held, policy, oblivion, lapsedHolds } = this.model;
    // Pairs below a horizon are counted until a sweep has passed them.
    const mayLinger = oblivion.horizons.size > 0 ? lapsedHolds : 0;
    const heldCount = Math.min(Math.max(held.size, info.held), held.size + mayLinger);
    const expected = [graph.identifierCount, graph.profiles.size, heldCount, policyOf(policy)];
    this.verdict.same("prefix", what, [info.identifiers, info.profiles, info.held, policyOf(info)], expected);
  }
}
