package com.stagecast.relay.control.registry.watch;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.uplink.CellRecords.Crowd;
import com.stagecast.relay.control.uplink.Question;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.sim.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The old cell has a full page of other rooms. While its second page is awaited, the last room's listeners leave for the new cell. */
class HeadcountTest {
    private static final int MOVERS = 7;
    private static final Room ROOM = new Room(Question.Crowds.PAGE + 1, "final", List.of(), 1, 2, false, Floor.FREE);

    private final World world = new World(1);

    @Test
    void countsThoseWhoChangeCellsBetweenPages() {
        Headcount count = count(Long.MAX_VALUE);

        assertThat(count.listeners(ROOM)).isEqualTo(MOVERS);
        assertThat(count.silentCells()).isEmpty();
    }

    @Test
    void namesTheCellsThatThereWasNoTimeToCountAgain() {
        assertThat(count(2).silentCells()).containsExactly("new", "old");
    }

    private Headcount count(long answeredAskings) {
        Catalog catalog = new Catalog(List.of());
        catalog.append(ROOM);
        List<Headcount> counts = new ArrayList<>();
        Headcount.takeWithMovers(
                world.spawn(Address.ipv4(1, 7000)), catalog, new SlowCells(answeredAskings), counts::add);
        world.runFor(5 * SECOND);
        return counts.getFirst();
    }

    private final class SlowCells implements Cells {
        private final long answeredAskings;
        private int askings;

        SlowCells(long answeredAskings) {
            this.answeredAskings = answeredAskings;
        }

        @Override
        public <R> void ask(Function<String, Question<R>> question, Consumer<CellSurvey.Replies<R>> done) {
            askFurther(Map.of("new", question.apply("new"), "old", question.apply("old")), done);
        }

        @Override
        @SuppressWarnings("unchecked") // a count asks for nothing but crowds
        public <R> void askFurther(Map<String, Question<R>> questions, Consumer<CellSurvey.Replies<R>> done) {
            boolean answers = ++askings <= answeredAskings;
            SortedMap<String, R> replies = new TreeMap<>();
            if (answers) {
                questions.forEach((cell, question) -> replies.put(cell, (R) page(cell, (Question.Crowds) question)));
            }
            List<String> silent = answers ? List.of() : List.copyOf(questions.keySet());
            world.after(
                    askings == 2 ? 900 * MS : MS, () -> done.accept(new CellSurvey.Replies<>(replies, silent, false)));
        }

        private List<Crowd> page(String cell, Question.Crowds question) {
            return LongStream.rangeClosed(question.after() + 1, ROOM.id())
                    .filter(room -> cell.equals(room == ROOM.id() && askings > 1 ? "new" : "old"))
                    .limit(Question.Crowds.PAGE)
                    .mapToObj(room -> new Crowd(room, MOVERS))
                    .toList();
        }
    }
}
