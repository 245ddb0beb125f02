package com.stagecast.relay.control.registry.reports;

import java.text.Normalizer;
import java.util.Locale;

/** The form in which a search compares names: without case or accents. */
final class SearchKey {
    private SearchKey() {}

    /** Upper case, since lower case has two sigmas and two letters i. */
    static String of(String name) {
        String upper = Normalizer.normalize(name, Normalizer.Form.NFKD).toUpperCase(Locale.ROOT);
        StringBuilder key = new StringBuilder(upper.length());
        for (int i = 0; i < upper.length(); i++) {
            if (!isAccent(upper.charAt(i))) {
                key.append(upper.charAt(i));
            }
        }
        return key.toString();
    }

    /** Only the marks of Latin, Greek and Cyrillic. Those of other scripts may be whole vowels. */
    private static boolean isAccent(char letter) {
        return letter >= 0x300 && letter <= 0x36f;
    }
}
