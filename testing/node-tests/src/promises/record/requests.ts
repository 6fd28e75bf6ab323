import type { Call } from "../http.js";
import type { Question } from "./history.js";

/** The path is below the tenant's own. */
export function requestFor(question: Question): [path: string, call?: Call] {
  const { timeout } = question;
  switch (question.kind) {
    case "events":
      return ["/events", { body: question.events.map((event) => JSON.stringify(event)).join("\n") }];
    case "policy":
      return ["", { method: "PUT", body: question.change }];
    case "tenant":
      return [""];
    case "stats":
      return ["/stats"];
    case "resolve": {
      const { identifier, members, atLeast } = question;
      return [`/resolve${query({ identifier, members: members || undefined, at_least: atLeast, timeout })}`];
    }
    case "resolve-many": {
      const { identifiers, members, atLeast } = question;
      return [`/resolve${query({ timeout })}`, { body: { identifiers, members, at_least: atLeast } }];
    }
    case "profile": {
      const { id, members, atLeast } = question;
      return [`/profiles/${id}${query({ members: members || undefined, at_least: atLeast, timeout })}`];
    }
    case "explain":
      return [`/explain${query({ from: question.from, to: question.to })}`];
    case "export":
      return ["/export"];
    case "resolve-across":
      throw new Error("this call has no path below a tenant's");
    default:
      return [`/${question.kind}${query({ after: question.after, limit: question.limit })}`];
  }
}

export function query(parameters: Record<string, string | number | boolean | undefined>): string {
  const given = Object.entries(parameters).filter(([, value]) => value !== undefined);
  const text = given.map(([name, value]) => `${name}=${encodeURIComponent(String(value))}`).join("&");
  return text && `?${text}`;
}
