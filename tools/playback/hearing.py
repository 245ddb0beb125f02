"""Finds each piece of the speech at the mouth again in what an ear heard."""

import numpy as np
from numpy.typing import NDArray

RATE = 8000
PIECE = RATE * 60 // 1000
LONGEST_DELAY = RATE * 700 // 1000
SPEECH_RMS = 1000
LEAST_LIKENESS = 0.8


def delays_ms(mouth: NDArray[np.float64], ear: NDArray[np.float64]) -> NDArray[np.float64]:
    """The delay of each loud piece, or NaN where nothing like it was heard. Both were recorded on one clock."""
    delays = []
    for start in range(0, len(mouth) - LONGEST_DELAY - PIECE, PIECE):
        piece, heard = mouth[start : start + PIECE], ear[start : start + LONGEST_DELAY + PIECE]
        if piece.std() >= SPEECH_RMS:
            energies = np.convolve(heard**2, np.ones(PIECE), "valid") + piece @ piece
            likeness = 2 * np.correlate(heard, piece) / energies
            delays.append(1000 * likeness.argmax() / RATE if likeness.max() >= LEAST_LIKENESS else np.nan)
    return np.array(delays)
