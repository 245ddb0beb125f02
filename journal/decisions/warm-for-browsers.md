# Warm for browsers

A voice server's warm-up has simulated browsers too, and `compiler.txt` has their joins compiled early. One run seated 5,400 WHEP players in 20 s, where a cold server took 41.
