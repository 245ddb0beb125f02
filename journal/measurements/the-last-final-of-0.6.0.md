# The final on real machines, with fewer trunks

## Questions

1. With a third of the trunks, and clients off the kernel's cores, one cell had gaps under 260 ms on all hosts but a starved one. Does `final.toml` get a verdict at full size, and pass?
2. Do the push's rows hold, now that a rush keeps off slow servers?
