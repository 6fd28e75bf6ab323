import { html, setChildren } from "./dom.js";
import { card, errorNotice, field, form, hint, input } from "./widgets.js";

/** @import { View } from "./view.js" */

/** Deletes the tenant, once its name has been typed. @param {View} view */
export function deletionCard(view) {
  const name = input({ type: "text" });
  const problem = html("div");

  async function remove() {
    try {
      if (name.value !== view.tenant.name) {
        throw new Error("that is not this tenant's name");
      }
      await view.tenant.delete(name.value);
      // The list of tenants is read when the console loads.
      location.replace("/console/");
    } catch (error) {
      setChildren(problem, errorNotice(error));
    }
  }

  return card(
    "Delete this tenant",
    hint("Its profiles, history and keys are gone for good. Only a backup can bring the profiles back."),
    form("Delete tenant", remove, field("Type the tenant's name", name)),
    problem,
  );
}
