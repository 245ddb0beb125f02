# Warm for browsers

To be measured.
