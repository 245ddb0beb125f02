package com.stagecast.relay.control.ops;

import java.util.List;

/** An answer that is put together from the cells' replies. */
public interface FromCells {
    /** Those that did not reply, or could not vouch for their reply. */
    List<String> silentCells();

    /** If not, listeners may be missing, and a seat that is shown may be one that its listener has since left for a silent cell. */
    default boolean isComplete() {
        return silentCells().isEmpty();
    }
}
