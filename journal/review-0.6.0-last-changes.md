# A second reading of the last changes before 0.6.0

A model that wrote none of them tried to break them. It found [a fifth way](bugs/erased-link-gets-next-holders-id.md) to stamp a link with the next holder's ID.
