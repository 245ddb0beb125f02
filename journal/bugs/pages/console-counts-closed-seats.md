# The console showed free seats while joins were refused

A cell's `seats` added up all its voice servers, drained and dead ones too. The console showed "15 of 20" while 14 newcomers were refused, and the diagnosis looked only at drains.

The sum was corrected in the API and not in the page, since any backend would draw the same wrong conclusion. The diagnosis now reads the same figures. A node's own `seats` is still its setting.
