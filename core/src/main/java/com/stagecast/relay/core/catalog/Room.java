package com.stagecast.relay.core.catalog;

import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;

/**
 * A room.
 *
 * @param id the catalog version that created it, which tells it from earlier rooms of the same name
 * @param cells where its listeners may sit, or empty to let the relay choose
 * @param fastHandoff whether a new speaker starts without waiting for the last one's frames to expire
 * @param notice {@link Notice#NONE}, unless the floor is pending and its last holder may still be heard
 */
public record Room(
        long id,
        String name,
        List<String> cells,
        int slotA,
        int slotB,
        boolean fastHandoff,
        Floor floor,
        Notice notice,
        Tier tier,
        Stage stage,
        RoomOptions options)
        implements Entry {

    public Room(long id, String name, List<String> cells, int slotA, int slotB, boolean fastHandoff, Floor floor) {
        this(
                id,
                name,
                cells,
                slotA,
                slotB,
                fastHandoff,
                floor,
                Notice.NONE,
                Tier.STANDARD,
                Stage.NONE,
                RoomOptions.NONE);
    }

    public int slot(Lane lane) {
        return lane == Lane.A ? slotA : slotB;
    }

    public boolean isMain() {
        return tier == Tier.MAIN;
    }

    public boolean isCapped() {
        return options.maxListeners() != 0;
    }

    /** Those whose brokers may be forwarding it: lane A's, lane B's, and any that it is leaving. */
    public List<Integer> slots() {
        return moves().isUnderWay() ? List.of(slotA, slotB, moves().from()) : List.of(slotA, slotB);
    }

    public Moves moves() {
        return options.moves();
    }

    public Room with(Moves newMoves) {
        return with(options.with(newMoves));
    }

    public Quotas quotas() {
        return options.quotas();
    }

    /** Whether its listeners may be placed in this cell, now or after a move of its quotas. */
    public boolean allows(String cell) {
        return cells.isEmpty() || cells.contains(cell);
    }

    /** Whether this cell takes its listeners now. */
    public boolean seatsIn(String cell) {
        return allows(cell) && (!isCapped() || quotas().seatsIn(cell) > 0);
    }

    /** Whether its listeners may still hear in this cell. */
    public boolean playsIn(String cell) {
        return !isCapped() || quotas().of(cell) != null;
    }

    /** With another floor, and no notice. */
    public Room with(Floor newFloor) {
        return new Room(id, name, cells, slotA, slotB, fastHandoff, newFloor, Notice.NONE, tier, stage, options);
    }

    public Room with(Notice newNotice) {
        return new Room(id, name, cells, slotA, slotB, fastHandoff, floor, newNotice, tier, stage, options);
    }

    public Room with(Tier newTier) {
        return new Room(id, name, cells, slotA, slotB, fastHandoff, floor, notice, newTier, stage, options);
    }

    public Room with(Stage newStage) {
        return new Room(id, name, cells, slotA, slotB, fastHandoff, floor, notice, tier, newStage, options);
    }

    /** The voices that have the floor once any hand-off is done. */
    public Stage stageWithFloor() {
        return floor.speaker().equals(Names.STAGE) ? stage.withoutLeavers() : Stage.NONE;
    }

    /** Whether the participant holds the floor, alone or as a voice of the stage. */
    public boolean givesFloorTo(String participant) {
        return floor.isHeldBy(participant) || (floor.isHeldBy(Names.STAGE) && stage.voice(participant) != null);
    }

    public Room with(RoomOptions newOptions) {
        return new Room(id, name, cells, slotA, slotB, fastHandoff, floor, notice, tier, stage, newOptions);
    }

    public Room withCells(List<String> newCells) {
        return new Room(id, name, newCells, slotA, slotB, fastHandoff, floor, notice, tier, stage, options);
    }

    public Room withSlots(int newA, int newB) {
        return new Room(id, name, cells, newA, newB, fastHandoff, floor, notice, tier, stage, options);
    }

    /** Whether the other differs in nothing but its floor and notice. */
    public boolean equalsButForFloor(Room other) {
        return with(other.floor).with(other.notice).equals(other);
    }

    Room withKey(long newId, String newName) {
        return new Room(newId, newName, cells, slotA, slotB, fastHandoff, floor, notice, tier, stage, options);
    }

    void write(Writer out) {
        out.varint(id).text(name).list(cells, Writer::text).varint(slotA).varint(slotB);
        out.bool(fastHandoff).varint(floor.grant()).text(floor.speaker()).bool(floor.pending());
    }

    static Room read(Reader in) {
        return new Room(
                in.varint(),
                in.text(),
                in.list(Reader::text),
                in.count(),
                in.count(),
                in.bool(),
                new Floor(in.varint(), in.text(), in.bool()));
    }
}
