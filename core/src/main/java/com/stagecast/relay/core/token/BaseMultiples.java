package com.stagecast.relay.core.token;

/** The small multiples of one point for each byte of a scalar, with which multiplying it takes 32 additions. They fill 480 KiB. */
final class BaseMultiples {
    private static final int BYTES = 32;

    /** Digits are signed, so each byte needs only half of its values. */
    private static final int PER_BYTE = 128;

    private final int[] addends = new int[BYTES * PER_BYTE * EdwardsPoint.ADDEND_INTS];

    BaseMultiples(byte[] encodedPoint) {
        EdwardsPoint multiple = EdwardsPoint.decode(encodedPoint);
        for (int place = 0; place < BYTES; place++) {
            for (int digit = 1; digit <= PER_BYTE; digit++) {
                multiple.writeAddend(addends, indexOf(place, digit));
                // The last is doubled, which makes it the next byte's first.
                multiple.add(addends, indexOf(place, digit < PER_BYTE ? 1 : PER_BYTE), false);
            }
        }
    }

    /** Adds or subtracts a multiple of the point. The scalar is little-endian, and under 2^254. */
    void addTo(EdwardsPoint sum, byte[] scalar, boolean subtracts) {
        int carry = 0;
        for (int place = 0; place < BYTES; place++) {
            int digit = Byte.toUnsignedInt(scalar[place]) + carry;
            carry = digit > PER_BYTE ? 1 : 0;
            digit -= carry << Byte.SIZE;
            if (digit != 0) {
                sum.add(addends, indexOf(place, Math.abs(digit)), (digit < 0) != subtracts);
            }
        }
    }

    private static int indexOf(int place, int digit) {
        return (place * PER_BYTE + digit - 1) * EdwardsPoint.ADDEND_INTS;
    }
}
