# What the stolen time of rented machines is

## The question

Voice hosts lose a fifth of their time while nearly half of their cores idle, and their threads wait for a core as long as they run.
Is that the cost of waking a virtual core that has halted? Then a server could avoid it, by keeping its cores awake or by using fewer. Our own machine has no stolen time to try that on. 32 machines for 90 s should include a few slow ones.
