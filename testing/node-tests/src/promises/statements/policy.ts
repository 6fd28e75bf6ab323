import type { Policy } from "../api.js";

export const DEFAULT_POLICY: Policy = {
  max_profile_size: 1000,
  limits: { login: 1, email: 5, phone: 5 },
  weak_types: ["phone", "device", "cookie"],
  auto_repair: true,
  phone_region: null,
  partitions: 1,
  confirm_emails: true,
  hashed_emails: true,
  weak_joins: "none",
};

/** The policy fields alone, in a form that can be compared. */
export function policyOf(policy: Policy): Policy {
  const fields = Object.entries(policy).filter(([name]) => name in DEFAULT_POLICY);
  return { ...(Object.fromEntries(fields) as unknown as Policy), weak_types: policy.weak_types.toSorted() };
}
