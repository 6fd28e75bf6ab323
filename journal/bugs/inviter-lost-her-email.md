# Twenty invitations got a customer's own email blocked

**Found** by a model testing the rules. Each invitation named her login, her confirmed email and a friend's.

**Cause.** A hub of emails was spared if it had exactly one confirmed email among its partners. Her email was that one
itself, and so had none.

**Fix.** In the fifth edition an email or phone that has confirmed none of its own type is spared if exactly one login has
confirmed it. The friends' emails stay held, as before, so this costs nothing.

**Test.** `hubs.txt`, "Her confirmed email is spared too, if the invitations name it" and the next two.
