package com.stagecast.relay.raft.gate;

import com.stagecast.relay.raft.gate.Standing.Disk;
import com.stagecast.relay.raft.net.Member;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * One round of asking the group where it stands, by a member that does not trust its own disk.
 *
 * @param listed the group according to the cluster file
 */
public record Census(Standing self, List<Standing> others, List<Member> listed) {
    /** The group according to the longest log, since an old disk may hold an old list. */
    public List<Member> members() {
        return longest().members();
    }

    public Optional<Standing> of(String name) {
        return all().filter(standing -> standing.name().equals(name)).findFirst();
    }

    /** A member that has yet to carry out a restore or a recovery. */
    public Optional<String> holderOfOrder() {
        return all().filter(standing -> standing.history().pending() != null)
                .map(Standing::name)
                .findFirst();
    }

    /** Whether this member holds records of a history that has been replaced. */
    boolean isReplaced() {
        return others.stream().anyMatch(other -> other.replaces(self));
    }

    /**
     * Whether this member is one of two, and its log is from before the other joined. That one needs its vote, and Ratis gives
     * none to a stranger. The other's log goes further, so it has all that this one's can have had acknowledged.
     */
    public boolean lacksOnlyFellow() {
        Standing longest = longest();
        return members().size() == 2
                && isMember(self.name())
                && isMember(longest.name())
                && longest.disk() == Disk.USED
                && !longest.leads()
                && self.disk() != Disk.EMPTY
                && longest.last().compareTo(self.last()) > 0
                && holderOfOrder().isEmpty()
                && listed.stream().anyMatch(member -> member.name().equals(longest.name()))
                && self.members().stream().noneMatch(member -> member.name().equals(longest.name()));
    }

    /** Whether the longest log lists this member alone, and the cluster file lists more. Its disk may be from before they came. */
    boolean isAloneAmongMore() {
        return listed.size() > 1 && members().size() == 1 && isMember(self.name());
    }

    /** Whether nobody has records, and nobody may begin the first history. */
    public boolean lacksFounder() {
        return last().equals(Standing.NOTHING)
                && inGroup().noneMatch(standing -> standing.history().mayFound());
    }

    public long term() {
        return all().mapToLong(Standing::term).max().orElseThrow();
    }

    TermIndex last() {
        return longest().last();
    }

    /**
     * The members that have not answered. While none is at work, so are those that only the cluster file lists: one of them may
     * hold an order, which the first election would overtake.
     */
    public List<String> silent() {
        boolean atWork = all().anyMatch(Standing::caughtUp);
        return Stream.concat(members().stream(), atWork ? Stream.empty() : listed.stream())
                .map(Member::name)
                .distinct()
                .filter(name -> of(name).isEmpty())
                .toList();
    }

    /**
     * Whether a majority that needs no disk's word has answered, with the leader of the newest term in it. That majority
     * meets every majority that this member was part of, and the leader has every entry that can still be committed on
     * the strength of an acknowledgement which this member has forgotten.
     */
    boolean hasLedMajority() {
        List<Standing> sure = inGroup().filter(Standing::caughtUp).toList();
        return isMajority(sure.size())
                && sure.stream().anyMatch(standing -> standing.leads() && standing.term() == term());
    }

    /** Whether those that answered would hold every acknowledged write, provided that no disk was rolled back. */
    public boolean hasWholeMajority() {
        return isMajority(
                inGroup().filter(standing -> standing.disk() == Disk.USED).count());
    }

    /** Whether so many disks are gone that an acknowledged write may be on none of the rest. */
    boolean hasLostMajority() {
        long lost = inGroup()
                .filter(standing -> standing.disk() == Disk.EMPTY || standing.disk() == Disk.DAMAGED)
                .count();
        return isMajority(lost)
                && inGroup().anyMatch(standing -> standing.disk() != Disk.EMPTY && standing.disk() != Disk.UNUSED);
    }

    boolean isMember(String name) {
        return members().stream().anyMatch(member -> member.name().equals(name));
    }

    private boolean isMajority(long count) {
        return count > members().size() / 2;
    }

    public Standing longest() {
        return all().max(Comparator.comparing(Standing::last)).orElseThrow();
    }

    /** The same, but a member whose state is known to be wrong is the last resort. */
    public Standing longestSound() {
        return longest().disk() != Disk.DIFFERENT
                ? longest()
                : all().filter(member -> member.disk() == Disk.USED)
                        .max(Comparator.comparing(Standing::last))
                        .orElseGet(this::longest);
    }

    private Stream<Standing> inGroup() {
        return all().filter(standing -> isMember(standing.name()));
    }

    private Stream<Standing> all() {
        return Stream.concat(Stream.of(self), others.stream());
    }
}
