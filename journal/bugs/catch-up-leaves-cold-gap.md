# A replica that caught up fast lost older changes

Blocks wait to be filed only up to twice their limit. A replica that replayed a long log faster than it filed dropped some unfiled, and it compared its files with its peers' only once, at its start.
Whenever it led, readers from before the gap got 410, though both peers had every change.

It now compares again after any such drop, as it does after damage. `LostColdFilesTest` found it, with a node that returns after an accepted loss.
