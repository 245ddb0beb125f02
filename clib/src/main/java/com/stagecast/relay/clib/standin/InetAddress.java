package com.stagecast.relay.clib.standin;

import com.stagecast.relay.protocol.wire.Writer;
import java.util.Arrays;

/** An IP address, and by itself one of IPv4. It looks nothing up. */
public class InetAddress {
    private static final byte[] MAPPED = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, -1, -1};

    private final byte[] bytes;

    InetAddress(byte[] bytes) {
        this.bytes = bytes;
    }

    public static InetAddress getByAddress(byte[] bytes) {
        return bytes.length == 4 || Arrays.equals(Arrays.copyOf(bytes, MAPPED.length), MAPPED)
                ? new InetAddress(Arrays.copyOfRange(bytes, bytes.length - 4, bytes.length))
                : new Inet6Address(bytes.clone());
    }

    /** Reads an address as nodes write it: four numbers, or all eight groups in brackets. */
    public static InetAddress getByName(String literal) throws UnknownHostException {
        boolean isIpv6 = literal.startsWith("[") && literal.endsWith("]");
        String[] groups = isIpv6 ? literal.substring(1, literal.length() - 1).split(":", -1) : literal.split("\\.", -1);
        Writer out = new Writer();
        for (String group : groups) {
            int value = group.matches(isIpv6 ? "[0-9a-f]+" : "[0-9]+") && group.length() <= 4
                    ? Integer.parseInt(group, isIpv6 ? 16 : 10)
                    : -1;
            if (groups.length != (isIpv6 ? 8 : 4) || value < 0 || (!isIpv6 && value > 0xff)) {
                throw new UnknownHostException(literal);
            }
            out = isIpv6 ? out.u16(value) : out.u8(value);
        }
        return getByAddress(out.toBytes());
    }

    public byte[] getAddress() {
        return bytes.clone();
    }

    public boolean isLoopbackAddress() {
        return bytes[0] == 127;
    }

    public String getHostAddress() {
        return (bytes[0] & 0xff) + "." + (bytes[1] & 0xff) + "." + (bytes[2] & 0xff) + "." + (bytes[3] & 0xff);
    }
}
