package com.stagecast.relay.control.uplink;

import java.util.List;

/** What each reply says of how far it can be trusted. See {@link CellRecords#isCurrent} and {@link CellRecords#unaccounted}. */
record Standing(boolean isCurrent, List<String> unaccounted) {
    static Standing of(CellRecords records) {
        boolean isCurrent = records.isCurrent();
        return new Standing(isCurrent, isCurrent ? records.unaccounted() : List.of());
    }
}
