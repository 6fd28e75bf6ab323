# The console misreports a repeated erasure

- **Found by** a model testing the console's fixes.
- **It showed** when an erasure's answer was lost, the person linked again, and the console repeated it. Her own identifier was listed as tied by held pairs. The console also refuses "Erase and suppress" for a profile that somebody else has just erased.
- **Open:** no fix was tried, and there is no test yet.
