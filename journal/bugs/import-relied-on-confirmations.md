# `import` passed staff in JSON for a tenant without `confirm_emails`

- **Found by** a model testing `import` on real nodes.
- **It showed** as clerks' logins that gathered customers' emails, with exit code 0.
- **Cause:** the checks passed over unconfirmed contacts, which this tenant's rules do not hold.
- **Fix:** for such a tenant every line is checked as if it were confirmed.
- **Cost:** one more read of each tenant's policy. A write key cannot read it, and gets the checks of the default.
- **Test:** `ImportTest.unconfirmedEmailsShowStaffWhereTheRulesDoNotHoldThem`.
