import { ask } from "./actions.js";
import { reload } from "./address.js";
import { html, setChildren } from "./dom.js";
import { count, visible } from "./text.js";
import { card, errorNotice, field, form, hint, input, notice } from "./widgets.js";

/**
 * @import { Result } from "./api.js"
 * @import { View } from "./view.js"
 */

/** What a person may ask for: a copy of their data, or its end. @param {View} view */
export async function privacyPage(view) {
  const identifier = view.query.get("q") ?? "";
  const { mayChange } = view.session;
  const { purge_after_hours } = await view.tenant.summary();
  return [
    copy(view, identifier),
    mayChange && erasure(view, identifier, purge_after_hours),
    mayChange && lifting(view),
  ];
}

/** @param {View} view @param {string} identifier */
function copy(view, identifier) {
  const entered = input({ value: identifier, placeholder: "email:ada@example.com" });
  const outcome = html("div");

  async function download() {
    try {
      const subject = await view.tenant.subject(entered.value.trim());
      const href = URL.createObjectURL(new Blob([JSON.stringify(subject, null, 2)], { type: "application/json" }));
      html("a", { href, download: `${subject.profile_id}.json` }).click();
      URL.revokeObjectURL(href);
      setChildren(outcome, subject.truncated && notice("warning", "It has more pairs than the file lists"));
    } catch (error) {
      setChildren(outcome, errorNotice(error));
    }
  }

  return card(
    "A person's data",
    hint("The profile, its links, and its members' held pairs and blocks, as one JSON file."),
    form("Download", download, field("Identifier to download", entered)),
    outcome,
  );
}

/** @param {View} view @param {string} identifier @param {number} purgeHours */
function erasure(view, identifier, purgeHours) {
  const entered = input({ value: identifier, placeholder: "email:ada@example.com" });
  const scope = choice({ profile: "Its whole profile", identifier: "Only this identifier" });
  const later = choice({ allow: "May bring it back", suppress: "Are kept out too" });
  const problem = html("div");

  async function confirm() {
    const target = entered.value.trim();
    const options = { scope: scope.value, suppress: later.value === "suppress" };
    try {
      const size = await sizeOfProfile(view, target);
      const what =
        size === 0
          ? "It is in no profile, but older events will not be able to add it."
          : `${count(scope.value === "profile" ? size : 1, "identifier")} of the profile's ${size} will go.`;
      const wording = { verb: "Erase", question: "Erase for good?", effect: `${what} This cannot be undone.` };
      setChildren(problem);
      // The address would keep the erased value.
      const leave = () => {
        history.replaceState(null, "", view.address("privacy"));
        reload();
      };
      ask(view, wording, [target], leave, async (id) => {
        const [result] = await view.tenant.send([{ op: "erase", id, identifiers: [target], ...options }]);
        return [outcome(result, "Erased", `It leaves the log and the disks after ${count(purgeHours, "hour")}.`)];
      });
    } catch (error) {
      setChildren(problem, errorNotice(error));
    }
  }

  const fields = [field("Identifier to erase", entered), field("Erase", scope), field("Newer events", later)];
  return card(
    "Erasure",
    hint("No event that is sent again brings it back."),
    form("Erase…", confirm, ...fields),
    problem,
  );
}

/** @param {View} view */
function lifting(view) {
  const entered = input({ placeholder: "email:ada@example.com" });
  const wording = {
    verb: "Unsuppress",
    question: "Let this identifier be linked again?",
    effect: "Only newer events count. Nothing that was erased comes back.",
  };

  function confirm() {
    const identifiers = [entered.value.trim()];
    ask(view, wording, identifiers, reload, async (id) => {
      const [result] = await view.tenant.send([{ op: "unsuppress", id, identifiers }]);
      return [outcome(result, "Unsuppressed")];
    });
  }

  return card(
    "Suppression",
    hint("Suppressed identifiers are kept only as hashes, so they cannot be listed."),
    form("Unsuppress…", confirm, field("Identifier to unsuppress", entered)),
  );
}

/** @param {View} view @param {string} identifier */
async function sizeOfProfile(view, identifier) {
  return (await view.tenant.spelling(identifier)) ? (await view.tenant.resolve(identifier)).size : 0;
}

/** @param {Result} result @param {string} title @param {string} [detail] */
function outcome(result, title, detail) {
  return result.status === "refused"
    ? notice("bad", "Refused", visible(result.message ?? ""))
    : notice("good", title, detail);
}

/** @param {Record<string, string>} options their words, by value */
function choice(options) {
  return html("select", {}, ...Object.entries(options).map(([value, words]) => html("option", { value }, words)));
}
