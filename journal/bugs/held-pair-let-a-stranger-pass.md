# Holding her first email let a stranger's pair pass

- **Found by** a model testing [two](held-first-email.md) [fixes](gift-took-a-stolen-emails-place.md), which caused it. No release has it.
- **It showed** in two ways. A giver without an email took the guest profile that was held from her. And after a gift to another customer her own email was held, so that his block gave her his.
- **Cause:** only her login remembered the hold, and a pair that another login had kept out was always exempt.
- **Fix:** the email remembers it too, and takes no other login unconfirmed. The exemption ends once another email or phone has been held from her.
- **Cost:** of two plain emails, one of which was somebody else's, neither joins until it is confirmed.
- **Test:** the last three scenarios of `doubts.txt`, and the comparison with the model.
