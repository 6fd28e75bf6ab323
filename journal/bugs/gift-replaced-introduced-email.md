# A gift's recipient replaced a customer's introduced email

**Found** by a model testing the fifth edition, before its release. `L C`, `E1 C`, `L K`, `L E2 C`, `K E2` gave her E2 and
took E1 away. Erasing her after the gift also left E1 stored.

**Cause.** [A fix](introduction-outlived-second-email.md) let a gift contest her browser. The part left her without an email,
so the recipient's was no second one. Two scenarios had forbidden that part, and the fix had reversed them.

**Fix.** A pair in doubt contests nothing until it is confirmed, or its ends share a profile. The scenarios have their demands
back.

**Cost.** Part of the earlier bug is open again. It is the lesser one: it needs a guest on a customer's browser, and ends when
her own email is confirmed there.

**Test.** The first three scenarios of `thefts.txt`.

**Since then** [a gift parts her again](introduction-outlived-second-email.md), but its recipient stays out.
