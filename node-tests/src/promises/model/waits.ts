import type { Component, Edge, Graph } from "./graph.js";
import { keyOf, kindOf } from "./identifiers.js";

const GIANT_ABOVE = 1024;
const MOST_OF_A_TYPE = 5;
const LINKS_OF_A_CUSTOMER_MAX = 64;
const RESERVATIONS_OF_A_BLOCKED_MAX = 3;
const LOGIN_AND_EMAIL = ["login", "email"];

const isLoginOrEmail = (identifier: string) => LOGIN_AND_EMAIL.includes(kindOf(identifier));
const isBrowser = (identifier: string) => ["cookie", "device"].includes(kindOf(identifier));

/** Whether a profile has logins and emails, and which of the two it waits for. */
interface Standing {
  has: string[];
  awaits: string[];
  isReserved: boolean;
}

type Sides = [piece: Standing, taker: Standing];

const isSomebodys = ({ has, awaits }: Standing) => has.length + awaits.length > 0;
const takesAWaitingPiece = ([piece, taker]: Sides) => piece.awaits.length > 0 && isSomebodys(taker);
const meetsAReservation = ([piece, taker]: Sides) => piece.isReserved && (isSomebodys(taker) || taker.isReserved);
const bringsWhatSheLacks = ([{ awaits }, { has }]: Sides) =>
  awaits.length > 0 && has.length > 0 && !has.some((kind) => awaits.includes(kind));

/** What blocks keep for their people: pieces that wait, and pairs that reserve their ends. */
export class Waits {
  /** By {@link keyOf}, each identifier's last block. */
  private readonly blocks = new Map<string, { position: number; mayBeACustomers: boolean }>();

  constructor(
    private readonly graph: Graph,
    private readonly isWeak: (identifier: string) => boolean,
  ) {}

  beginBlock(identifier: string, position: number): void {
    const links = this.graph.neighbours(identifier).length;
    const mayBeACustomers = isLoginOrEmail(identifier) && links > 0 && links <= LINKS_OF_A_CUSTOMER_MAX;
    this.blocks.set(keyOf(identifier), { position, mayBeACustomers });
  }

  /** What leads from a login or an email to the personal identifiers of its profile. */
  personalTies(blocked: string): Set<string> {
    const profile = this.graph.find(blocked);
    if (!profile || !isLoginOrEmail(blocked)) {
      return new Set();
    }
    const partners = this.graph.neighbours(blocked);
    const counterpart = kindOf(blocked) === "login" ? "email" : "login";
    const isPersonal = (member: string) =>
      (this.isOfPersonalType(member) && (profile.types.get(kindOf(member)) ?? 0) <= MOST_OF_A_TYPE) ||
      (partners.length <= MOST_OF_A_TYPE && this.cutFrom(member).includes(counterpart));
    const reached = new Set(profile.members.length > GIANT_ABOVE ? [] : profile.members.filter(isPersonal));
    for (const member of reached) {
      for (const next of member === blocked || partners.includes(member) ? [] : this.graph.neighbours(member)) {
        reached.add(next);
      }
    }
    return new Set(partners.filter((end) => reached.has(end) || kindOf(end) === counterpart));
  }

  bringsBackAPiece({ ends: [person, other], partedAPerson }: Edge): boolean {
    return (
      partedAPerson === true &&
      (kindOf(person) === "login" || this.graph.profileOf(person).members.length === 1) &&
      this.graph.profileOf(other).version === this.blocks.get(keyOf(person))?.position
    );
  }

  /** For a pair with a weak end, between two profiles. */
  hold(edge: Edge, op: string): boolean {
    const sides = this.sidesOf(edge);
    if (edge.wasLinked) {
      const between = this.heldBetween(edge);
      const [, weaker] = edge.ends;
      const isHers = edge.partedAPerson || (this.graph.profileOf(weaker).members.length === 1 && !isBrowser(weaker));
      const reunited = [edge, ...between.filter(({ partedAPerson }) => partedAPerson)].flatMap(({ ends }) => ends);
      const others = LOGIN_AND_EMAIL.filter((kind) => !reunited.map(kindOf).includes(kind));
      return sides
        .slice(0, isHers ? 1 : 2)
        .some(([{ awaits }, { has }]) => others.some((kind) => awaits.includes(kind) && has.includes(kind)));
    }
    const isRejoin = op === "retry" && edge.reason === "blocked";
    return sides.some(takesAWaitingPiece) || (!edge.reserves && !isRejoin && sides.some(meetsAReservation));
  }

  isFirstClaim(edge: Edge): boolean {
    const sides = this.sidesOf(edge);
    return !sides.some(meetsAReservation) && sides.some(bringsWhatSheLacks);
  }

  isGivenByACustomer(blocked: string, given: string): boolean {
    return (
      this.blocks.get(keyOf(blocked))?.mayBeACustomers === true &&
      this.isOfPersonalType(given) &&
      !this.graph.profileOf(given).types.has("login") &&
      this.graph.edgesAt([blocked], "held").filter(({ reserves }) => reserves).length < RESERVATIONS_OF_A_BLOCKED_MAX
    );
  }

  private isOfPersonalType(member: string): boolean {
    return isLoginOrEmail(member) || kindOf(member) === "phone" || !(isBrowser(member) || this.isWeak(member));
  }

  private heldBetween({ ends }: Edge): Edge[] {
    const [a, b] = [this.graph.profileOf(ends[0]), this.graph.profileOf(ends[1])];
    return this.graph.edgesAt(a.members, "held").filter((held) => held.ends.some((end) => this.graph.find(end) === b));
  }

  private sidesOf({ ends }: Edge): Sides[] {
    const [a, b] = ends.map((end) => this.standingOf(this.graph.profileOf(end))) as Sides;
    return [
      [a, b],
      [b, a],
    ];
  }

  private standingOf({ members, types }: Component): Standing {
    const cutFrom = members.flatMap((member) => this.cutFrom(member));
    const awaits = LOGIN_AND_EMAIL.filter((kind) => cutFrom.includes(kind));
    const isBare = members.every(isBrowser);
    return {
      has: LOGIN_AND_EMAIL.filter((kind) => types.has(kind)),
      awaits: isBare && awaits.length < LOGIN_AND_EMAIL.length ? [] : awaits,
      isReserved:
        !isBare &&
        this.graph
          .edgesAt(members, "held")
          .some(({ reserves, ends: [a, b] }) => reserves && this.graph.find(a) !== this.graph.find(b)),
    };
  }

  private cutFrom(member: string): string[] {
    const cuts = this.graph.edgesAt([member], "held").filter(({ partedAPerson }) => partedAPerson);
    return cuts.map(({ ends: [a, b] }) => kindOf(a === member ? b : a));
  }
}
