# The console opened a stranger for a text whose person was gone

- **Found by** a model that used 0.5.1's console in Chromium.
- **It showed** after erasing `_ada@x.io` and looking her up again: the profile of `ada@x.io` opened, with Erase ready. So did `phone:…` for an erased `mobile:…`, and the second of two pasted addresses.
- **Cause:** the search tried each reading of a text, and opened the first that was known. So the person whom a text meant depended on who existed. An earlier patch had only changed where the Close button led.
- **Fix:** a text means its likeliest valid reading, whatever the tenant holds. If that is unknown, the page says so, and offers the known ones as links. A bare value is a login first.
- **Cost:** one more click for a bare cookie or device ID, and for an address in markup such as `*ada@x.io*`.
- **Tests:** the cases "once its person is erased" in `pages.test.ts`. Two older tests of pasted text now make that click, and demand that nobody's profile shows before it.

The Blocked page had a related fault. It showed its forms even if its first read had failed, so a block went to whichever tenant had the name by then. It now reads the tenant first.
